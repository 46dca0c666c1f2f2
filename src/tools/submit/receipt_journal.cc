#include "tools/submit/receipt_journal.h"

#include "common/error.h"
#include "presentation/receipt_files.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

// If a recovery discarded `certificate`, returns the first index under it that the ledger may not have kept.
std::optional<LogIndex> find_first_revoked_index(const CommitCertificate& certificate,
                                                 ClientContext& context) {
  const auto history = context.get_configurations();
  if (const auto recovery = find_discarding_recovery(*history, certificate.checkpoint))
    return certificate.checkpoint.id.term > recovery->resume_id.term ? recovery->certified_index + 1
                                                                     : recovery->resume_id.index;
  if (describe_failure([&] { context.verify_certificate(certificate); }).empty()) return std::nullopt;
  // The certificate was valid when it was saved, so its configuration was discarded too.
  std::optional<LogIndex> index;
  for (const Recovery& recovery : list_recoveries(*history)) {
    if (recovery.certified_index < certificate.checkpoint.id.index) index = recovery.certified_index + 1;
  }
  return index.value_or(0);
}

std::vector<Receipt> decode_run_in_reverse(ByteView record, ClientContext& context) {
  auto [unverified_range, first_offset, count] = decode_journal_record(record);
  const auto range = context.verify_receipts(std::move(unverified_range));
  std::vector<Receipt> receipts;
  receipts.reserve(count);
  while (count > 0) receipts.emplace_back(range, first_offset + --count);
  return receipts;
}

}  // namespace

ReceiptJournal::ReceiptJournal(const std::filesystem::path& path, Access access, ClientContext& context)
    : path_(path),
      file_(path, access == Access::read_write ? "a+e" : "re"),
      access_(access),
      context_(context) {
  if (access == Access::read_write && !file_.try_lock()) {
    throw_error(ErrorCode::unavailable, "another process is submitting this file: {} is locked",
                path.string());
  }
  file_.seek_to(0);
}

void ReceiptJournal::visit_revoked_entries(const std::function<void(const Leaf&)>& visit_leaf) {
  if (list_recoveries(*context_.get_configurations()).empty()) return;
  while (const auto record = file_.read_record()) {
    const auto result = capture_error([&] { return decode_journal_record(*record); });
    const auto* run = std::get_if<JournalRecord>(&result);
    if (run == nullptr) break;
    const auto first_index = find_first_revoked_index(*run->range.certificate, context_);
    for (uint32_t offset = run->first_offset; first_index && offset < run->first_offset + run->count;
         ++offset) {
      if (run->range.first_index + offset >= *first_index)
        visit_leaf(parse_leaf(run->range.leaves.get_leaf(offset)));
    }
  }
  file_.seek_to(0);
}

bool ReceiptJournal::has_foreign_certificate() {
  const auto record = file_.read_record();
  file_.seek_to(0);
  if (!record) return false;
  const auto result = capture_error([&] { return decode_journal_record(*record); });
  const auto* run = std::get_if<JournalRecord>(&result);
  if (run == nullptr) return false;
  const CommitCertificate& certificate = *run->range.certificate;
  const uint64_t number = certificate.checkpoint.configuration_number;
  const auto history = context_.get_configurations();
  const std::vector<Recovery> recoveries = list_recoveries(*history);
  if (!recoveries.empty() && number >= recoveries.front().configuration_number) return false;
  const Configuration* configuration = history->find_configuration(number);
  return configuration == nullptr ||
         !describe_failure([&] { verify_commit_certificate(*configuration, certificate); }).empty();
}

const Receipt* ReceiptJournal::peek_receipt() {
  if (unread_receipts_.empty() && !is_exhausted_) read_run();
  return unread_receipts_.empty() ? nullptr : &unread_receipts_.back();
}

void ReceiptJournal::pop_receipt() { unread_receipts_.pop_back(); }

void ReceiptJournal::read_run() {
  const uint64_t offset = file_.get_offset();
  if (const auto record = file_.read_record()) {
    try {
      unread_receipts_ = decode_run_in_reverse(*record, context_);
      return;
    } catch (const Error&) {
      if (access_ == Access::read_only) throw;
    }
  }
  is_exhausted_ = true;
  if (access_ == Access::read_write) file_.truncate_at(offset);
}

void ReceiptJournal::append_receipt(const Receipt& receipt) {
  const bool extends_run = run_start_ && &run_start_->get_range() == &receipt.get_range() &&
                           run_start_->get_index() + run_size_ == receipt.get_index();
  if (!extends_run) {
    write_run();
    run_start_ = receipt;
  }
  ++run_size_;
}

void ReceiptJournal::write_run() {
  if (!run_start_) return;
  const ReceiptRange& range = run_start_->get_range().receipts;
  file_.write_record(encode_journal_record(
      range, static_cast<uint32_t>(run_start_->get_index() - range.first_index), run_size_));
  file_.flush_buffer();
  run_start_.reset();
  run_size_ = 0;
}

void ReceiptJournal::sync_journal() {
  write_run();
  file_.sync_data();
}

void ReceiptJournal::replace_journal(const ReceiptJournal& other) {
  sync_journal();
  std::filesystem::rename(path_, other.path_);
  path_ = other.path_;
}

}  // namespace lemark
