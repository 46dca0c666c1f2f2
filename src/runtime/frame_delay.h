#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/types.h"

namespace lemark {

// A replica that is short of processor time answers its clients late, although the quorum is fast. Its own
// requests cannot show when that ends, since the clients have left. So it measures how much later than usual
// it executes the leader's frames, which it does in any case (journal/slow-origins.md).
//
// "Usual" is the least difference between its clock and a frame's ledger time in the last two periods. The
// periods follow ledger time, so that a clock step of the leader changes every replica's result alike.
class FrameDelay {
 public:
  void record_frame(Term term, Timestamp ledger_time, Duration now) {
    // Ledger time stands still while it is ahead of the leader's clock.
    if (std::exchange(ledger_time_, ledger_time) == ledger_time) return;
    const Duration offset = now - Duration(ledger_time);
    const int64_t period = Duration(ledger_time) / period_length;
    const int64_t elapsed_period_count = period - std::exchange(period_, period);
    if (std::exchange(term_, term) != term || elapsed_period_count < 0 || elapsed_period_count > 1) {
      min_offset_ = previous_min_offset_ = offset;
    } else if (elapsed_period_count == 1) {
      previous_min_offset_ = std::exchange(min_offset_, offset);
    }
    min_offset_ = std::min(min_offset_, offset);
    const Duration delay = std::min(offset - std::min(min_offset_, previous_min_offset_), max_sample);
    mean_ = get_mean(now) + (delay - get_mean(now)) / smoothing_factor;
    sample_time_ = now;
  }

  // Zero on an idle ledger.
  Duration get_mean(Duration now) const { return now - sample_time_ < mean_lifetime ? mean_ : Duration(); }

 private:
  static constexpr Duration period_length = std::chrono::seconds(15);
  // One pause must not count for long after it has ended.
  static constexpr Duration max_sample = std::chrono::milliseconds(100);
  static constexpr Duration mean_lifetime = std::chrono::seconds(3);
  static constexpr int smoothing_factor = 32;

  Term term_ = 0;
  Timestamp ledger_time_ = 0;
  int64_t period_ = 0;
  Duration min_offset_{};
  Duration previous_min_offset_{};
  Duration mean_{};
  Duration sample_time_{};
};

}  // namespace lemark
