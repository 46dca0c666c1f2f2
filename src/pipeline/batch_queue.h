#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "receipt/batch.h"

namespace lemark {

struct QueuedBatch {
  SharedBatch batch;
  ReplicaId sender = 0;                  // The replica that it came from.
  std::optional<LogIndex> lookup_index;  // If set, the batch is dropped once Ledger::is_lookup_stale.
};

// What a batch counts in windows and queues: its size, and an allowance for its signature check and its
// memory.
inline size_t get_charged_bytes(const SignedBatch& batch) { return batch.encoded.size() + 512; }

// Batches that wait for their turn. Each pair of a sender and a member gets an equal share of bytes, so a
// bulk file does not delay the others, and its batches stay in order.
class BatchQueue {
 public:
  bool empty() const { return queues_by_start_tag_.empty(); }
  size_t get_batch_count() const { return batch_count_; }
  // Both count get_charged_bytes.
  size_t get_byte_count() const { return byte_count_; }
  size_t get_byte_count(ReplicaId sender) const { return sender_byte_counts_.at(sender); }

  void push_batch(QueuedBatch queued);
  // Both require !empty().
  const QueuedBatch& get_next() const { return queues_by_start_tag_.begin()->second->batches.front(); }
  QueuedBatch pop_batch();

 private:
  struct MemberQueue {
    std::deque<QueuedBatch> batches;
    uint64_t finish_tag = 0;
  };

  // Start-time fair queueing: a start tag is an offset in a virtual byte stream.
  std::map<std::pair<ReplicaId, std::string>, MemberQueue> members_;
  std::multimap<uint64_t, MemberQueue*> queues_by_start_tag_;
  uint64_t virtual_time_ = 0;
  size_t batch_count_ = 0;
  size_t byte_count_ = 0;
  std::array<size_t, max_replica_count> sender_byte_counts_{};
};

}  // namespace lemark
