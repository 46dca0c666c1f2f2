#include "tools/transfer/query_commands.h"

#include "tools/common/connect.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

struct ReadOptions {
  ConnectionOptions connection;
  std::string replica_name;
  bool use_json = false;

  ReplicaId get_replica() const {
    return replica_name.empty() ? no_replica : parse_replica_name(replica_name);
  }
};

struct BalanceOptions : ReadOptions {
  BalanceQuery query;
};

struct LookupOptions : ReadOptions {
  std::string member;
  std::string reference;
  std::string created_at;
  std::string date;
  std::string transaction_id;
  std::filesystem::path receipt_path;
};

void add_read_options(CLI::App& command, ReadOptions& options) {
  command.add_option("--replica", options.replica_name, "Replica to ask, such as r0 (default: any)");
  add_connection_options(command, options.connection);
  add_json_option(command, options.use_json);
}

void add_lookup_options(CLI::App& command, LookupOptions& options) {
  command.add_option("--member", options.member, "Member that submitted the transfer");
  CLI::App* key = command.add_option_group("Transfer", "Which transfer to look up");
  CLI::Option* reference = key->add_option("--reference", options.reference, "The member's reference");
  key->add_option("--transaction-id", options.transaction_id, "TERM.INDEX");
  key->require_option(1);
  command
      .add_option("--created-at", options.created_at, "The transfer's RFC 3339 time, to narrow the search")
      ->needs(reference);
  command
      .add_option("--date", options.date, "The UTC date of its creation, YYYY-MM-DD, to narrow the search")
      ->needs(reference)
      ->excludes("--created-at");
  add_read_options(command, options);
}

void run_balance_command(const BalanceOptions& options) {
  const auto& [account, currency, min_commit_index] = options.query;
  const auto client = connect_client(options.connection, get_account_owner(account));
  const uint8_t minor_digits = get_minor_digits(*client->get_context().get_configuration(), currency);
  const BalanceAnswer answer = client->get_balance(options.query, options.get_replica());
  const std::string balance = format_amount(answer.balance_minor, minor_digits);
  if (options.use_json) {
    return print_json({{"account", account},
                       {"currency", currency},
                       {"balance", balance},
                       {"balance_minor", answer.balance_minor},
                       {"debit_cap_minor", answer.debit_cap_minor},
                       {"sequence", answer.sequence},
                       {"commit_index", answer.commit_index}});
  }
  fmt::print("{}: {} {} (debit cap {}, {} settled transfers, as of index {})\n", account, balance, currency,
             format_amount(static_cast<int64_t>(answer.debit_cap_minor), minor_digits), answer.sequence,
             answer.commit_index);
}

uint32_t parse_day(const std::string& date) {
  const auto start = capture_error([&] { return Duration(parse_timestamp(date + "T00:00:00Z")); });
  if (start.index() != 0) {
    throw_error(ErrorCode::invalid_argument, "--date {} is not a date of the form YYYY-MM-DD",
                quote_text(date));
  }
  return std::chrono::floor<std::chrono::days>(std::get<Duration>(start)).count();
}

// Without --member, a lookup by transaction ID in a cluster directory acts as the auditor.
TransferAnswer look_up_transfer(const LookupOptions& options, bool include_receipt) {
  StatusQuery query{.include_receipt = include_receipt};
  const bool is_by_id = !options.transaction_id.empty();
  const ConnectionOptions& connection = options.connection;
  if (!is_by_id && options.member.empty() && connection.party.empty() && connection.config_path.empty()) {
    throw_error(ErrorCode::invalid_argument, "--reference with --directory requires --member");
  }
  const auto client = connect_client(connection, options.member.empty() ? "auditor" : options.member);
  if (is_by_id) {
    query.key = parse_transaction_id(options.transaction_id);
  } else {
    ReferenceKey key{options.member.empty() ? client->get_name() : options.member, options.reference};
    if (!options.created_at.empty()) key.created_at = parse_timestamp(options.created_at);
    if (!options.date.empty()) key.created_day = parse_day(options.date);
    query.key = std::move(key);
  }
  return client->get_status(std::move(query), options.get_replica());
}

void run_status_command(const LookupOptions& options) {
  // An ID may name an entry that the caller is not party to, whose status it may read but not its receipt.
  const TransferAnswer answer = look_up_transfer(options, options.transaction_id.empty());
  Json report = {{"status", format_status(answer.status)}};
  if (answer.id) report["transaction_id"] = format_transaction_id(*answer.id);
  if (answer.receipt) report.update(save_and_describe_receipt(*answer.receipt, {}));
  if (options.use_json) return print_json(report);
  fmt::print("{}{}\n", format_status(answer.status),
             answer.id ? " as " + format_transaction_id(*answer.id) : "");
  if (answer.receipt) print_receipt_report(report, false);
}

void run_receipt_get_command(const LookupOptions& options) {
  const TransferAnswer answer = look_up_transfer(options, true);
  if (!answer.receipt) {
    throw_error(ErrorCode::not_found, "transfer {} has no receipt: its status is {}",
                quote_text(options.reference + options.transaction_id), format_status(answer.status));
  }
  print_receipt_report(save_and_describe_receipt(*answer.receipt, options.receipt_path), options.use_json);
}

}  // namespace

void add_balance_command(CLI::App& parent) {
  auto options = std::make_shared<BalanceOptions>();
  CLI::App& command = *parent.add_subcommand("balance", "Read an account's committed balance");
  command.add_option("--account", options->query.account, "MEMBER or MEMBER/LABEL")->required();
  add_currency_option(command, options->query.currency);
  command.add_option("--min-commit-index", options->query.min_commit_index,
                     "Accept only an answer that includes this index");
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
  command.add_option("--receipt", options->receipt_path, "File to save the receipt to")->required();
  command.callback([options] { run_receipt_get_command(*options); });
}

}  // namespace lemark
