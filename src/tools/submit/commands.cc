#include "tools/submit/commands.h"

#include <CLI/CLI.hpp>

#include "common/file.h"
#include "common/text.h"
#include "tools/common/connect.h"
#include "tools/common/created_at.h"
#include "tools/common/formats.h"
#include "tools/common/output_option.h"
#include "tools/payments/file_options.h"
#include "tools/submit/file_submission.h"
#include "tools/submit/receipt_journal.h"

namespace lemark {
namespace {

constexpr size_t max_previewed_transfer_count = 20;

struct SubmitCommandOptions {
  ConnectionOptions connection;
  SubmissionOptions submission;
  bool is_check_only = false;
  bool use_json = false;
};

struct ExtractOptions {
  ConnectionOptions connection;
  std::filesystem::path journal_path;
  std::string reference;
  std::filesystem::path receipt_path;
};

// A total can exceed the range of format_amount.
Json summarize_file(const SubmissionOptions& options, const Configuration& configuration) {
  size_t transfer_count = 0;
  std::map<std::string, __int128> totals;
  Json preview = Json::array();
  check_payment_file(options, configuration, [&](const PaymentInstruction& instruction) {
    const TransferRequest& transfer = instruction.transfer;
    totals[transfer.currency] += transfer.amount_minor;
    if (++transfer_count > max_previewed_transfer_count) return;
    preview.push_back(
        {{"reference", transfer.reference},
         {"created_at", format_timestamp(transfer.created_at)},
         {"debtor_account", transfer.debtor_account},
         {"creditor_account", transfer.creditor_account},
         {"amount", format_amount(transfer.amount_minor, get_minor_digits(configuration, transfer.currency))},
         {"currency", transfer.currency}});
  });
  Json summary = {
      {"transfer_count", transfer_count}, {"totals", Json::object()}, {"first_transfers", preview}};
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
  fmt::print("The file is valid, with {} transfers. Nothing was sent.\n",
             summary["transfer_count"].get<size_t>());
  for (const auto& [currency, total] : summary["totals"].items()) {
    fmt::print("Total: {} {}\n", total.get<std::string>(), currency);
  }
}

void print_submission_summary(const SubmissionSummary& summary, double elapsed_seconds, bool use_json) {
  if (use_json) {
    print_json({{"transfer_count", summary.transfer_count},
                {"settled_count", summary.settled_count},
                {"rejected_count", summary.rejected_count},
                {"expired_count", summary.expired_count},
                {"resumed_count", summary.resumed_count},
                {"revoked_count", summary.revoked_count},
                {"elapsed_seconds", elapsed_seconds},
                {"report", summary.report_path},
                {"receipt_journal", summary.journal_path},
                {"receipt_directory",
                 summary.receipt_directory.empty() ? Json() : Json(summary.receipt_directory)}});
    return;
  }
  fmt::print("{} transfers in {:.1f} s: {} settled, {} rejected, {} expired\n", summary.transfer_count,
             elapsed_seconds, summary.settled_count, summary.rejected_count, summary.expired_count);
  if (summary.resumed_count > 0) fmt::print("{} were answered in an earlier run\n", summary.resumed_count);
  if (summary.revoked_count > 0)
    fmt::print("{} were revoked by a disaster recovery, and sent again\n", summary.revoked_count);
  for (const std::string& failure : summary.first_failures) fmt::print("  {}\n", failure);
  fmt::print("Report:   {}\n", summary.report_path.string());
  if (summary.receipt_directory.empty()) {
    fmt::print("Receipts: {} (read with `lemark receipt extract`)\n", summary.journal_path.string());
  } else {
    fmt::print("Receipts: {}\n", summary.receipt_directory.string());
  }
}

void run_submit(SubmitCommandOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  SubmissionOptions& submission = options.submission;
  const auto client = connect_member(options.connection, submission.file.member);
  submission.file.member = client->get_name();
  submission.file.max_created_at = get_max_created_at();
  if (options.is_check_only) {
    const Json summary = summarize_file(submission, *client->get_context().get_configuration());
    options.use_json ? print_json(summary) : print_file_summary(summary);
    return;
  }
  if (submission.output_directory.empty())
    submission.output_directory = submission.input_path.string() + ".results";
  const SubmissionSummary summary = submit_payment_file(submission, *client);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  print_submission_summary(summary, elapsed.count(), options.use_json);
  if (summary.settled_count != summary.transfer_count) throw CLI::RuntimeError(rejected_exit_status);
}

void run_extract(const ExtractOptions& options) {
  ClientContext context(load_history(options.connection));
  ReceiptJournal journal(options.journal_path, ReceiptJournal::Access::read_only, context);
  for (; const Receipt* receipt = journal.peek_receipt(); journal.pop_receipt()) {
    if (receipt->get_transfer().fields.reference != options.reference) continue;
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
  command.add_option("FILE", submission.input_path, "Payment file")->required()->check(CLI::ExistingFile);
  add_connection_options(command, options->connection);
  command.add_option("--member", submission.file.member, "Submitting member; required with --directory");
  command.add_option("--output-directory", submission.output_directory,
                     "Receives the status report and the receipts (default: FILE.results)");
  command
      .add_option("--max-receipt-files", submission.max_receipt_file_count,
                  "Write one file per receipt if FILE has at most this many transfers")
      ->capture_default_str();
  command.add_flag("--check", options->is_check_only, "Check FILE and print its totals, without sending");
  add_payment_file_options(command, submission.file);
  add_json_option(command, options->use_json);
  command.footer(
      "CSV columns: reference,created_at,debtor_account,creditor_account,amount,currency[,payload]\n"
      "Sending a file again never pays twice. Exit status: 0 if all settled, 3 if any is rejected or\n"
      "expired, 1 if the file is refused or the run is incomplete.");
  command.callback([options] { run_submit(*options); });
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
  register_extract_command(app);
}

}  // namespace lemark
