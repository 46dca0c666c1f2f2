#pragma once

#include <vector>

#include "common/types.h"

namespace lemark {

// Consecutive events, in the order of their replay.
struct Period {
  bool is_fully_checked = true;
  Timestamp start_time = 0;  // Both are 0 if they are unknown.
  Timestamp end_time = 0;
  uint64_t event_count = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.is_fully_checked, self.start_time, self.end_time, self.event_count);
  }
};

// Divides the replayed events into fully checked periods, and those in which a gap prevented some checks.
class PeriodHistory {
 public:
  // During a gap, checked and unchecked events alternate. Fewer checked ones than this do not end it.
  static constexpr uint64_t min_checked_event_count = 1000;
  // Beyond this count, the oldest periods are merged.
  static constexpr size_t max_past_period_count = 256;

  // The times of a fully checked period exclude those of unchecked events, whatever the order of the replay.
  void add_checked_event(Timestamp time) {
    if (!past_periods_.empty()) time = std::max(time, past_periods_.back().end_time);
    append_period(current_period_, {true, time, time, 1});
  }
  void add_unchecked_event(Timestamp time);
  void add_past_period(const Period& period) { past_periods_.push_back(period); }

  // The events after the latest unchecked one.
  const Period& get_current_period() const { return current_period_; }
  const std::vector<Period>& get_past_periods() const { return past_periods_; }

  static auto tie_fields(auto& self) { return std::tie(self.past_periods_, self.current_period_); }

 private:
  static void append_period(Period& period, const Period& next) {
    if (period.event_count == 0) period.start_time = next.start_time;
    period.is_fully_checked &= next.is_fully_checked;
    period.end_time = std::max(period.end_time, next.end_time);
    period.event_count += next.event_count;
  }

  std::vector<Period> past_periods_;
  Period current_period_;
};

}  // namespace lemark
