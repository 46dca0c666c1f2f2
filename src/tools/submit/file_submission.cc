#include "tools/submit/file_submission.h"

#include <absl/strings/ascii.h>
#include <xxhash.h>

#include "api/reference.h"
#include "client/original_transfer.h"
#include "common/codec.h"
#include "common/file.h"
#include "common/text.h"
#include "io/file_system.h"
#include "payments/payment_import.h"
#include "payments/resend_resolver.h"
#include "payments/status_report.h"
#include "receipt/recovery.h"
#include "tools/common/progress_line.h"
#include "tools/submit/instruction_spool.h"
#include "tools/submit/key_pipeline.h"
#include "tools/submit/ordered_submitter.h"
#include "tools/submit/own_entries.h"
#include "tools/submit/receipt_journal.h"
#include "tools/submit/resend_index.h"
#include "tools/submit/withheld_payments.h"

namespace lemark {
namespace {

constexpr size_t transfers_per_progress_update = 1024;
constexpr size_t max_listed_failure_count = 10;

// Percent-encodes the characters of a reference that are unsafe in a file name.
std::string format_receipt_file_name(std::string_view reference, bool is_duplicate) {
  std::string name;
  for (const char character : reference) {
    const bool is_safe = absl::ascii_isalnum(character) || character == '-' || character == '_';
    name += is_safe ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  // The receipt of a duplicate must not replace that of the original.
  return name + (is_duplicate ? ".duplicate.tlog-proof" : ".tlog-proof");
}

bool has_other_reference(const TransferBody& transfer, std::string_view reference) {
  return transfer.fields.reference != reference &&
         normalize_reference(transfer.fields.reference) != normalize_reference(reference);
}

// `transfer` is the answer to an instruction with `reference`. That of a resend is its original.
std::string format_receipt_file_name(std::string_view reference, const TransferBody& transfer) {
  return format_receipt_file_name(
      has_other_reference(transfer, reference) ? reference : transfer.fields.reference,
      transfer.result.outcome == Outcome::duplicate);
}

// Writes the status report and the receipt files, and counts the outcomes.
class ResultWriter {
 public:
  ResultWriter(PaymentFormat format, const Configuration& configuration, const ResultDirectory& directory,
               SubmissionSummary& summary)
      : report_writer_(format, configuration),
        directory_(directory),
        summary_(summary),
        report_file_(summary.report_path),
        resend_index_(summary.journal_path),
        earlier_file_names_(directory.list_receipt_files()) {
    report_writer_.append_header(text_, get_current_timestamp());
  }

  void write_result(const PaymentInstruction& instruction, const InstructionAnswer& answer) {
    report_writer_.append_status(text_, instruction, answer);
    report_file_.write_text(text_);
    text_.clear();
    const std::string& reference = instruction.transfer.reference;
    count_outcome(reference, answer);
    if (!earlier_file_names_.empty()) move_earlier_receipts(reference, answer);
    if (answer.receipt && has_other_reference(answer.receipt->get_transfer(), reference))
      resend_index_.add_resend(reference, answer.receipt->get_leaf().id);
    if (const auto& receipt = answer.receipt; receipt && !summary_.receipt_directory.empty()) {
      BufferedFile file(
          receipt_paths_.emplace_back(summary_.receipt_directory /
                                      format_receipt_file_name(reference, receipt->get_transfer())),
          "we");
      file.write_bytes(to_byte_view(receipt_formatter_.format_receipt(*receipt)));
      file.flush_buffer();
    }
    if (++result_count_ % transfers_per_progress_update == 0) {
      progress_.update_text(
          fmt::format("{} of {} transfers answered", result_count_, summary_.transfer_count));
    }
  }

  // The report says that the results are complete, so the receipt files become durable first.
  void finish_report() {
    for (const std::filesystem::path& path : receipt_paths_) BufferedFile(path, "ae").sync_data();
    if (!receipt_paths_.empty()) get_posix_file_system().sync_directory(summary_.receipt_directory);
    resend_index_.publish_index();
    report_writer_.append_footer(text_);
    report_file_.write_text(text_);
    report_file_.publish_file();
  }

 private:
  // An earlier run's receipt under the name of `reference` would pass for this instruction's.
  void move_earlier_receipts(const std::string& reference, const InstructionAnswer& answer) {
    if (answer.receipt && !summary_.receipt_directory.empty())
      earlier_file_names_.erase(format_receipt_file_name(reference, answer.receipt->get_transfer()));
    for (const bool is_duplicate : {false, true}) {
      for (const std::string& spelling : {reference, normalize_reference(reference)}) {
        const std::string name = format_receipt_file_name(spelling, is_duplicate);
        if (earlier_file_names_.erase(name) > 0)
          directory_.move_to_previous(directory_.get_receipt_directory() / name);
      }
    }
  }

  void count_outcome(const std::string& reference, const InstructionAnswer& answer) {
    if (answer.is_replay) ++summary_.replayed_count;
    const StatusFields status = describe_status(answer);
    if (status.reason_code.empty()) {
      ++(answer.payment_state ? summary_.open_count : summary_.settled_count);
      return;
    }
    ++(answer.is_expired ? summary_.expired_count : summary_.rejected_count);
    if (summary_.first_failures.size() < max_listed_failure_count) {
      summary_.first_failures.push_back(
          fmt::format("{}: {} ({})", reference, status.reason_code, status.reason));
    }
  }

  StatusReportWriter report_writer_;
  ReceiptFormatter receipt_formatter_;
  const ResultDirectory& directory_;
  SubmissionSummary& summary_;
  AtomicOutputFile report_file_;
  ResendIndexWriter resend_index_;
  std::set<std::string> earlier_file_names_;  // The receipt files that this run has not written or moved.
  ProgressLine progress_;
  std::string text_;
  size_t result_count_ = 0;
  std::vector<std::filesystem::path> receipt_paths_;
};

// Identifies the ledger and the member, so that a journal is never resumed for another one.
uint64_t compute_submitter_digest(const Configuration& configuration, const std::string& member) {
  const Bytes identity =
      encode_fields(configuration.origin, member, configuration.find_member(member)->public_key);
  return XXH3_64bits(identity.data(), identity.size());
}

// A file can name a member, BIC or currency that the local history lacks. And a receipt that a disaster
// recovery has revoked still verifies under a history that lacks the recovery: only an answer of the
// history's replicas shows that they have not been replaced.
std::shared_ptr<const Configuration> fetch_configuration(Client& client) {
  try {
    return client.refresh_configuration();
  } catch (const Error& error) {
    throw_error(error.get_code(),
                "nothing was sent, and the ledger did not confirm the receipts of any earlier run: {}\n"
                "A disaster recovery may have revoked them. After one, install its history.txt, and run the "
                "same command again.",
                error.what());
  }
}

void check_ledger_support(Client& client) try { check_iso20022_support(client); } catch (const Error& error) {
  throw_error(error.get_code(), "nothing was sent: {}", error.what());
}

// The transaction ID and the reference of a transfer.
using TransferName = std::pair<std::string, std::string>;

TransferName get_transfer_name(const Leaf& leaf) {
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  return {format_transaction_id(leaf.id), std::string(transfer != nullptr ? transfer->fields.reference : "")};
}

// The file of a resend is not named after the transfer in it, so the content selects the files.
void remove_receipt_files(const std::filesystem::path& directory, const std::set<TransferName>& transfers) {
  if (transfers.empty() || !std::filesystem::is_directory(directory)) return;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".tlog-proof") continue;
    std::ifstream input(entry.path());
    std::string header;
    std::string field_name;
    std::string encoded_leaf;
    input >> header >> field_name >> encoded_leaf;
    const auto result =
        capture_error([&] { return get_transfer_name(parse_leaf(parse_base64(encoded_leaf))); });
    if (const auto* name = std::get_if<TransferName>(&result); name != nullptr && transfers.contains(*name))
      std::filesystem::remove(entry.path());
  }
}

// Names the revoked transfers and removes their receipt files. A copy of the journal keeps their receipts.
// Returns their number.
size_t withdraw_revoked_receipts(ReceiptJournal& journal, const std::filesystem::path& path) {
  size_t revoked_count = 0;
  std::set<TransferName> revoked_transfers;
  journal.visit_revoked_entries([&](const Leaf& leaf) {
    if (revoked_count++ == 0) {
      std::filesystem::copy_file(path,
                                 fmt::format("{}.revoked-{}", path.string(), format_transaction_id(leaf.id)),
                                 std::filesystem::copy_options::overwrite_existing);
    }
    const auto& transfer = std::get<TransferBody>(leaf.body);
    fmt::print(stderr, "warning: a disaster recovery revoked transaction {}, reference {}; {}\n",
               format_transaction_id(leaf.id), quote_text(transfer.fields.reference),
               may_be_cancelled(leaf)
                   ? "if you have cancelled it and it is open again, cancel it before `lemark payment resume`"
                   : "sending it again");
    revoked_transfers.insert(get_transfer_name(leaf));
  });
  for (const char* directory : {"receipts", "previous/receipts"})
    remove_receipt_files(path.parent_path() / directory, revoked_transfers);
  return revoked_count;
}

// The normalized reference of a transfer, and a hash of the money that it moves.
using PaymentKey = std::pair<std::string, int64_t>;

// `Fields` is TransferRequest or TransferFields.
template <typename Fields>
PaymentKey create_payment_key(const Fields& fields) {
  return {normalize_reference(fields.reference),
          compute_stable_key(fields.debtor_account, fields.creditor_account, fields.currency,
                             std::to_string(fields.amount_minor))};
}

// Returns those of `payments` that the file of `spool` lacks.
std::set<PaymentKey> list_unsent_payments(std::set<PaymentKey> payments, InstructionSpool& spool) {
  spool.rewind_spool();
  for (size_t index = 0; index < spool.get_instruction_count() && !payments.empty(); ++index) {
    const TransferRequest transfer = spool.read_instruction().transfer;
    payments.erase(create_payment_key(transfer));
  }
  return payments;
}

// A journal's name depends on the member's key and the file's content, so an earlier run can have another
// one. A journal with a revoked transfer that this file lacks stays unchanged, for the rerun of its own file.
// Returns the number of revoked transfers that this file has.
size_t withdraw_from_other_journals(const std::filesystem::path& own_path, ClientContext& context,
                                    InstructionSpool& spool, std::string_view member) {
  if (list_recoveries(*context.get_configurations()).empty()) return 0;
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(own_path.parent_path())) {
    const std::filesystem::path& path = entry.path();
    if (path != own_path && path.extension() == ".journal" &&
        path.filename().string().starts_with("receipts-"))
      paths.push_back(path);
  }
  size_t total_count = 0;
  for (const std::filesystem::path& path : paths) {
    ReceiptJournal saved_journal(path, ReceiptJournal::Access::read_only, context);
    if (saved_journal.has_foreign_certificate()) continue;
    std::set<PaymentKey> payments;
    saved_journal.visit_revoked_entries([&](const Leaf& leaf) {
      const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
      if (fields.member == member) payments.insert(create_payment_key(fields));
    });
    if (payments.empty()) continue;
    const std::set<PaymentKey> unsent_payments = list_unsent_payments(payments, spool);
    total_count += payments.size() - unsent_payments.size();
    if (!unsent_payments.empty()) {
      fmt::print(stderr,
                 "warning: a disaster recovery revoked {} transfers of {} that this run does NOT send, such "
                 "as {}; submit their file again\n",
                 unsent_payments.size(), path.string(), quote_text(unsent_payments.begin()->first));
      continue;
    }
    ReceiptJournal journal(path, ReceiptJournal::Access::read_write, context);
    withdraw_revoked_receipts(journal, path);
    // Reading truncates the journal at its first revoked record.
    while (journal.peek_receipt() != nullptr) journal.pop_receipt();
  }
  return total_count;
}

// Removes the journal's next receipt if it can be the answer to `instruction`, and returns it if it is the
// final one of this very transfer. The journal has no receipt for some instructions, and an original's for
// others.
std::optional<Receipt> take_saved_receipt(ReceiptJournal& journal, const PaymentInstruction& instruction) {
  const Receipt* next_receipt = journal.peek_receipt();
  if (next_receipt == nullptr) return std::nullopt;
  const Receipt receipt = *next_receipt;
  const TransferFields fields = receipt.get_transfer().fields;
  const TransferRequest& transfer = instruction.transfer;
  if (normalize_reference(fields.reference) != normalize_reference(transfer.reference)) {
    // It is probably the receipt of the instruction's original. If not, its own instruction is looked up.
    if (instruction.is_iso20022() && moves_same_money(transfer, fields) &&
        fields.created_at != transfer.created_at)
      journal.pop_receipt();
    return std::nullopt;
  }
  journal.pop_receipt();
  if (is_opening_event(receipt.get_leaf())) return std::nullopt;
  if (fields.created_at != transfer.created_at || !has_same_content(transfer, fields)) return std::nullopt;
  return receipt;
}

// Returns the number of transfers that `saved_journal` answered. Every receipt goes to `new_journal`, which
// replaces the other one once it has the answers to all instructions that the other one covers.
// `own_entries` are those of this run's previous pass, which stay no replays, and then those of this pass.
size_t send_instructions(InstructionSpool& spool, ReceiptJournal& saved_journal, ReceiptJournal& new_journal,
                         Client& client, const ConfirmedReferences& confirmed_references,
                         const WithheldPayments& withheld_payments, ResultWriter& results,
                         OwnEntries& own_entries) {
  const OwnEntries previous_entries = std::exchange(own_entries, {});
  size_t answer_count = 0;
  OrderedSubmitter submitter(
      client, confirmed_references, [&](const PaymentInstruction& instruction, InstructionAnswer answer) {
        const size_t index = answer_count++;
        if (answer.receipt) {
          new_journal.append_receipt(*answer.receipt);
          const EntryId id = answer.receipt->get_leaf().id;
          answer.is_replay = answer.is_replay && !previous_entries.contains_entry(index, id);
          if (!answer.is_replay) own_entries.add_entry(index, id);
        }
        results.write_result(instruction, answer);
      });
  bool is_replaced = false;
  size_t resumed_count = 0;
  spool.rewind_spool();
  for (size_t index = 0; index < spool.get_instruction_count(); ++index) {
    if (!is_replaced && saved_journal.peek_receipt() == nullptr) {
      submitter.wait_for_answers();
      new_journal.replace_journal(saved_journal);
      is_replaced = true;
    }
    PaymentInstruction instruction = spool.read_instruction();
    std::optional<Receipt> receipt = take_saved_receipt(saved_journal, instruction);
    if (receipt && !previous_entries.contains_entry(index, receipt->get_leaf().id)) ++resumed_count;
    submitter.submit_instruction(std::move(instruction),
                                 receipt ? InstructionAnswer{.receipt = std::move(receipt), .is_replay = true}
                                         : withheld_payments.find_answer(index));
  }
  submitter.wait_for_answers();
  if (!is_replaced) new_journal.replace_journal(saved_journal);
  return resumed_count;
}

// Returns false, and publishes no report, if the client has adopted a disaster recovery meanwhile, which can
// have revoked the receipts of this run.
bool try_submit_file(SubmissionOptions options, ResultDirectory& directory, Client& client,
                     OwnEntries& own_entries, SubmissionSummary& summary) {
  const auto configuration = fetch_configuration(client);
  const auto history = client.get_context().get_configurations();
  const uint64_t recovery_salt = get_recovery_salt(client);
  options.file.min_duplicate_window_seconds = history->find_min_duplicate_window();
  InstructionSpool spool(directory.get_path());
  const PaymentFormat format = check_payment_file(
      options, *configuration,
      [&](const PaymentInstruction& instruction) { spool.append_instruction(instruction); },
      /*computes_keys=*/true);
  if (format == PaymentFormat::iso20022) check_ledger_support(client);

  summary.transfer_count = spool.get_instruction_count();
  summary.report_path = directory.get_report_path(format);
  summary.journal_path =
      directory.get_path() /
      fmt::format("receipts-{:016x}.journal",
                  spool.get_digest() ^ compute_submitter_digest(*configuration, options.file.member));
  if (summary.transfer_count <= options.max_receipt_file_count) {
    summary.receipt_directory = directory.get_receipt_directory();
    std::filesystem::create_directories(summary.receipt_directory);
  }
  ReceiptJournal journal(summary.journal_path, ReceiptJournal::Access::read_write, client.get_context());
  const WithheldPayments withheld_payments(summary.journal_path, spool, client, options.confirmed_references);
  summary.revoked_count =
      withdraw_from_other_journals(summary.journal_path, client.get_context(), spool, client.get_name());
  summary.revoked_count += withdraw_revoked_receipts(journal, summary.journal_path);
  directory.keep_receipts();
  ResultWriter results(format, *configuration, directory, summary);
  const std::filesystem::path partial_path = summary.journal_path.string() + ".partial";
  std::filesystem::remove(partial_path);
  ReceiptJournal new_journal(partial_path, ReceiptJournal::Access::read_write, client.get_context());
  try {
    summary.resumed_count =
        send_instructions(spool, journal, new_journal, client, options.confirmed_references,
                          withheld_payments, results, own_entries);
  } catch (const Error& error) {
    new_journal.sync_journal();
    std::filesystem::remove(partial_path);
    if (get_recovery_salt(client) != recovery_salt) return false;
    throw_error(error.get_code(), "{}\nRun the same command again to resume; no transfer is paid twice.",
                error.what());
  }
  new_journal.sync_journal();
  if (get_recovery_salt(client) != recovery_salt) return false;
  results.finish_report();
  return true;
}

}  // namespace

PaymentFormat check_payment_file(const SubmissionOptions& options, const Configuration& configuration,
                                 const InstructionHandler& handler, bool computes_keys) {
  const std::string path = options.input_path.string();
  std::ifstream input = open_input_file(path);
  PaymentFileSummary summary;
  try {
    ProgressLine progress;
    size_t checked_count = 0;
    KeyPipeline key_pipeline(handler);
    summary =
        read_payment_file(input, configuration, options.file, [&](const PaymentInstruction& instruction) {
          computes_keys ? key_pipeline.add_instruction(instruction) : handler(instruction);
          if (++checked_count % transfers_per_progress_update == 0) {
            progress.update_text(fmt::format("{} transfers checked", checked_count));
          }
        });
    key_pipeline.flush_instructions();
  } catch (const Error& error) {
    throw_error(error.get_code(), "{} is refused, and nothing was sent:\n{}", path, error.what());
  }
  for (const std::string& warning : summary.warnings) fmt::print(stderr, "warning: {}: {}\n", path, warning);
  return summary.format;
}

SubmissionSummary submit_payment_file(const SubmissionOptions& options, ResultDirectory& directory,
                                      Client& client) {
  OwnEntries own_entries;
  for (size_t revoked_count = 0;;) {
    SubmissionSummary summary;
    const bool is_complete = try_submit_file(options, directory, client, own_entries, summary);
    revoked_count = summary.revoked_count += revoked_count;
    if (is_complete) return summary;
  }
}

}  // namespace lemark
