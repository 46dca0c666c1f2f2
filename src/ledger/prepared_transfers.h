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
  const MemberRecord* member = nullptr;  // That of find_batch_member.
  bool is_delegated = false;             // Its key is not the configuration key of `member`.
  // As in SignedBatch.
  bool has_conditions = false;
  std::optional<Timestamp> check_time;
  std::optional<StreamPosition> stream;
  const SignedBatch* signed_batch = nullptr;
  // Of its only request, if that has a valid receipt of a settled transfer.
  std::unique_ptr<const OriginalPayment> original;
};

struct PreparedTransfer {
  OperationFields fields;
  Timestamp created_at = 0;
  uint64_t content_tag = 0;
  const BatchItem* item = nullptr;
  const PreparedBatch* batch = nullptr;
  bool is_checked = false;
  bool has_options = false;
  bool needs_key_guard = false;  // Its batch is delegated, or it has an approval.
  LogIndex duplicate_of = 0;     // 0 if its condition has none.
  Timestamp deadline = UINT64_MAX;
};

// What execution reads of a frame's transfers, in three arrays. In the batches, which another core has
// parsed, the same values cost several cache misses per transfer.
struct PreparedTransfers {
  PreparationBasis basis;
  std::vector<PreparedBatch> batches;
  std::vector<PreparedTransfer> transfers;
  std::vector<char> texts;                    // The strings of `transfers` point into it.
  std::vector<const BatchItem*> key_changes;  // The requests with the role administer.
  FrameSummary summary;
};
using SharedPreparedTransfers = std::shared_ptr<const PreparedTransfers>;

// Thread-safe. The result is valid while `batches` are alive.
SharedPreparedTransfers prepare_transfers(PreparationBasis basis, std::span<const SharedBatch> batches);

}  // namespace lemark
