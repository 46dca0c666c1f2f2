#include "tools/transfer/return_commands.h"

#include <CLI/CLI.hpp>

#include "client/approval_list.h"
#include "client/payment_returns.h"
#include "payments/instruction_checker.h"
#include "presentation/formats.h"
#include "tools/common/connect.h"
#include "tools/common/output_option.h"
#include "tools/transfer/write_commands.h"

namespace lemark {
namespace {

struct ReturnCommandOptions : ReturnArguments {
  ConnectionOptions connection;
  std::string approval;
  std::filesystem::path receipt_path;
  bool use_json = false;
};

void add_payment_arguments(CLI::App& command, ReturnArguments& arguments) {
  command.add_option("--member", arguments.payer, "The payer");
  command.add_option("--reference", arguments.reference, "The payment's reference")->required();
  command.add_option("--created-at", arguments.created_at,
                     "The payment's RFC 3339 time, if its reference was reused");
  command.add_option("--reason", arguments.reason, "ISO 20022 code, such as DUPL, FOCR or LEGL");
}

Receipt look_up_settled_payment(Client& client, const ReturnArguments& arguments, Operation operation) {
  ReferenceKey key{arguments.payer.empty() ? client.get_name() : arguments.payer, arguments.reference};
  if (!arguments.created_at.empty()) key.created_at = parse_timestamp(arguments.created_at);
  const Result<TransferAnswer> status =
      capture_error([&] { return client.get_status({.key = key, .include_receipt = true}); });
  return select_settled_payment(client.get_name(), operation, key, status);
}

std::unique_ptr<Client> connect_payee(const ReturnCommandOptions& options) {
  if (options.connection.party.empty() && options.connection.config_path.empty())
    throw_error(ErrorCode::invalid_argument, "--directory requires --as, with the payee");
  return connect_member(options.connection, "");
}

void submit_related_request(Client& client, const TransferRequest& request,
                            const ReturnCommandOptions& options) {
  try {
    const TransferAnswer answer = client.submit_by_reference(request);
    if (request.operation == Operation::return_payment &&
        (answer.is_replay || is_rejected_as_duplicate(answer)))
      fmt::print(stderr,
                 "An earlier request has this reference. A further return needs a new --return-reference\n");
    report_submission(request, answer, options.receipt_path, options.use_json);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::unavailable) throw;
    throw_error(error.get_code(), "{}\nThe outcome is unknown. Repeating the command is safe", error.what());
  }
}

void run_return_command(const ReturnCommandOptions& options) {
  const auto client = connect_payee(options);
  TransferRequest request = build_return_request(*client, options);
  if (!options.approval.empty())
    attach_approvals(*client, parse_approval_token(options.approval), std::array{&request});
  submit_related_request(*client, request, options);
}

void run_recall_command(const ReturnCommandOptions& options) {
  const auto client = connect_member(options.connection, options.payer);
  const Receipt payment = look_up_settled_payment(*client, options, Operation::recall_payment);
  submit_related_request(*client, create_recall_request(payment, options.reason), options);
}

void run_refusal_command(const ReturnCommandOptions& options) {
  const auto client = connect_payee(options);
  const Receipt payment = look_up_settled_payment(*client, options, Operation::answer_recall);
  submit_related_request(*client, create_recall_refusal(payment, options.reason), options);
}

}  // namespace

void add_return_arguments(CLI::App& command, ReturnArguments& arguments) {
  add_payment_arguments(command, arguments);
  command.get_option("--member")->required();
  command.add_option("--amount", arguments.amount, "Decimal amount (default: the whole payment)");
  command.add_option(
      "--return-reference", arguments.return_reference,
      "The return's own reference. The default is fixed for each payment, so a further return, "
      "also after a rejected one, needs this");
}

TransferRequest build_return_request(Client& client, const ReturnArguments& arguments) {
  check_unreserved_reference(arguments.return_reference);
  const Receipt payment = look_up_settled_payment(client, arguments, Operation::return_payment);
  ReturnOptions options{.reference = arguments.return_reference, .reason = arguments.reason};
  if (!arguments.amount.empty()) {
    options.amount_minor = parse_amount_option(
        arguments.amount, fetch_minor_digits(client, payment.get_transfer().fields.currency));
  }
  return create_return_request(payment, options);
}

void add_return_commands(CLI::App& parent) {
  const auto options = std::make_shared<ReturnCommandOptions>();
  CLI::App& return_command =
      *parent.add_subcommand("return", "Pay a received payment back, wholly or in part");
  CLI::App& recall = *parent.add_subcommand("recall", "Ask the payee to return a settled payment");
  CLI::App& refuse = *parent.add_subcommand("refuse-recall", "Tell the payer that a payment is not returned");
  add_return_arguments(return_command, *options);
  return_command.add_option("--approval", options->approval, "The token of `lemark approve return`");
  add_payment_arguments(recall, *options);
  add_payment_arguments(refuse, *options);
  refuse.get_option("--member")->required();
  for (CLI::App* command : {&return_command, &recall, &refuse}) {
    add_output_option(*command, "--receipt", options->receipt_path, "File to save the receipt to",
                      OutputKind::receipt);
    add_connection_options(*command, options->connection);
    add_json_option(*command, options->use_json);
    command->footer(
        "Exit status: 0 if the ledger accepts it, 3 if it is rejected, and another value after an error.");
  }
  return_command.callback([options] { run_return_command(*options); });
  recall.callback([options] { run_recall_command(*options); });
  refuse.callback([options] { run_refusal_command(*options); });
}

}  // namespace lemark
