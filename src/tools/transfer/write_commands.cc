#include "tools/transfer/write_commands.h"

#include <absl/strings/str_replace.h>

#include "api/reference.h"
#include "common/file.h"
#include "common/text.h"
#include "crypto/random_text.h"
#include "payload/payload_check.h"
#include "payments/instruction_checker.h"
#include "payments/replay_lookup.h"
#include "presentation/created_at.h"
#include "tools/common/connect.h"
#include "tools/common/output_option.h"
#include "tools/common/payment_file_options.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

struct WriteOptions {
  ConnectionOptions connection;
  TransferRequest request;
  std::string amount;
  std::string created_at;
  QueueOptions queue;
  std::filesystem::path payload_path;
  std::filesystem::path receipt_path;
  bool use_json = false;
};

TransferRequest build_request(const WriteOptions& options, Client& client) {
  TransferRequest request = options.request;
  check_unreserved_reference(request.reference);
  request.condition = parse_queue_options(options.queue);
  const uint8_t minor_digits = fetch_minor_digits(client, request.currency);
  if (request.operation == Operation::transfer)
    request.amount_minor = parse_amount_option(options.amount, minor_digits);
  if (!options.payload_path.empty())
    request.payload = read_text_file(options.payload_path, max_payload_bytes);
  if (request.reference.empty()) request.reference = generate_random_hex(16);
  request.created_at =
      options.created_at.empty() ? get_current_timestamp() : parse_timestamp(options.created_at);
  return request;
}

// Returns the answer of a request that must not be sent, but has executed before. Throws if it has not.
std::optional<TransferAnswer> check_request(Client& client, const TransferRequest& request,
                                            bool has_created_at) {
  // The local history can give a BIC to its former holder.
  const auto configuration = is_payment_message(to_byte_view(request.payload))
                                 ? client.refresh_configuration()
                                 : client.get_context().get_configuration();
  const std::optional<Error> refusal =
      find_new_payment_refusal(*configuration, request, get_max_created_at());
  if (!refusal) return std::nullopt;
  validate_normalized_transfer(request.get_view());
  if (auto replay = find_replay(client, request, has_created_at)) return replay;
  throw Error(*refusal);
}

TransferAnswer submit_request(Client& client, const TransferRequest& request, bool resolves_time) {
  try {
    if (auto replay = check_request(client, request, !resolves_time)) return *std::move(replay);
    return resolves_time ? client.submit_by_reference(request) : client.submit_transfer(request);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::unavailable)
      throw Error(error.get_code(), absl::StrReplaceAll(error.what(), {{" created_at ", " --created-at "}}));
    throw_error(error.get_code(),
                "{}\nThe outcome is unknown. To retry safely, run the command with --reference '{}'{}",
                error.what(), request.reference,
                resolves_time ? "" : " --created-at " + format_timestamp(request.created_at));
  }
}

// The transfer has executed, so a failure to save its receipt must not hide the outcome.
Json save_submitted_receipt(const Receipt& receipt, std::filesystem::path path) try {
  // The receipt of a duplicate must not replace that of the original.
  if (receipt.get_transfer().result.outcome == Outcome::duplicate && std::filesystem::is_regular_file(path)) {
    path += ".duplicate";
    check_output_path("--receipt", path, OutputKind::receipt);
  }
  return save_and_describe_receipt(receipt, path);
} catch (const std::exception& error) {
  fmt::print(stderr,
             "lemark: warning: transaction {0} has committed, but its receipt was not saved: {1}\n"
             "To save it, run `lemark receipt get --transaction-id {0} --receipt FILE`\n",
             format_transaction_id(receipt.get_leaf().id), error.what());
  Json report = save_and_describe_receipt(receipt, {});
  report["receipt_error"] = error.what();
  return report;
}

void run_write_command(const WriteOptions& options) {
  const auto client = connect_client(options.connection, get_account_owner(options.request.debtor_account));
  TransferRequest request = build_request(options, *client);
  // After an interruption, a second run would otherwise generate another reference and pay again.
  if (options.request.reference.empty() && request.operation == Operation::transfer) {
    fmt::print(stderr, "To repeat this transfer without paying twice, add --reference {}\n",
               request.reference);
  }
  const bool resolves_time = !options.request.reference.empty() && options.created_at.empty();
  const TransferAnswer answer = submit_request(*client, request, resolves_time);
  if (!answer.receipt) {
    const std::string created_at = format_timestamp(request.created_at);
    if (options.use_json) {
      print_json({{"status", "expired"}, {"reference", request.reference}, {"created_at", created_at}});
    } else {
      fmt::print("EXPIRED: transfer '{}' did not execute, and created_at {} precedes the duplicate window\n",
                 request.reference, created_at);
    }
    throw CLI::RuntimeError(rejected_exit_status);
  }
  const Outcome outcome = answer.receipt->get_transfer().result.outcome;
  Json report = save_submitted_receipt(*answer.receipt, options.receipt_path);
  report["is_replay"] = answer.is_replay;
  add_payment_state(answer, report);
  print_receipt_report(report, options.use_json);
  if (answer.is_open()) throw CLI::RuntimeError(open_exit_status);
  if (outcome != Outcome::settled) throw CLI::RuntimeError(rejected_exit_status);
}

void add_write_options(CLI::App& command, const std::shared_ptr<WriteOptions>& options) {
  add_currency_option(command, options->request.currency);
  command.add_option(
      "--reference", options->request.reference,
      "The member's identifier of the operation, which executes at most once (default: random)");
  command.add_option("--created-at", options->created_at,
                     "RFC 3339 time (default: that of the reference's use in the duplicate window, or now)");
  add_output_option(command, "--receipt", options->receipt_path, "File to save the receipt to",
                    OutputKind::receipt);
  add_connection_options(command, options->connection);
  add_json_option(command, options->use_json);
  command.footer(
      "Exit status: 0 if settled, 3 if rejected or expired, 4 if the payment is open, and another value "
      "after an error.");
  command.callback([options] { run_write_command(*options); });
}

}  // namespace

void add_transfer_command(CLI::App& parent) {
  auto options = std::make_shared<WriteOptions>();
  CLI::App& command =
      *parent.add_subcommand("transfer", "Submit a transfer, and verify and save its receipt");
  command.add_option("--from", options->request.debtor_account, "Debtor account")->required();
  command.add_option("--to", options->request.creditor_account, "Creditor account")->required();
  command.add_option("--amount", options->amount, "Decimal amount, such as 12.50")->required();
  command.add_option("--payload-file", options->payload_path, "Message to store with the transfer");
  add_queue_options(command, options->queue);
  add_write_options(command, options);
}

void add_account_open_command(CLI::App& parent) {
  auto options = std::make_shared<WriteOptions>();
  options->request.operation = Operation::open_account;
  CLI::App& command = *parent.add_subcommand("open", "Open an account, with a debit cap of zero");
  command.add_option("--account", options->request.debtor_account, "MEMBER/LABEL, such as bank01/payroll")
      ->required();
  add_write_options(command, options);
}

}  // namespace lemark
