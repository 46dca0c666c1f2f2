#pragma once

#include <vector>

#include "ledger/reference_table.h"
#include "ledger/stored_references.h"

namespace lemark {

// The duplicate window: stored references through some snapshot point, and one table in memory for
// each later interval between snapshot points. Only the newest table changes.
class ReferenceWindow {
 public:
  ReferenceWindow(uint64_t hash_seed, SharedStoredReferences stored);

  uint64_t hash_key(const RecordKey& key) const { return tables_.back()->hash_key(key); }
  void prefetch_slot(uint64_t hash) const {
    for (const auto& table : tables_) table->prefetch_slot(hash);
  }
  // Searches the tables, newest first, and then `lookup`, whose source is get_stored_references().
  // It skips the tables' records of entries after `max_index`.
  const ReferenceRecord* find_record(const BatchLookup& lookup, uint64_t hash, const RecordKey& key,
                                     LogIndex max_index = UINT64_MAX) const;

  ReferenceTable& get_newest_table() { return *tables_.back(); }
  void add_table();
  // Undoes add_table.
  void remove_newest_table();
  // Returns the oldest table that this method has not yet returned. It never changes again.
  std::shared_ptr<const ReferenceTable> share_next_table();
  // Removes the oldest table, which must be shared, and whose records `stored` includes.
  void replace_stored_references(SharedStoredReferences stored);
  // Keeps every table. `stored` may also have the records of some of them.
  void substitute_stored_references(SharedStoredReferences stored) { stored_ = std::move(stored); }
  const SharedStoredReferences& get_stored_references() const { return stored_; }
  void scrub_memory(uint64_t step_number) const {
    for (const auto& table : tables_) table->scrub_memory(step_number);
  }

 private:
  uint64_t hash_seed_;
  SharedStoredReferences stored_;
  std::vector<std::shared_ptr<ReferenceTable>> tables_;  // Oldest first.
  size_t shared_table_count_ = 0;
};

}  // namespace lemark
