#pragma once

#include <functional>

#include "ledger/reference_table.h"
#include "ledger/stored_keys.h"
#include "ledger/stream_order.h"

namespace lemark {

struct KeyRecord {
  RecordKey key;       // A PermanentKey.
  LogIndex index = 0;  // Of the first entry that stored it in this segment.
};

// The tables at a snapshot point. Immutable once that point has committed.
struct TableSnapshot {
  // These have the changes since the previous snapshot point.
  SharedSegment<ReferenceRecord> references;
  PerKeySet<SharedSegment<KeyRecord>> keys;
  // These are complete.
  std::vector<SharedSegment<RecentUse>> recent_uses;
  SharedSegment<StreamSlot> streams;

  // Throws MemoryCorruption.
  KeyLists list_keys() const;
};

// A snapshot's piece for a segment: a byte that names the table, and the records. Throws MemoryCorruption.
Bytes encode_segment(const RecordTable<RecentUse>& segment);
Bytes encode_segment(const RecordTable<StreamSlot>& segment);

// The keyed state of execution. `references` and `keys` have a segment for each interval between snapshot
// points that the stored references lack.
struct LedgerTables {
  using Savepoints = std::array<Savepoint, 5>;

  explicit LedgerTables(uint64_t hash_seed);

  MatchingHorizon get_matching_horizon() { return {recent_uses, limits}; }
  // Returns nullptr unless an entry through `max_index` has stored `key` in a segment.
  const KeyRecord* find_key(KeySet set, const PermanentKey& key, LogIndex max_index = UINT64_MAX) const;
  void store_key(KeySet set, const PermanentKey& key, LogIndex index);
  void prefetch_key(KeySet set, const PermanentKey& key) const;

  Savepoints get_savepoints() const;
  void roll_back_to(const Savepoints& savepoints);
  void commit_through(const Savepoints& savepoints, LogIndex commit_index);
  void scrub_memory(uint64_t step_number) const;

  TableSnapshot capture_snapshot(LogIndex last_index);
  // Call it once the stored references have the changes of the oldest TableSnapshot.
  void remove_stored_segments();
  // Takes the encode_segment of each complete segment of a TableSnapshot, in order.
  void restore_segment(ByteView encoded);

  ExecutionLimits limits;
  StateTable<ReferenceRecord> references;
  PerKeySet<StateTable<KeyRecord>> keys;
  StateTable<RecentUse> recent_uses;
  StateTable<StreamSlot> streams;
};

}  // namespace lemark
