#include "validator/periods.h"

#include <utility>

namespace lemark {

void PeriodHistory::add_unchecked_event(Timestamp time) {
  const Period checked_period = std::exchange(current_period_, {});
  const bool continues_gap = !past_periods_.empty() && !past_periods_.back().is_fully_checked &&
                             checked_period.event_count < min_checked_event_count;
  if (continues_gap) {
    append_period(past_periods_.back(), checked_period);
  } else {
    if (checked_period.event_count > 0) past_periods_.push_back(checked_period);
    past_periods_.emplace_back();
  }
  append_period(past_periods_.back(), {false, time, time, 1});
  if (time < past_periods_.back().start_time || past_periods_.back().event_count == 1) {
    for (Period& period : past_periods_) {
      period.start_time = std::min(period.start_time, time);
      if (&period != &past_periods_.back() && period.is_fully_checked)
        period.end_time = std::min(period.end_time, time);
    }
  }
  while (past_periods_.size() > max_past_period_count) {
    append_period(past_periods_[0], past_periods_[1]);
    past_periods_.erase(past_periods_.begin() + 1);
  }
}

}  // namespace lemark
