#include "ledger/reference_window.h"

#include "common/error.h"

namespace lemark {

ReferenceWindow::ReferenceWindow(uint64_t hash_seed, SharedStoredReferences stored)
    : hash_seed_(hash_seed), stored_(std::move(stored)) {
  add_table();
}

const ReferenceRecord* ReferenceWindow::find_record(const BatchLookup& lookup, uint64_t hash,
                                                    const RecordKey& key, LogIndex max_index) const {
  for (size_t count = tables_.size(); count > 0; --count) {
    const ReferenceRecord* record = tables_[count - 1]->find_record(hash, key);
    if (record != nullptr && record->index <= max_index) return record;
  }
  return lookup.find_record(key);
}

void ReferenceWindow::add_table() { tables_.push_back(std::make_shared<ReferenceTable>(hash_seed_)); }

void ReferenceWindow::remove_newest_table() {
  tables_.pop_back();
  LEMARK_CHECK(shared_table_count_ < tables_.size(), "rollback reached a shared reference table");
}

std::shared_ptr<const ReferenceTable> ReferenceWindow::share_next_table() {
  LEMARK_CHECK(shared_table_count_ + 1 < tables_.size(), "the newest reference table cannot be shared");
  return tables_[shared_table_count_++];
}

void ReferenceWindow::replace_stored_references(SharedStoredReferences stored) {
  LEMARK_CHECK(shared_table_count_ > 0, "no reference table was handed to the snapshot builder");
  stored_ = std::move(stored);
  tables_.erase(tables_.begin());
  --shared_table_count_;
}

}  // namespace lemark
