// `lemark approve`. It shows the requests on standard error, and prints only the token on standard output.

#include <CLI/CLI.hpp>
#include <iostream>

#include "client/approval_list.h"
#include "common/file.h"
#include "payload/payload_check.h"
#include "presentation/key_formats.h"
#include "tools/common/connect.h"
#include "tools/common/payment_file_options.h"
#include "tools/keys/commands.h"
#include "tools/keys/request_file.h"
#include "tools/submit/file_submission.h"
#include "tools/transfer/return_commands.h"

namespace lemark {
namespace {

struct ApproveOptions {
  ConnectionOptions connection;
  SubmissionOptions submission;  // Its input_path is also that of a key change.
  QueueOptions queue;
  TransferRequest transfer;
  ReturnArguments return_arguments;
  std::string amount;
  std::filesystem::path payload_path;
  unsigned validity_hours = 24;
  bool is_confirmed = false;
};

// Shows each request that it adds to the list, so that the approver signs nothing unseen.
class ApprovalDialog {
 public:
  explicit ApprovalDialog(const ApproveOptions& options)
      : options_(options),
        history_(load_configurations(options.connection)),
        identity_(load_identity(options.connection, "")),
        list_(get_configuration().origin, identity_.name) {}

  const Configuration& get_configuration() const { return history_.get_latest(); }
  const std::string& get_member() const { return identity_.name; }

  void add_transfer(const TransferRequest& transfer) {
    add_request(transfer);
    totals_[transfer.currency] += transfer.amount_minor;
    fmt::print(
        stderr, "{}  {} -> {}  {}{}\n", quote_prefix(transfer.reference, max_reference_bytes),
        transfer.debtor_account, transfer.creditor_account,
        format_money(transfer.amount_minor, transfer.currency),
        transfer.payload.empty() ? "" : fmt::format("  with a payload of {} bytes", transfer.payload.size()));
  }

  void add_key_change(const TransferRequest& request) {
    add_request(request);
    if (request.operation == Operation::revoke_key) {
      const auto [public_key, is_compromised] = decode_value<KeyRevocation>(to_byte_view(request.payload));
      return fmt::print(stderr, "Revoke the key {}{}\n", to_base64(public_key),
                        is_compromised ? ", and cancel its open payments" : "");
    }
    const KeyCertificate certificate = decode_value<KeyAddition>(to_byte_view(request.payload)).certificate;
    const KeyGrant& grant = certificate.grant;
    fmt::print(stderr, "Add the key {} as {}\n  rights        {}{}\n  requested by  {}\n",
               to_base64(grant.public_key), quote_text(grant.name),
               format_key_rights(describe_key_grant(get_configuration(), grant)),
               grant.has_role(KeyRole::submit) && grant.limits.empty() ? "; NO LIMIT" : "",
               to_base64(certificate.issuer_key));
  }

  void print_token() const {
    for (const auto& [currency, total] : totals_)
      fmt::print(stderr, "Total: {}\n", format_money(total, currency));
    const Timestamp expires_at =
        get_current_timestamp() + Duration(std::chrono::hours(options_.validity_hours)).count();
    fmt::print(stderr, "Requests: {}, of {} on {}. The approval is valid until {}.\n", request_count_,
               get_member(), get_configuration().origin, format_timestamp(expires_at));
    if (!options_.is_confirmed) ask_for_confirmation();
    fmt::print("{}\n", format_approval_token(list_.sign_requests(identity_.key, expires_at)));
  }

 private:
  void add_request(const TransferRequest& request) {
    if (get_account_owner(request.debtor_account) != get_member()) {
      throw_error(ErrorCode::invalid_argument, "the request is for account {}, but the key is one of {}",
                  quote_text(request.debtor_account), get_member());
    }
    list_.add_request(request);
    ++request_count_;
  }

  std::string format_money(__int128 amount_minor, std::string_view currency) const {
    return fmt::format("{} {}", format_amount(amount_minor, get_minor_digits(get_configuration(), currency)),
                       currency);
  }

  static void ask_for_confirmation() {
    fmt::print(stderr, "Type `approve` to sign: ");
    std::string answer;
    if (!std::getline(std::cin, answer) || strip_white_space(answer) != "approve")
      throw_error(ErrorCode::invalid_argument, "nothing was signed");
  }

  const ApproveOptions& options_;
  const ConfigurationHistory history_;
  const Identity identity_;
  ApprovalList list_;
  std::map<std::string, __int128> totals_;
  size_t request_count_ = 0;
};

void approve_transfer(ApproveOptions& options, ApprovalDialog& dialog) {
  TransferRequest& transfer = options.transfer;
  transfer.amount_minor =
      parse_amount_option(options.amount, get_minor_digits(dialog.get_configuration(), transfer.currency));
  if (!options.payload_path.empty())
    transfer.payload = read_text_file(options.payload_path, max_payload_bytes);
  check_payload(dialog.get_configuration(), transfer.get_view()).require_no_mismatch();
  dialog.add_transfer(transfer);
}

void approve_return(ApproveOptions& options, ApprovalDialog& dialog) {
  const ReturnArguments& arguments = options.return_arguments;
  const TransferRequest request = build_return_request(*connect_member(options.connection, ""), arguments);
  fmt::print(stderr, "Return of the payment {} of {}:\n", quote_text(arguments.reference), arguments.payer);
  dialog.add_transfer(request);
}

void approve_file(ApproveOptions& options, ApprovalDialog& dialog) {
  options.submission.file.member = dialog.get_member();
  options.submission.file.condition = parse_queue_options(options.queue);
  check_payment_file(
      options.submission, dialog.get_configuration(),
      [&](const PaymentInstruction& instruction) { dialog.add_transfer(instruction.transfer); });
}

void approve_key_change(ApproveOptions& options, ApprovalDialog& dialog) {
  dialog.add_key_change(load_key_request(options.submission.input_path));
}

}  // namespace

void add_approve_commands(CLI::App& parent) {
  const auto options = std::make_shared<ApproveOptions>();
  const auto add_command = [&](const char* name, const char* description,
                               void (*add_requests)(ApproveOptions&, ApprovalDialog&)) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    add_connection_options(command, options->connection);
    add_bounded_option(command, "--valid-hours", options->validity_hours, 1, 24 * 31,
                       "For how long the approval can be used");
    command.add_flag("--yes", options->is_confirmed, "Sign without asking");
    command.footer("It prints the token for the sender's --approval.");
    return *command.callback([options, add_requests] {
      if (options->connection.config_path.empty() && options->connection.party.empty())
        throw_error(ErrorCode::invalid_argument, "--directory requires --as");
      ApprovalDialog dialog(*options);
      add_requests(*options, dialog);
      dialog.print_token();
    });
  };
  CLI::App& transfer = add_command("transfer", "Approve one transfer", approve_transfer);
  transfer.add_option("--reference", options->transfer.reference, "The transfer's reference")->required();
  transfer.add_option("--from", options->transfer.debtor_account, "Debtor account")->required();
  transfer.add_option("--to", options->transfer.creditor_account, "Creditor account")->required();
  transfer.add_option("--amount", options->amount, "Decimal amount, such as 12.50")->required();
  add_currency_option(transfer, options->transfer.currency);
  transfer.add_option("--payload-file", options->payload_path, "Message to store with the transfer");

  add_return_arguments(
      add_command("return", "Approve one return. The key needs the role read too", approve_return),
      options->return_arguments);

  CLI::App& file = add_command("file", "Approve every transfer of a pacs.008, pacs.009, pacs.004 or CSV file",
                               approve_file);
  file.add_option("FILE", options->submission.input_path, "Payment file")->required();
  file.add_option("--mode", options->queue.mode, "That of `submit`, if the file needs `queue` to be valid")
      ->check(CLI::IsMember({"immediate", "queue"}));
  add_payment_file_options(file, options->submission.file);

  add_command("key-change", "Approve the addition or revocation of a key", approve_key_change)
      .add_option("REQUEST_FILE", options->submission.input_path,
                  "The --output of `lemark key add` or `revoke`")
      ->required();
}

}  // namespace lemark
