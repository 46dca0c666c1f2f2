#pragma once

// What the observers of a frame read of every batch. A pool thread collects it, because in the batches the
// same values would cost the replica thread several cache misses each.

#include "receipt/batch.h"

namespace lemark {

// Batches with the same key have the same transfers, conditions and public key. A single transfer also keeps
// its key if it is signed again with another salt or position.
Digest compute_batch_key(const SignedBatch& batch);

struct BatchSummary {
  Digest key{};
  uint32_t transfer_count = 0;
  uint32_t byte_count = 0;
};

struct MemberTime {
  std::string member;
  Timestamp time = 0;  // The latest created_at of the member's transfers in one frame.
};

struct FrameSummary {
  std::vector<BatchSummary> batches;
  std::vector<MemberTime> member_times;
};

FrameSummary summarize_batches(std::span<const SharedBatch> batches);

}  // namespace lemark
