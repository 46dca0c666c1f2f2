#pragma once

// The state behind Ledger. Only this directory includes it.

#include <deque>
#include <map>

#include "ledger/account_table.h"
#include "ledger/configuration_state.h"
#include "ledger/ledger.h"
#include "ledger/ledger_tables.h"
#include "ledger/recent_movements.h"
#include "ledger/recent_variants.h"

namespace lemark {

uint64_t compute_configuration_checksum(const ConfigurationState& state);

// The scalar state at the end of a frame.
struct FrameBoundary {
  EntryId last_id;
  LedgerTime time;
  SharedConfigurationState configuration_state;
  size_t account_count = 0;
  LedgerTables::Savepoints savepoints{};
  bool has_version_4 = false;      // Then no later frame has an earlier version.
  bool has_control_entry = false;  // Since the last checkpoint.
  uint8_t marker_version = 0;      // Of the last snapshot marker since the last snapshot point, or 0.
  KeyImportProgress key_import;
  LogIndex version_5_index = 0;  // As in LedgerSummary. No later frame has an earlier version.
  uint64_t configuration_checksum = 0;
  uint64_t checksum = 0;
  StateSample sample;

  uint64_t sum_fields() const {
    uint64_t sum = sum_words(last_id.term, last_id.index, time.sum_fields(), account_count, has_version_4,
                             has_control_entry, marker_version, key_import.imported_index,
                             key_import.target_index, key_import.lost_key_time, version_5_index);
    for (const auto& [segment_count, record_count, replaced_count] : savepoints)
      sum += sum_words(segment_count, record_count, replaced_count);
    return sum;
  }
  void update_checksum() { checksum = sum_fields(); }
  // Both throw MemoryCorruption.
  void verify_checksum() const { require_intact(checksum == sum_fields(), "the ledger's time or position"); }
  void verify_configuration() const;
};

// What rollback and commit need to know about an uncommitted frame.
struct FrameChanges {
  FrameBoundary end;
  bool is_snapshot_point = false;
  uint8_t manifest_version = 0;  // Of that snapshot.
  std::vector<Movement> movements;
  std::vector<MemberQueue> replaced_queues;  // The records that the frame's pauses have replaced.
  TableSnapshot tables;                      // Of that snapshot.
  uint64_t movement_checksum = 0;

  void update_checksums();
  void verify_checksums() const;
};

struct LedgerState {
  LedgerState(uint64_t hash_seed, SharedStoredReferences stored)
      : accounts(hash_seed), tables(hash_seed), stored_references(std::move(stored)) {}

  const FrameBoundary& get_latest() const { return uncommitted.empty() ? committed : uncommitted.back().end; }
  // Searches the segments, newest first, and then `lookup`, whose source is stored_references. It skips the
  // segments' records of entries after `max_index`.
  [[gnu::flatten]] const ReferenceRecord* find_record(const BatchLookup& lookup, const RecordKey& key,
                                                      LogIndex max_index = UINT64_MAX) const {
    const ReferenceRecord* record =
        tables.references.find_record(tables.references.hash_key(key), key, max_index);
    return record != nullptr ? record : lookup.find_record(key);
  }

  AccountTable accounts;
  LedgerTables tables;
  SharedStoredReferences stored_references;
  RecentVariants variants;  // Of frames below version 4.
  // The created_at that identity records had before a duplicate extended it, by their index. It is complete
  // after the stored index. Only is_lookup_stale reads it.
  std::map<LogIndex, Timestamp> initial_retention_times;
  // The committed snapshot points, or genesis, after which the segments of tables.references start.
  std::deque<LogIndex> table_start_indexes = {0};
  // While stored_references are the runs of a later snapshot point: its index, and the runs that they
  // replace.
  LogIndex substituted_index = 0;
  SharedStoredReferences original_references;
  // As in SchedulerStatus. They affect no result.
  bool has_scheduler_backlog = false;
  uint64_t scheduler_run_count = 0;
  Timestamp scheduler_clock_time = 0;
  MerkleTree tree;
  FrameBoundary committed;
  std::deque<FrameChanges> uncommitted;

  // These cover committed entries only.
  LedgerDelta open_delta;  // The accounts and movements since the last snapshot point.
  std::vector<LedgerDelta> closed_deltas;
  RecentMovements recent_movements;
};

}  // namespace lemark
