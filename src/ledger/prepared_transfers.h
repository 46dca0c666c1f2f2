#pragma once

#include "ledger/batch_summary.h"
#include "ledger/configuration_state.h"
#include "operations/operation_table.h"

namespace lemark {

// The values of a Ledger on which prepare_transfers depends.
struct PreparationBasis {
  SharedConfigurationState configuration_state;
  uint64_t hash_seed = 0;

  bool operator==(const PreparationBasis&) const = default;
};

struct PreparedBatch {
  bool is_authorized = false;
  // As in SignedBatch.
  bool has_conditions = false;
  std::optional<Timestamp> check_time;
  std::optional<StreamPosition> stream;
  const Digest* signature_commitment = nullptr;
};

struct PreparedTransfer {
  OperationFields fields;
  Timestamp created_at = 0;
  uint64_t content_tag = 0;
  const BatchItem* item = nullptr;
  const PreparedBatch* batch = nullptr;
  bool is_checked = false;
  bool has_options = false;
  LogIndex duplicate_of = 0;  // 0 if its condition has none.
  Timestamp deadline = UINT64_MAX;
};

// What execution reads of a frame's transfers, in three arrays. In the batches, which another core has
// parsed, the same values cost several cache misses per transfer.
struct PreparedTransfers {
  PreparationBasis basis;
  std::vector<PreparedBatch> batches;
  std::vector<PreparedTransfer> transfers;
  std::vector<char> texts;  // The strings of `transfers` point into it.
  FrameSummary summary;
};
using SharedPreparedTransfers = std::shared_ptr<const PreparedTransfers>;

// Thread-safe. The result is valid while `batches` are alive.
SharedPreparedTransfers prepare_transfers(PreparationBasis basis, std::span<const SharedBatch> batches);

}  // namespace lemark
