#pragma once

#include <optional>

#include "client/types.h"

namespace lemark {

// One client's congestion control. It limits the unanswered batches to what the ledger answers within a target
// latency, so that a backlog waits in the client, unsigned, and takes no bandwidth from replication.
class SendWindow {
 public:
  size_t get_max_batch_count() const { return max_batch_count_; }
  // A multiple of the latency of an idle ledger.
  Duration get_target_latency() const;

  // These describe a batch that was sent at `send_time`, as one of `batch_count` unanswered ones.
  void record_answer(size_t batch_count, TimePoint send_time, TimePoint now);
  void record_timeout(size_t batch_count, TimePoint send_time, TimePoint now);

  // A waiting batch is dropped this long before its deadline. That is zero during an
  // outage, and most of `timeout` once batches have kept expiring although the ledger answers: otherwise every
  // batch would be sent too late to be of use.
  Duration get_drop_margin(Duration timeout, TimePoint now) const;
  void record_drop(TimePoint now);

 private:
  // The longest gap within a continuous series of answers or drops.
  Duration get_max_gap() const { return 3 * get_target_latency(); }
  void record_latency(size_t batch_count, TimePoint send_time, TimePoint now);

  size_t max_batch_count_ = 64;
  std::optional<Duration> base_latency_;
  std::optional<TimePoint> congestion_start_time_;  // Every answer since then has exceeded the target.
  TimePoint answer_time_;
  TimePoint drop_time_;
  TimePoint overload_start_time_;  // Answers and drops have both been continuous since then.
};

}  // namespace lemark
