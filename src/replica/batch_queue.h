#pragma once

#include <deque>
#include <map>

#include "api/requests.h"

namespace lemark {

struct Submission {
  SharedBatch batch;
  SubmitCallback callback;
  ReplicaId forwarder = no_replica;      // The peer that sent the batch, unless a client did.
  std::optional<LogIndex> lookup_index;  // If set, the batch is refused once Ledger::is_lookup_stale.
};

// The batches that wait for a frame. Members get equal shares of bytes, so a bulk file from one member
// does not delay the others. One member's batches stay in order. A forwarder counts as one more member.
class BatchQueue {
 public:
  bool empty() const { return queues_by_start_tag_.empty(); }
  size_t get_byte_count() const { return byte_count_; }
  size_t get_batch_count() const { return batch_count_; }
  // Returns Error(overloaded) if the sender of `submission` has `max_bytes` waiting.
  std::optional<Error> find_overload_error(const Submission& submission, size_t max_bytes) const;

  void push_submission(Submission submission);
  // Both require !empty().
  const Submission& get_next() const { return queues_by_start_tag_.begin()->second->submissions.front(); }
  Submission pop_submission();

 private:
  struct MemberQueue {
    std::deque<Submission> submissions;
    size_t byte_count = 0;
    uint64_t finish_tag = 0;
  };

  // Start-time fair queueing: a start tag is an offset in a virtual byte stream.
  std::map<std::string, MemberQueue, std::less<>> members_;
  std::multimap<uint64_t, MemberQueue*> queues_by_start_tag_;
  uint64_t virtual_time_ = 0;
  size_t batch_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace lemark
