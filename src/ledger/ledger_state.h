#pragma once

// The state behind Ledger. Only this directory includes it.

#include <deque>
#include <map>

#include "ledger/account_table.h"
#include "ledger/configuration_state.h"
#include "ledger/ledger.h"
#include "ledger/recent_variants.h"
#include "ledger/reference_window.h"

namespace lemark {

uint64_t compute_configuration_checksum(const ConfigurationState& state);

// The scalar state at the end of a frame.
struct FrameBoundary {
  EntryId last_id;
  LedgerTime time;
  SharedConfigurationState configuration_state;
  size_t account_count = 0;
  size_t record_count = 0;     // In the newest reference table.
  uint8_t marker_version = 0;  // Of the last snapshot marker since the last snapshot point, or 0.
  KeyImportProgress key_import;
  uint64_t configuration_checksum = 0;
  uint64_t checksum = 0;
  StateSample sample;

  uint64_t sum_fields() const {
    return sum_words(last_id.term, last_id.index, time.ledger_time, time.retention_horizon,
                     time.confirmed_time, account_count, record_count, marker_version,
                     key_import.imported_index, key_import.target_index);
  }
  void update_checksum() { checksum = sum_fields(); }
  // Both throw MemoryCorruption.
  void verify_checksum() const { require_intact(checksum == sum_fields(), "the ledger's time or position"); }
  void verify_configuration() const;
};

// What rollback and commit need to know about an uncommitted frame.
struct FrameChanges {
  FrameBoundary end;
  bool is_snapshot_point = false;  // Then a new reference table starts after this frame.
  uint8_t manifest_version = 0;    // Of that snapshot.
  std::vector<Movement> movements;
  std::vector<ReferenceRecord> replaced_records;
  uint64_t movement_checksum = 0;
  uint64_t record_checksum = 0;

  void update_checksums();
  void verify_checksums() const;
};

struct LedgerState {
  LedgerState(uint64_t hash_seed, SharedStoredReferences stored)
      : accounts(hash_seed), references(hash_seed, std::move(stored)) {}

  const FrameBoundary& get_latest() const { return uncommitted.empty() ? committed : uncommitted.back().end; }

  AccountTable accounts;
  ReferenceWindow references;
  RecentVariants variants;
  // The created_at that identity records had before a duplicate extended it, by their index. It is complete
  // after the stored index. Only is_lookup_stale reads it.
  std::map<LogIndex, Timestamp> initial_retention_times;
  // The committed snapshot points, or genesis, after which the tables of `references` start.
  std::deque<LogIndex> table_start_indexes = {0};
  // While `references` uses the runs of a later snapshot point: its index, and the runs that they replace.
  LogIndex substituted_index = 0;
  SharedStoredReferences original_references;
  MerkleTree tree;
  FrameBoundary committed;
  std::deque<FrameChanges> uncommitted;

  // These cover committed entries only.
  LedgerDelta open_delta;  // The accounts and movements since the last snapshot point.
  std::vector<LedgerDelta> closed_deltas;
};

}  // namespace lemark
