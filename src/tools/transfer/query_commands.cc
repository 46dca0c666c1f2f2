#include "tools/transfer/query_commands.h"

#include "tools/common/connect.h"
#include "tools/common/output_option.h"
#include "tools/transfer/lookup_options.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

struct BalanceOptions : ReadOptions {
  BalanceQuery query;
};

void run_balance_command(const BalanceOptions& options) {
  const auto& [account, currency, min_commit_index, earlier_index] = options.query;
  const auto client = connect_client(options.connection, get_account_owner(account));
  const uint8_t minor_digits = fetch_minor_digits(*client, currency);
  const BalanceAnswer answer = client->get_balance(options.query, options.get_replica());
  if (options.use_json) return print_json(describe_balance(options.query, answer, minor_digits));
  fmt::print("{}: {} {} (debit cap {}, {} settled transfers, as of index {})\n", account,
             format_amount(answer.balance_minor, minor_digits), currency,
             format_amount(answer.debit_cap_minor, minor_digits), answer.sequence, answer.commit_index);
}

void run_status_command(const LookupOptions& options) {
  // An ID may name an entry that the caller is not party to, whose status it may read but not its receipt.
  const TransferAnswer answer =
      look_up_transfer(*connect_for_lookup(options), options, options.transaction_id.empty());
  Json report = {{"status", format_status(answer.status)}};
  if (answer.id) report["transaction_id"] = format_transaction_id(*answer.id);
  if (answer.receipt) report.update(save_and_describe_receipt(*answer.receipt, {}));
  add_payment_state(answer, report);
  if (options.use_json) {
    print_json(report);
  } else {
    fmt::print("{}{}\n", format_status(answer.status),
               answer.id ? " as " + format_transaction_id(*answer.id) : "");
    if (answer.receipt) print_receipt_report(report, false);
  }
  if (answer.is_open()) throw CLI::RuntimeError(open_exit_status);
}

void run_receipt_get_command(const LookupOptions& options) {
  const Receipt receipt = look_up_receipt(*connect_for_lookup(options), options);
  print_receipt_report(save_and_describe_receipt(receipt, options.receipt_path), options.use_json);
  if (options.transaction_id.empty() && is_opening_event(receipt.get_leaf()))
    throw CLI::RuntimeError(open_exit_status);
}

}  // namespace

void add_balance_command(CLI::App& parent) {
  auto options = std::make_shared<BalanceOptions>();
  CLI::App& command = *parent.add_subcommand("balance", "Read an account's committed balance");
  command.add_option("--account", options->query.account, "MEMBER or MEMBER/LABEL")->required();
  add_currency_option(command, options->query.currency);
  add_min_commit_index_option(command, options->query.min_commit_index);
  add_read_options(command, *options);
  command.callback([options] { run_balance_command(*options); });
}

void add_status_command(CLI::App& parent) {
  auto options = std::make_shared<LookupOptions>();
  CLI::App& command = *parent.add_subcommand("status", "Read a transfer's status, by reference or by ID");
  add_lookup_options(command, *options);
  command.callback([options] { run_status_command(*options); });
}

void add_receipt_get_command(CLI::App& parent) {
  auto options = std::make_shared<LookupOptions>();
  CLI::App& command = *parent.add_subcommand("get", "Fetch, verify and save the receipt of any transfer");
  add_lookup_options(command, *options);
  add_output_option(command, "--receipt", options->receipt_path, "File to save the receipt to",
                    OutputKind::receipt)
      ->required();
  command.callback([options] { run_receipt_get_command(*options); });
}

}  // namespace lemark
