#pragma once

#include <algorithm>
#include <utility>

#include "runtime/runtime.h"
#include "runtime/timeouts.h"

namespace lemark {

// How long the current leader has left an origin's oldest batch unordered. LeaderStream reports its batches
// here, and OmissionMonitor advances the clock and acts on it.
class OmissionClock {
 public:
  explicit OmissionClock(const Runtime& runtime) : runtime_(runtime) {}

  // Runs while a leader has batches to order. A batch is timed from its value at the batch's sending.
  Duration get_service_time() const { return service_time_; }
  // The part of it in which the current leader has had the oldest batch.
  Duration get_wait_time() const { return wait_time_; }
  void advance_clock(Duration duration) {
    service_time_ += duration;
    wait_time_ += duration;
  }
  void reset_wait_time() { wait_time_ = {}; }

  // A full log stops a correct leader too. It counts until the oldest batch finishes.
  void record_full_log() { was_log_full_ = true; }
  bool was_log_full() const { return was_log_full_; }

  // The oldest batch has finished. The next one, if any, was sent at `initial_service_time`. It keeps that
  // time, or a leader could order just one batch per timeout.
  void time_next_batch(std::optional<Duration> initial_service_time) {
    const bool is_restarted = std::exchange(was_log_full_, false) || !initial_service_time;
    wait_time_ = is_restarted ? Duration() : std::min(wait_time_, service_time_ - *initial_service_time);
    postpone_resend();
    next_bypass_time_ = std::min(next_bypass_time_, next_resend_time_);
  }

  bool is_resend_due() const { return runtime_.get_time() >= next_resend_time_; }
  void postpone_resend() {
    next_resend_time_ =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::batch_resend_interval;
  }
  bool is_bypass_due() const { return runtime_.get_time() >= next_bypass_time_; }
  void postpone_bypass(Duration delay) { next_bypass_time_ = runtime_.get_time() + delay; }

 private:
  const Runtime& runtime_;
  Duration service_time_{};
  Duration wait_time_{};
  bool was_log_full_ = false;
  Duration next_resend_time_{};
  Duration next_bypass_time_{};
};

}  // namespace lemark
