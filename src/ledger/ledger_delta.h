#pragma once

// What the ledger hands to the snapshot builder. The builder keeps its own copy of the balances and
// applies deltas to it, so that taking a snapshot costs the replica thread no copy of the state.

#include "ledger/configuration_state.h"
#include "ledger/key_import.h"
#include "ledger/ledger_time.h"
#include "ledger/table_snapshot.h"
#include "receipt/merkle.h"

namespace lemark {

// The version of every manifest with ConfigurationState::frozen_keys.
constexpr uint8_t frozen_keys_manifest_version = 3;
// The first version with permanent keys.
constexpr uint8_t permanent_keys_manifest_version = 4;

// The state at a snapshot point, apart from accounts and references.
struct LedgerSummary {
  EntryId last_id;
  MerkleFrontier frontier;
  LedgerTime time;
  ConfigurationState configuration_state;
  uint8_t manifest_version = 1;  // The marker selects it, and the manifest encodes it.
  KeyImportProgress key_import;
  LogIndex version_5_index = 0;  // The first entry of format version 5, or 0.

  static auto tie_fields(auto& self) {
    return std::tie(self.last_id, self.frontier, self.time.ledger_time, self.time.retention_horizon,
                    self.configuration_state);
  }
  static auto tie_version_4_fields(auto& self) { return std::tie(self.time.confirmed_time, self.key_import); }
  static auto tie_version_5_fields(auto& self) { return std::tie(self.version_5_index, self.time.finality); }
};

struct AccountName {
  std::string_view name;
  std::string_view currency;

  static auto tie_fields(auto& self) { return std::tie(self.name, self.currency); }
};

// The committed changes from the previous snapshot point, or from an empty ledger, to summary.last_id.
struct LedgerDelta {
  LedgerSummary summary;
  Bytes opened_accounts;                        // Encoded AccountNames, in the order of their IDs.
  std::deque<std::vector<Movement>> movements;  // By frame.
  TableSnapshot tables;
  uint64_t checksum = 0;  // sum_bytes of opened_accounts, plus compute_movement_checksum of each frame.

  // Throws MemoryCorruption.
  void verify_checksums() const;
};

uint64_t sum_bytes(ByteView bytes);
uint64_t compute_movement_checksum(std::span<const Movement> movements);

}  // namespace lemark
