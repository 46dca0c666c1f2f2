#pragma once

// What the ledger's tables hand to the snapshot builder. It names no record type of a ResidentTable, so
// neither the builder nor the users of Ledger depend on the list of those tables.

#include <functional>

#include "ledger/matching_horizon.h"
#include "ledger/reference_table.h"
#include "ledger/stored_keys.h"

namespace lemark {

constexpr TableNumber recent_uses_table_number = 1;

struct KeyRecord {
  RecordKey key;       // A PermanentKey.
  LogIndex index = 0;  // Of the first entry that stored it in this segment.
};

// The keys of one ResidentTable that were stored or erased between two snapshot points.
struct TableDelta {
  // Follows each record in the result of encode_changes, and is 0 unless its key was erased.
  using ErasedFlag = uint64_t;

  TableNumber table_number = 0;
  size_t key_bytes = 0;  // A record starts with its key, which is a RecordKey or only its `high`.
  size_t record_bytes = 0;
  // Returns one record for each of those keys. Thread-safe. Throws MemoryCorruption.
  std::function<Bytes()> encode_changes;
};

// The tables at a snapshot point. Immutable once that point has committed.
struct TableSnapshot {
  // These have the changes since the previous snapshot point.
  SharedSegment<ReferenceRecord> references;
  PerKeySet<SharedSegment<KeyRecord>> keys;
  std::vector<TableDelta> resident_tables;
  // These are complete.
  std::vector<SharedSegment<RecentUse>> recent_uses;

  // Throws MemoryCorruption.
  KeyLists list_keys() const;
};

}  // namespace lemark
