#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/types.h"

namespace lemark {

// Predicts this replica's next co-signature. Under load, one goes to every peer each few milliseconds, so a
// message that waits for it needs no packet and no wakeup of its own (journal/packet-rate.md).
class CosignatureSchedule {
 public:
  // `index` is that of the co-signed checkpoint.
  void record_cosignature(Duration now, LogIndex index) {
    const Duration interval = std::min(now - std::exchange(last_time_, now), 2 * max_interval);
    const LogIndex entry_count = index - std::min(index, std::exchange(last_index_, index));
    mean_interval_ += (interval - mean_interval_) / smoothing_factor;
    mean_entry_count_ +=
        (std::min(static_cast<double>(entry_count), 4 * min_entry_count) - mean_entry_count_) /
        smoothing_factor;
  }

  // How long a message should wait for the next co-signature. It is zero at a low load, where a packet costs
  // less than the wait, and while co-signatures are rare or overdue.
  Duration get_max_delay(Duration now) const {
    if (mean_entry_count_ < min_entry_count || mean_interval_ > max_interval) return {};
    return std::max(last_time_ + 2 * mean_interval_ - now, Duration::zero());
  }

 private:
  static constexpr int smoothing_factor = 8;
  static constexpr double min_entry_count = 16;
  static constexpr Duration max_interval = std::chrono::milliseconds(14);

  Duration last_time_{};
  LogIndex last_index_ = 0;
  Duration mean_interval_ = max_interval;
  double mean_entry_count_ = 0;
};

}  // namespace lemark
