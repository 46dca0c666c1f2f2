#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "client/backoff.h"

namespace lemark {

// The time that a batch may wait at its origin before that counts as congestion.
constexpr Duration target_queue_delay = std::chrono::milliseconds(20);

// One client's congestion control. It limits the unanswered batches, so that a backlog waits in the client,
// unsigned. Only an outage, the origin's refusals and its reports of queueing set a limit, never the latency:
// a slow disk or a long link needs more batches in flight, not fewer.
//
// A member can have more clients than its origins have room for batches. So refusals also pause the client,
// for a time that doubles while they continue.
class SendWindow {
 public:
  struct Response {
    std::optional<Duration> queue_delay;  // Only if the batch has created an entry.
    std::optional<Duration> retry_delay;  // Only if the origin has refused it for overload.
  };

  explicit SendWindow(bool is_enabled = true) : is_enabled_(is_enabled) {}

  // A request occupies the window until the replica responds, even after its batch has timed out.
  // `open_batch_count` also includes the batches that wait for a retry.
  bool has_capacity(size_t open_batch_count, TimePoint now) const;
  // Whether the origin has recently refused a batch, or reported a queue.
  bool is_congested(TimePoint now) const { return is_enabled_ && now < limit_expiry_time_; }
  // No refused batch is resent before it.
  TimePoint get_resume_time() const { return resume_time_; }
  void record_request(uint64_t request_id, TimePoint now) {
    requests_[request_id] = {requests_.size() + 1, now};
  }
  void record_response(uint64_t request_id, const Response& response, TimePoint now);
  // Whether requests are unanswered, and the origin has answered none for `duration`.
  bool is_silent(Duration duration, TimePoint now) const {
    return !requests_.empty() && now - answer_time_ >= duration;
  }
  // The stream was replaced, after transfers had waited for `wait_duration` without a receipt. After a long
  // wait, every other client has a backlog too, so the limit starts low (journal/drain-after-outage.md).
  void start_stream(Duration wait_duration, TimePoint now);

  // A waiting batch is dropped this long before its deadline. That is zero during an
  // outage, and most of `timeout` once batches have kept expiring although the ledger answers: otherwise
  // every batch would be sent too late to be of use.
  Duration get_drop_margin(Duration timeout, TimePoint now) const;
  void record_drop(Duration timeout, TimePoint now);

 private:
  struct Request {
    size_t batch_count = 0;  // Those unanswered when it was sent, including itself.
    TimePoint send_time;
  };

  // Sets the limit to `batch_count`, unless `request` was sent before the last decrease.
  void lower_limit(const Request& request, double batch_count, TimePoint now);
  void start_pause(Duration retry_delay, TimePoint now);
  // The longest gap within a continuous series of answers or drops.
  Duration get_max_gap(Duration timeout) const;

  bool is_enabled_;
  absl::flat_hash_map<uint64_t, Request> requests_;
  double max_batch_count_ = 0;
  TimePoint limit_expiry_time_;
  TimePoint decrease_time_;
  TimePoint refusal_time_;
  TimePoint resume_time_;
  Duration pause_duration_{};                     // The least one of the next pause.
  std::optional<TimePoint> queueing_start_time_;  // Every queue delay since then has exceeded the target.
  Duration smoothed_latency_{};
  TimePoint answer_time_;
  TimePoint drop_time_;
  TimePoint drop_start_time_;  // Of the series of drops that ends at drop_time_.
};

}  // namespace lemark
