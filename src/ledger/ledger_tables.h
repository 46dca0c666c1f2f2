#pragma once

#include "ledger/open_payment_table.h"
#include "ledger/resident_table.h"
#include "ledger/stream_order.h"

namespace lemark {

// A member that has completed `import-payments`.
struct ImportCompletion {
  static constexpr TableNumber table_number = 3;

  uint64_t key = 0;  // Of the member.
};

// A member that has completed `reconcile`.
struct Reconciliation {
  static constexpr TableNumber table_number = 7;

  uint64_t key = 0;             // Of the member.
  uint64_t max_created_at = 0;  // No entry of a lost range has a later one.
};

// The last netting pass. Its table has at most one record.
struct NettingCursor {
  static constexpr TableNumber table_number = 6;

  uint64_t key = 0;
  uint64_t second = 0;  // Of its ledger time.
  RecordText<8> currency;
};

// To add a table to the state, list its record type here.
using ResidentTables =
    ResidentTableList<StreamSlot, ImportCompletion, Reconciliation, OpenPayment, MemberQueue, NettingCursor>;

// The keyed state of execution. `references` and `keys` have a segment for each interval between snapshot
// points that the stored references lack.
struct LedgerTables {
  using Savepoints = std::array<Savepoint, 4 + ResidentTables::table_count>;

  explicit LedgerTables(uint64_t hash_seed);

  MatchingHorizon get_matching_horizon() { return {recent_uses, limits}; }
  // Returns nullptr unless an entry through `max_index` has stored `key` in a segment.
  const KeyRecord* find_key(KeySet set, const PermanentKey& key, LogIndex max_index = UINT64_MAX) const;
  void store_key(KeySet set, const PermanentKey& key, LogIndex index);
  void prefetch_key(KeySet set, const PermanentKey& key, PrefetchList& list) const;

  Savepoints get_savepoints() const;
  void roll_back_to(const Savepoints& savepoints);
  void commit_through(const Savepoints& savepoints, LogIndex commit_index);
  void scrub_memory(uint64_t step_number) const;

  TableSnapshot capture_snapshot(LogIndex last_index);
  // Call it once the stored references have the changes of the oldest TableSnapshot.
  void remove_stored_segments();
  // Takes each TablePiece of a snapshot but the sealed segments, in order. Throws Error(invalid_argument) if
  // its table is unknown.
  void restore_piece(ByteView piece);

  ExecutionLimits limits;
  StateTable<ReferenceRecord> references;
  PerKeySet<StateTable<KeyRecord>> keys;
  StateTable<RecentUse> recent_uses;
  ResidentTables resident;
};

}  // namespace lemark
