#include "tools/transfer/payment_commands.h"

#include <CLI/CLI.hpp>
#include <thread>

#include "client/payment_commands.h"
#include "common/file.h"
#include "common/text.h"
#include "payments/blocking_calls.h"
#include "payments/listed_payments.h"
#include "payments/resend_status.h"
#include "tools/common/connect.h"
#include "tools/common/output_option.h"
#include "tools/common/table.h"
#include "tools/transfer/lookup_options.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

struct PaymentCommandOptions : LookupOptions {
  std::string priority;
  std::string expires_at;
  uint64_t pause_id = 0;
};

// The file with the pause ID of the last `payment list` of `member`.
std::filesystem::path get_pause_id_path(const ConnectionOptions& options, std::string_view member) {
  const Digest genesis_digest = compute_configuration_digest(load_client_genesis(options));
  return get_state_directory(options) /
         (to_hex(compute_sha256({genesis_digest, to_byte_view(member)})) + ".pause");
}

void save_listed_pause_id(const ConnectionOptions& options, std::string_view member, uint64_t pause_id) {
  const std::string error =
      describe_failure([&] { replace_file(get_pause_id_path(options, member), std::to_string(pause_id)); });
  if (!error.empty())
    fmt::print(stderr, "warning: `lemark payment resume` needs --pause-id {}: {}\n", pause_id, error);
}

bool is_pause_id_listed(const ConnectionOptions& options, std::string_view member, uint64_t pause_id) {
  constexpr size_t max_file_bytes = 32;
  std::string text;
  describe_failure([&] { text = read_text_file(get_pause_id_path(options, member), max_file_bytes); });
  return text == std::to_string(pause_id);
}

void run_list_command(const PaymentCommandOptions& options) {
  const auto client = options.member.empty() ? connect_member(options.connection, "")
                                             : connect_client(options.connection, options.member);
  const auto configuration = client->refresh_configuration();
  Json payments = Json::array();
  OpenPaymentsAnswer page{.has_more = true};
  for (OpenPaymentsQuery query{options.member}; page.has_more;) {
    page = client->list_open_payments(query, options.get_replica());
    for (const ListedPayment& payment : page.payments) {
      payments.push_back(describe_open_payment(*configuration, payment));
      query.after_index = payment.index;
    }
  }
  Json report{{"payments", payments}, {"is_paused", page.pause_id != 0}};
  if (page.pause_id != 0) {
    report["pause_id"] = std::to_string(page.pause_id);
    save_listed_pause_id(options.connection, options.member.empty() ? client->get_name() : options.member,
                         page.pause_id);
  }
  if (options.use_json) return print_json(report);
  if (payments.empty()) return fmt::print("No open payments\n");
  print_table(payments, {"reference", "payment_state", "priority", "debtor_account", "creditor_account",
                         "amount", "currency", "expires_at"});
  if (page.pause_id != 0)
    fmt::print(
        "A disaster recovery has paused these payments. Check them, and run `lemark payment resume "
        "--pause-id {}`.\n",
        page.pause_id);
}

std::optional<ListedPayment> find_listed_payment(Client& client, const ReferenceKey& key) {
  std::optional<ListedPayment> payment;
  run_calls<std::optional<ListedPayment>>(
      1,
      [&](size_t /*index*/, auto callback) { find_listed_payment_async(client, key, std::move(callback)); },
      [&](const std::optional<ListedPayment>& value) { payment = value; });
  return payment;
}

// Returns the answer for the payment of --reference, which has a receipt. If the history has lost the opening
// event, only the list of open payments has the payment.
std::variant<TransferAnswer, ListedPayment> look_up_payment(Client& client,
                                                            const PaymentCommandOptions& options) {
  ReferenceKey key{client.get_name(), options.reference};
  if (!options.created_at.empty()) key.created_at = parse_timestamp(options.created_at);
  const StatusQuery query{.key = key, .include_receipt = true};
  const Result<TransferAnswer> result = check_named_payment(
      key, capture_error([&] { return resolve_resend_status(client, query, client.get_status(query)); }));
  const auto* answer = std::get_if<TransferAnswer>(&result);
  if (answer != nullptr && answer->receipt) return *answer;
  if (std::optional<ListedPayment> payment = find_listed_payment(client, key)) return *std::move(payment);
  if (answer == nullptr) throw Error(std::get<Error>(result));
  throw_error(ErrorCode::not_found, "{} has no committed payment with the reference {}: its status is {}",
              key.member, quote_text(key.reference), format_status(answer->status));
}

Receipt submit_command(Client& client, const TransferRequest& command) {
  const TransferAnswer answer = client.submit_transfer(command);
  if (!answer.receipt)
    throw_error(ErrorCode::unavailable, "the command has expired; check this host's clock");
  return *answer.receipt;
}

void print_command_receipt(const Receipt& receipt, const PaymentCommandOptions& options) {
  print_receipt_report(save_and_describe_receipt(receipt, options.receipt_path), options.use_json);
  if (receipt.get_transfer().result.outcome != Outcome::settled)
    throw CLI::RuntimeError(rejected_exit_status);
}

// The report is that of the payment, since only its final leaf says whether the cancellation came in time.
void run_cancel_command(const PaymentCommandOptions& options) {
  const auto client = connect_member(options.connection, options.member);
  const auto payment = look_up_payment(*client, options);
  if (const auto* listed = std::get_if<ListedPayment>(&payment))
    return print_command_receipt(submit_command(*client, create_cancel_request(listed->get_fields())),
                                 options);
  TransferAnswer answer = std::get<TransferAnswer>(payment);
  if (answer.is_open()) {
    const Receipt opening = answer.receipt.value();
    submit_command(*client, create_cancel_request(opening.get_transfer().fields));
    const StatusQuery query = create_payment_query(opening);
    const auto deadline = std::chrono::steady_clock::now() + client->get_timeout();
    while ((answer = client->get_status(query)).is_open() && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    if (!answer.receipt) throw_error(ErrorCode::not_found, "a disaster recovery has discarded the payment");
  }
  Json report = save_and_describe_receipt(*answer.receipt, options.receipt_path);
  add_payment_state(answer, report);
  print_receipt_report(report, options.use_json);
  if (answer.is_open()) throw CLI::RuntimeError(open_exit_status);
  if (answer.receipt->get_transfer().result.outcome != Outcome::cancelled)
    throw CLI::RuntimeError(rejected_exit_status);
}

void run_amend_command(const PaymentCommandOptions& options) {
  std::optional<Priority> priority;
  std::optional<Timestamp> expires_at;
  if (!options.priority.empty()) priority = parse_priority(options.priority);
  if (!options.expires_at.empty()) expires_at = parse_timestamp(options.expires_at);
  const auto client = connect_member(options.connection, options.member);
  const auto payment = look_up_payment(*client, options);
  const auto* listed = std::get_if<ListedPayment>(&payment);
  const TransferFields fields = listed != nullptr
                                    ? listed->get_fields()
                                    : std::get<TransferAnswer>(payment).receipt.value().get_transfer().fields;
  print_command_receipt(submit_command(*client, create_amend_request(fields, priority, expires_at)), options);
}

void run_resume_command(const PaymentCommandOptions& options) {
  const auto client = connect_member(options.connection, options.member);
  const OpenPaymentsAnswer page = client->list_open_payments({.max_count = 1});
  const uint64_t pause_id = page.pause_id;
  if (pause_id == 0) {
    if (options.use_json) return print_json({{"is_paused", false}});
    return fmt::print("The payments of {} are not paused\n", client->get_name());
  }
  // A resend that opens after the list renews the pause ID. Execution rejects the command after a later one.
  const bool is_listed = options.pause_id != 0
                             ? options.pause_id == pause_id
                             : is_pause_id_listed(options.connection, client->get_name(), pause_id);
  if (!is_listed && !page.payments.empty()) {
    throw_error(ErrorCode::invalid_argument,
                "the payments of {} stay paused: they can include a resend that {}. Check them with `lemark "
                "payment list`, and run this command again",
                client->get_name(),
                options.pause_id != 0 ? "follows the list of --pause-id"
                                      : "no list with this state directory has shown");
  }
  const std::string currency = client->get_context().get_configuration()->currencies.front().code;
  print_command_receipt(
      submit_command(*client, create_resume_request(client->get_name(), currency, pause_id)), options);
}

}  // namespace

void add_payment_commands(CLI::App& parent) {
  const auto options = std::make_shared<PaymentCommandOptions>();
  CLI::App& list = *parent.add_subcommand("list", "List a member's open payments");
  CLI::App& cancel = *parent.add_subcommand("cancel", "Cancel an open payment");
  CLI::App& amend = *parent.add_subcommand("amend", "Change the priority or the expiry of an open payment");
  CLI::App& resume =
      *parent.add_subcommand("resume", "Let open payments settle again after a disaster recovery");
  for (CLI::App* command : {&list, &cancel, &amend, &resume})
    command->add_option("--member", options->member, "The payer (default: the owner of the key)");
  for (CLI::App* command : {&cancel, &amend}) {
    command->add_option("--reference", options->reference, "The payment's reference")->required();
    command->add_option("--created-at", options->created_at,
                        "The payment's RFC 3339 time, if its reference was reused");
  }
  CLI::App& changes = *amend.add_option_group("Changes", "What to change");
  changes.add_option("--priority", options->priority, "urgent, high or normal");
  changes.add_option("--expires-at", options->expires_at, "RFC 3339 time");
  changes.require_option(1, 2);
  resume
      .add_option("--pause-id", options->pause_id,
                  "That of the list that you have checked (default: that of the last `payment list`)")
      ->check(CLI::PositiveNumber);
  add_read_options(list, *options);
  for (CLI::App* command : {&cancel, &amend, &resume}) {
    add_output_option(*command, "--receipt", options->receipt_path, "File to save the receipt to",
                      OutputKind::receipt);
    add_connection_options(*command, options->connection);
    add_json_option(*command, options->use_json);
  }
  cancel.footer(
      "Exit status: 0 if the payment is cancelled, 3 if it has settled or ended otherwise, 4 if it is still "
      "open.");
  amend.footer("Exit status: 0 if the change is applied, 3 if it is rejected.");
  list.callback([options] { run_list_command(*options); });
  cancel.callback([options] { run_cancel_command(*options); });
  amend.callback([options] { run_amend_command(*options); });
  resume.callback([options] { run_resume_command(*options); });
}

}  // namespace lemark
