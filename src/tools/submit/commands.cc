#include "tools/submit/commands.h"

#include <CLI/CLI.hpp>
#include <future>

#include "api/reference.h"
#include "common/file.h"
#include "common/text.h"
#include "payments/executed_transfers.h"
#include "payments/instruction_submitter.h"
#include "presentation/created_at.h"
#include "presentation/formats.h"
#include "tools/common/connect.h"
#include "tools/common/output_option.h"
#include "tools/common/payment_file_options.h"
#include "tools/submit/file_submission.h"
#include "tools/submit/import_command.h"
#include "tools/submit/receipt_journal.h"
#include "tools/submit/reconcile_command.h"
#include "tools/submit/resend_index.h"

namespace lemark {
namespace {

constexpr size_t max_previewed_transfer_count = 20;
// --check also works offline.
constexpr std::chrono::seconds check_refresh_timeout(3);

struct SubmitCommandOptions {
  ConnectionOptions connection;
  SubmissionOptions submission;
  QueueOptions queue;
  bool is_check_only = false;
  bool use_json = false;
};

struct ExtractOptions {
  ConnectionOptions connection;
  std::filesystem::path journal_path;
  std::string reference;
  std::filesystem::path receipt_path;
};

// Returns why `instruction` cannot make a new payment whatever the balances are, or "".
std::string_view find_unpayable_reason(const PaymentInstruction& instruction,
                                       const Configuration& configuration) {
  const TransferRequest& transfer = instruction.transfer;
  if (transfer.amount_minor == 0) return "the amount is zero";
  if (transfer.debtor_account == transfer.creditor_account) return "both accounts are the same";
  if (configuration.find_member(get_account_owner(transfer.debtor_account))->is_suspended)
    return "the debtor is suspended";
  if (configuration.find_member(get_account_owner(transfer.creditor_account))->is_suspended)
    return "the creditor is suspended";
  if (instruction.identifiers.resend_flag == ResendFlag::duplicate)
    return "CpyDplct is DUPL, so it can only be a replay";
  if (transfer.condition.deadline.value_or(UINT64_MAX) < get_current_timestamp())
    return transfer.condition.options
               ? "its expiry has passed, so it can only be a replay"
               : "the deadline of the instant payment has passed, so it can only be a replay";
  if (instruction.has_early_expiry)
    return "XpryDtTm precedes the end of the duplicate window, so it can only be a replay";
  const Duration window = std::chrono::seconds(configuration.duplicate_window_seconds);
  if (transfer.created_at + window.count() >= get_current_timestamp()) return "";
  return "created_at is older than the duplicate window, so it can only be a replay";
}

// A total can exceed the range of format_amount.
Json summarize_file(const SubmissionOptions& options, const Configuration& configuration) {
  size_t transfer_count = 0;
  std::map<std::string, __int128> totals;
  Json preview = Json::array();
  size_t unpayable_count = 0;
  check_payment_file(options, configuration, [&](const PaymentInstruction& instruction) {
    const TransferRequest& transfer = instruction.transfer;
    totals[transfer.currency] += transfer.amount_minor;
    const std::string_view reason = find_unpayable_reason(instruction, configuration);
    if (!reason.empty() && ++unpayable_count <= max_previewed_transfer_count) {
      fmt::print(stderr, "warning: transfer {} cannot settle: {}\n", quote_text(transfer.reference), reason);
    }
    if (++transfer_count > max_previewed_transfer_count) return;
    preview.push_back(
        {{"reference", transfer.reference},
         {"created_at", format_timestamp(transfer.created_at)},
         {"debtor_account", transfer.debtor_account},
         {"creditor_account", transfer.creditor_account},
         {"amount", format_amount(transfer.amount_minor, get_minor_digits(configuration, transfer.currency))},
         {"currency", transfer.currency}});
  });
  Json summary = {{"transfer_count", transfer_count},
                  {"unpayable_count", unpayable_count},
                  {"totals", Json::object()},
                  {"first_transfers", preview}};
  for (const auto& [currency, total] : totals) {
    summary["totals"][currency] = format_amount(total, get_minor_digits(configuration, currency));
  }
  return summary;
}

void print_file_summary(const Json& summary) {
  for (const Json& transfer : summary["first_transfers"]) {
    const auto get_text = [&transfer](const char* name) { return transfer[name].get<std::string>(); };
    fmt::print("{}  {}  {} -> {}  {} {}\n", get_text("reference"), get_text("created_at"),
               get_text("debtor_account"), get_text("creditor_account"), get_text("amount"),
               get_text("currency"));
  }
  const auto transfer_count = summary["transfer_count"].get<size_t>();
  if (const auto unpayable_count = summary["unpayable_count"].get<size_t>(); unpayable_count > 0) {
    fmt::print("{} of the file's {} transfers cannot settle. Nothing was sent.\n", unpayable_count,
               transfer_count);
  } else {
    fmt::print("The file is valid, with {} transfers. Nothing was sent.\n", transfer_count);
  }
  for (const auto& [currency, total] : summary["totals"].items()) {
    fmt::print("Total: {} {}\n", total.get<std::string>(), currency);
  }
}

void print_submission_summary(const SubmissionSummary& summary, double elapsed_seconds, bool use_json) {
  if (use_json) {
    Json report = {
        {"transfer_count", summary.transfer_count},
        {"settled_count", summary.settled_count},
        {"rejected_count", summary.rejected_count},
        {"expired_count", summary.expired_count},
        {"replayed_count", summary.replayed_count},
        {"resumed_count", summary.resumed_count},
        {"revoked_count", summary.revoked_count},
        {"elapsed_seconds", elapsed_seconds},
        {"report", summary.report_path},
        {"receipt_journal", summary.journal_path},
        {"receipt_directory", summary.receipt_directory.empty() ? Json() : Json(summary.receipt_directory)}};
    if (summary.open_count > 0) report["open_count"] = summary.open_count;
    return print_json(report);
  }
  fmt::print("{} transfers in {:.1f} s: {} settled, {} rejected, {} expired\n", summary.transfer_count,
             elapsed_seconds, summary.settled_count, summary.rejected_count, summary.expired_count);
  if (summary.open_count > 0) {
    fmt::print(
        "{} are open in the queue, neither settled nor rejected. Repeat this command for their outcome\n",
        summary.open_count);
  }
  if (summary.replayed_count > 0)
    fmt::print("{} are replays of earlier submissions, and moved no money in this run\n",
               summary.replayed_count);
  if (summary.resumed_count > 0) fmt::print("{} were answered in an earlier run\n", summary.resumed_count);
  if (summary.revoked_count > 0)
    fmt::print("{} were revoked by a disaster recovery, and sent again unless they may have been cancelled\n",
               summary.revoked_count);
  for (const std::string& failure : summary.first_failures) fmt::print("  {}\n", failure);
  fmt::print("Report:   {}\n", summary.report_path.string());
  if (summary.receipt_directory.empty()) {
    fmt::print("Receipts: {} (read with `lemark receipt extract`)\n", summary.journal_path.string());
  } else {
    fmt::print("Receipts: {}\n", summary.receipt_directory.string());
  }
}

std::unique_ptr<Client> connect_submitter(SubmitCommandOptions& options) {
  PaymentFileOptions& file = options.submission.file;
  auto client = connect_member(options.connection, file.member);
  file.member = client->get_name();
  file.max_created_at = get_max_created_at();
  return client;
}

void run_check(SubmitCommandOptions& options) {
  const auto client = connect_submitter(options);
  const auto is_refreshed = std::make_shared<std::promise<bool>>();
  auto refresh = is_refreshed->get_future();
  client->refresh_configuration_async([is_refreshed](const auto& result) {
    is_refreshed->set_value(!std::holds_alternative<Error>(result));
  });
  if (refresh.wait_for(check_refresh_timeout) != std::future_status::ready || !refresh.get()) {
    fmt::print(stderr,
               "warning: the ledger did not answer, so the check uses the members and currencies of the "
               "local history\n");
  } else {
    options.submission.file.executed_transfers = std::make_shared<ExecutedTransfers>(*client);
  }
  options.submission.file.min_duplicate_window_seconds =
      client->get_context().get_configurations()->find_min_duplicate_window();
  const Json summary = summarize_file(options.submission, *client->get_context().get_configuration());
  options.use_json ? print_json(summary) : print_file_summary(summary);
  if (summary["unpayable_count"] != 0) throw CLI::RuntimeError(rejected_exit_status);
}

void run_submit(SubmitCommandOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  SubmissionOptions& submission = options.submission;
  if (submission.output_directory.empty())
    submission.output_directory = submission.input_path.string() + ".results";
  // A drill must not replace production's report and receipts. The connection reports an invalid genesis
  // file.
  describe_failure([&] {
    if (load_client_genesis(options.connection).expects_drill)
      submission.output_directory =
          (absolute(submission.output_directory) / "").lexically_normal().parent_path() += ".drill";
  });
  // A mistyped FILE must not create a directory.
  if (!std::filesystem::exists(submission.output_directory)) open_input_file(submission.input_path);
  ResultDirectory directory(submission.output_directory, submission.input_path);
  SubmissionSummary summary;
  try {
    const auto client = connect_submitter(options);
    submission.file.executed_transfers = std::make_shared<ExecutedTransfers>(*client);
    summary = submit_payment_file(submission, directory, *client);
  } catch (...) {
    directory.move_previous_receipts();
    throw;
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  print_submission_summary(summary, elapsed.count(), options.use_json);
  if (summary.open_count > 0) throw CLI::RuntimeError(open_exit_status);
  if (summary.settled_count != summary.transfer_count) throw CLI::RuntimeError(rejected_exit_status);
}

void run_extract(const ExtractOptions& options) {
  ClientContext context(load_configurations(options.connection));
  ReceiptJournal journal(options.journal_path, ReceiptJournal::Access::read_only, context);
  const std::string reference = normalize_reference(options.reference);
  const std::set<std::string> original_ids = read_original_ids(options.journal_path, reference);
  for (; const Receipt* receipt = journal.peek_receipt(); journal.pop_receipt()) {
    const bool is_original =
        !original_ids.empty() && original_ids.contains(format_transaction_id(receipt->get_leaf().id));
    if (!is_original && normalize_reference(receipt->get_transfer().fields.reference) != reference) continue;
    replace_file(options.receipt_path, receipt->format_text());
    fmt::print("Saved the receipt of transaction {} to {}\n", format_transaction_id(receipt->get_leaf().id),
               options.receipt_path.string());
    return;
  }
  throw_error(ErrorCode::not_found, "{} has no receipt for reference {}", options.journal_path.string(),
              quote_text(options.reference));
}

void register_submit_command(CLI::App& app) {
  const auto options = std::make_shared<SubmitCommandOptions>();
  SubmissionOptions& submission = options->submission;
  CLI::App& command =
      *app.add_subcommand("submit", "Settle the transfers of a pacs.008, pacs.009 or CSV file");
  command.add_option("FILE", submission.input_path, "Payment file")->required();
  add_connection_options(command, options->connection);
  command.add_option("--member", submission.file.member, "Submitting member; required with --directory");
  command.add_option("--output-directory", submission.output_directory,
                     "Receives the status report and the receipts (default: FILE.results)");
  command
      .add_option("--max-receipt-files", submission.max_receipt_file_count,
                  "Write one file per receipt if FILE has at most this many transfers")
      ->capture_default_str();
  command
      .add_option_function<std::vector<std::string>>(
          "--confirm-new",
          [&submission](const std::vector<std::string>& lists) {
            for (const std::string& list : lists)
              add_confirmed_references(list, submission.confirmed_references);
          },
          "Pay these transfers, whose reports ask for this confirmation")
      ->type_name("REFERENCE,...")
      ->allow_extra_args(false);
  command.add_flag("--check", options->is_check_only, "Check FILE and print its totals, without sending");
  command
      .add_option("--control-sum", submission.file.control_sum,
                  "Refuse FILE unless its amounts, in all currencies, have this sum")
      ->type_name("DECIMAL");
  command.add_option("--transfer-count", submission.file.transfer_count,
                     "Refuse FILE unless it has this many transfers");
  add_queue_options(command, options->queue);
  add_payment_file_options(command, submission.file);
  add_json_option(command, options->use_json);
  command.footer(
      "CSV columns: reference,created_at,debtor_account,creditor_account,amount,currency[,payload]\n"
      "Sending a file again never pays twice. Exit status: 0 if all settled, 4 if any is open, otherwise\n"
      "3 if any is rejected or expired, 1 if the file is refused or the run is incomplete.");
  command.callback([options] {
    options->submission.file.condition = parse_queue_options(options->queue);
    options->is_check_only ? run_check(*options) : run_submit(*options);
  });
}

void register_extract_command(CLI::App& app) {
  const auto options = std::make_shared<ExtractOptions>();
  CLI::App& command = *get_command_group(app, "receipt", "Fetch and verify receipts")
                           .add_subcommand("extract", "Copy one receipt from a journal of `submit`, offline");
  command.add_option("JOURNAL", options->journal_path, "Receipt journal")
      ->required()
      ->check(CLI::ExistingFile);
  add_connection_options(command, options->connection);
  command.add_option("--reference", options->reference, "Reference of the transfer")->required();
  add_output_option(command, "--receipt", options->receipt_path, "File to write", OutputKind::receipt)
      ->required();
  command.callback([options] { run_extract(*options); });
}

}  // namespace

void register_submit_commands(CLI::App& app) {
  register_submit_command(app);
  register_import_command(app);
  register_reconcile_command(app);
  register_extract_command(app);
}

}  // namespace lemark
