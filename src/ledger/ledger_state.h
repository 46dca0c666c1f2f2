#pragma once

// The state behind Ledger. Only this directory includes it.

#include <deque>

#include "ledger/account_table.h"
#include "ledger/configuration_state.h"
#include "ledger/ledger.h"
#include "ledger/reference_table.h"

namespace lemark {

// The scalar state at the end of a frame.
struct FrameBoundary {
  LogIndex last_index = 0;
  Timestamp ledger_time = 0;
  // The earliest created_at that can execute. It never falls, even if the duplicate window grows.
  Timestamp retention_horizon = 0;
  SharedConfigurationState configuration_state;
  size_t account_count = 0;
  size_t record_count = 0;
};

// What rollback and commit need to know about an uncommitted frame.
struct FrameChanges {
  FrameBoundary end;
  std::vector<Movement> movements;
  std::vector<ReferenceRecord> replaced_records;
};

struct LedgerState {
  explicit LedgerState(uint64_t hash_seed) : accounts(hash_seed), references(hash_seed) {}

  const FrameBoundary& get_latest() const { return uncommitted.empty() ? committed : uncommitted.back().end; }

  AccountTable accounts;
  ReferenceTable references;
  MerkleTree tree;
  FrameBoundary committed;
  std::deque<FrameChanges> uncommitted;
};

}  // namespace lemark
