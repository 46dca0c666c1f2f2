#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "receipt/payment_identity.h"

namespace lemark {

// Chooses the signed StreamPosition of each attempt, so that no replica can execute a batch before an earlier
// one that is still registered. Batch IDs rise in submission order. Not thread-safe.
//
// No sequence is assigned twice, and an attempt follows the latest attempt of the previous batch. So every
// attempt that was ever signed is safe to execute, however late.
class StreamOrder {
 public:
  explicit StreamOrder(uint64_t stream_id) : stream_id_(stream_id) {}

  bool contains_batch(uint64_t batch_id) const { return sequences_.contains(batch_id); }
  // Whether a new batch would get a position at once.
  bool accepts_new_batch() const { return waiting_ids_.empty() && can_follow_predecessor(sequences_.end()); }
  // Whether the latest attempt of `batch_id` follows one that has failed.
  bool follows_failed_attempt(uint64_t batch_id) const;
  // Registers a new batch, or one whose attempt has failed, as waiting for a position.
  void add_waiting_batch(uint64_t batch_id);
  // The only batch that can get a position now, if any.
  std::optional<uint64_t> find_next_batch() const;
  // Requires that find_next_batch returns `batch_id`.
  StreamPosition assign_position(uint64_t batch_id);
  // The latest attempt of `batch_id` has probably not executed, and is not sent again. So the attempts that
  // follow it have failed too.
  void record_lost_batch(uint64_t batch_id);
  // Later batches may pass `batch_id` from now on.
  void remove_batch(uint64_t batch_id);
  // An attempt of `batch_id` has created an entry, which proves that the earlier batches have executed.
  // Returns those of them that were waiting for a position.
  std::vector<uint64_t> remove_executed_batches(uint64_t batch_id);

 private:
  using SequenceMap = std::map<uint64_t, uint64_t>;

  bool can_follow_predecessor(SequenceMap::const_iterator position) const {
    return position == sequences_.begin() || std::prev(position)->second == last_sequence_;
  }

  const uint64_t stream_id_;
  uint64_t last_sequence_ = 0;
  // The attempts after the first of these sequences, through the second, follow a lost one.
  std::pair<uint64_t, uint64_t> lost_range_;
  SequenceMap sequences_;  // Of each batch's latest attempt, by batch ID.
  std::set<uint64_t> waiting_ids_;
};

}  // namespace lemark
