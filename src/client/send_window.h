#pragma once

#include <optional>
#include <unordered_map>

#include "client/backoff.h"

namespace lemark {

// One client's congestion control. It limits the unanswered batches to what the ledger answers within a
// target latency, so that a backlog waits in the client, unsigned, and takes no bandwidth from replication.
class SendWindow {
 public:
  explicit SendWindow(bool is_enabled = true) : is_enabled_(is_enabled) {}

  size_t get_max_batch_count() const { return max_batch_count_; }
  // A request occupies the window until the replica responds, even after its batch has timed out. So does a
  // batch that waits for a retry: `open_batch_count` includes those.
  bool has_capacity(size_t open_batch_count) const {
    return !is_enabled_ || std::max(open_batch_count, requests_.size()) < max_batch_count_;
  }
  // A multiple of the latency of an idle ledger.
  Duration get_target_latency() const;

  void record_request(uint64_t request_id, TimePoint now) {
    requests_[request_id] = {requests_.size() + 1, now};
  }
  // `has_committed` is false for a replay or a refusal, whose speed says nothing about the ledger's capacity.
  void record_response(uint64_t request_id, bool has_committed, TimePoint now);
  // Call it before record_response if the replica has answered `overloaded`.
  void record_overload(uint64_t request_id, TimePoint now);
  // The stream was replaced.
  void clear_requests() { requests_.clear(); }

  // A waiting batch is dropped this long before its deadline. That is zero during an
  // outage, and most of `timeout` once batches have kept expiring although the ledger answers: otherwise
  // every batch would be sent too late to be of use.
  Duration get_drop_margin(Duration timeout, TimePoint now) const;
  void record_drop(TimePoint now);

 private:
  struct Request {
    size_t batch_count = 0;  // Those unanswered when it was sent, including itself.
    TimePoint send_time;
  };

  // The longest gap within a continuous series of answers or drops.
  Duration get_max_gap() const { return 3 * get_target_latency(); }
  void update_base_latency(Duration latency);

  bool is_enabled_;
  std::unordered_map<uint64_t, Request> requests_;
  size_t max_batch_count_ = 64;
  std::optional<Duration> base_latency_;
  std::optional<TimePoint> congestion_start_time_;  // Every answer since then has exceeded the target.
  TimePoint refusal_time_;                          // Of the last one that has shrunk the window.
  TimePoint answer_time_;
  TimePoint drop_time_;
  TimePoint overload_start_time_;  // Answers and drops have both been continuous since then.
};

}  // namespace lemark
