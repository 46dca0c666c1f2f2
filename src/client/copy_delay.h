#pragma once

#include "client/backoff.h"

namespace lemark {

// Decides for how long a client's next batch waits, if another client has one of its transfers in flight.
// That request's receipt makes the copy unnecessary. But the client's later transfers must execute after it,
// and so they wait too, each for at most max_delay in total. Otherwise slow commits would limit the
// throughput to one interval of the member's resubmission timer per commit. Not thread-safe.
class CopyDelay {
 public:
  static constexpr Duration max_delay = std::chrono::milliseconds(300);

  // Whether the batch, whose first transfer is from `submission_time`, waits. With `is_copy_useless`, no
  // answer would come sooner, so the time since the last call does not count.
  bool should_wait(TimePoint submission_time, bool is_copy_useless, TimePoint now) {
    if (submission_time <= release_time_) return false;
    if (submission_time > wait_time_) {
      total_delay_ = {};
    } else if (is_waiting_ && !is_copy_useless) {
      total_delay_ += now - wait_time_;
    }
    wait_time_ = now;
    is_waiting_ = total_delay_ < max_delay;
    if (!is_waiting_) release_time_ = now;
    return is_waiting_;
  }
  // The batch has left the queue.
  void finish_wait(TimePoint now) {
    if (std::exchange(is_waiting_, false)) total_delay_ += now - std::exchange(wait_time_, now);
  }

 private:
  bool is_waiting_ = false;
  TimePoint wait_time_;            // The latest at which a batch waited.
  Clock::duration total_delay_{};  // Of the oldest queued transfer, at most.
  TimePoint release_time_;         // The transfers until then wait no longer.
};

}  // namespace lemark
