#pragma once

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {

// Times one symptom of a slow leader. If the successor of a slow leader has that symptom from its start, the
// cause is the load, and another handover would not help.
class SlownessTimer {
 public:
  // The symptom must outweigh its absence by `max_duration`.
  SlownessTimer(Duration election_timeout, Duration max_duration)
      : min_responsive_duration_(election_timeout * timeouts::min_responsive_duration),
        max_duration_(max_duration) {}

  void reset_durations() { slow_duration_ = responsive_duration_ = {}; }
  void set_slow_predecessor(bool has_slow_predecessor) { has_slow_predecessor_ = has_slow_predecessor; }

  // Returns true once the leader must hand over. `is_excused` if the load explains the symptom.
  bool add_sample(bool is_slow, bool is_excused, Duration elapsed_time) {
    responsive_duration_ = is_slow ? Duration{} : responsive_duration_ + elapsed_time;
    if (responsive_duration_ > min_responsive_duration_) has_slow_predecessor_ = false;
    const bool is_at_fault = is_slow && !has_slow_predecessor_ && !is_excused;
    slow_duration_ =
        std::clamp(slow_duration_ + (is_at_fault ? elapsed_time : -elapsed_time), {}, max_duration_);
    return slow_duration_ == max_duration_;
  }

 private:
  Duration min_responsive_duration_;
  Duration max_duration_;
  Duration slow_duration_{};
  Duration responsive_duration_{};
  bool has_slow_predecessor_ = false;
};

}  // namespace lemark
