#pragma once

#include "ledger/ledger.h"
#include "pipeline/batch_key.h"

namespace lemark {

// Finds the batches that several origins have sent at about the same time, so that the leader stores one.
// Each origin finds that one in its log. A copy that it misses is skipped by execution.
class CopyDetector {
 public:
  explicit CopyDetector(const Ledger& ledger) : ledger_(ledger) {}

  // `pending_frame_count` earlier frames are not yet executed.
  void start_frame(size_t pending_frame_count, LogIndex commit_index);
  // Overlaps the cache misses of try_add_batch for `batches`, which another core has parsed.
  void prefetch_slots(std::span<const SharedBatch> batches) const;
  // Returns false if `batch` is a copy of an uncommitted one. A batch that `may_be_dropped` counts only once
  // it has executed.
  bool try_add_batch(const SignedBatch& batch, bool may_be_dropped);

 private:
  struct Slot {
    Digest key{};
    uint64_t frame_number = 0;
  };
  static constexpr size_t slot_count = 4096;

  static size_t get_slot_index(const Digest& key) { return BatchKeyHash()(key) % slot_count; }

  const Ledger& ledger_;
  std::vector<Slot> slots_ = std::vector<Slot>(slot_count);  // Direct-mapped.
  uint64_t frame_number_ = 0;
  uint64_t first_pending_number_ = 0;
  LogIndex commit_index_ = 0;
};

}  // namespace lemark
