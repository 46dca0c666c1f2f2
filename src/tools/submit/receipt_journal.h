#pragma once

#include <functional>

#include "client/context.h"
#include "io/buffered_file.h"

namespace lemark {

// The receipts of one payment file, in file order, at about 200 bytes each.
// Each JournalRecord is verified again when it is read.
class ReceiptJournal {
 public:
  enum class Access : uint8_t { read_only, read_write };

  // With read_write, creates the file if needed, and throws if another process is writing it.
  // `context` must outlive the journal.
  ReceiptJournal(const std::filesystem::path& path, Access access, ClientContext& context);

  // Calls `visit_leaf` for each saved entry that a disaster recovery has discarded. Call it before
  // peek_receipt, which removes those.
  void visit_revoked_entries(const std::function<void(const Leaf&)>& visit_leaf);

  // True if the first saved certificate fails under a configuration that precedes every recovery. The journal
  // is then another ledger's. Call it before peek_receipt.
  bool has_foreign_certificate();

  // Returns the next saved receipt, or nullptr after the last one. With read_write, a damaged record
  // and all later ones are discarded, since a resubmission returns the same receipts.
  const Receipt* peek_receipt();
  void pop_receipt();

  // Requires that the file was empty, or that peek_receipt has returned nullptr.
  void append_receipt(const Receipt& receipt);
  void sync_journal();
  // Renames this journal's file to the path of `other`.
  void replace_journal(const ReceiptJournal& other);

 private:
  void read_run();
  void write_run();

  std::filesystem::path path_;
  BufferedFile file_;
  Access access_;
  ClientContext& context_;
  bool is_exhausted_ = false;
  std::vector<Receipt> unread_receipts_;  // The next one is last.
  std::optional<Receipt> run_start_;      // The first of `run_size_` receipts that are not yet written.
  uint32_t run_size_ = 0;
};

}  // namespace lemark
