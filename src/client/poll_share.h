#pragma once

#include <algorithm>
#include <cmath>

#include "client/backoff.h"

namespace lemark {

// Every member polls every voter, and more often while answers are late. With thousands of members, these
// polls would themselves overload the ledger. So all members together poll at most as often as
// max_full_rate_count members, plus one per receipts_per_full_rate receipts a second. Not thread-safe.
class PollShare {
 public:
  static constexpr size_t max_full_rate_count = 50;
  static constexpr double receipts_per_full_rate = 1000;

  void set_member_count(size_t member_count) { member_count_ = std::max<size_t>(member_count, 1); }
  // Only answered batches count, so an outage raises no share.
  void record_receipt() { ++receipt_weight_; }

  // Must be called much more often than once per averaging_time while receipts arrive.
  void advance_time(TimePoint now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(update_time_, now);
    receipt_weight_ *= std::exp(-std::max(elapsed / averaging_time, 0.0));
  }

  // Returns `interval` divided by this member's share, which is at most 1.
  Duration scale_interval(Duration interval) const {
    const double share = static_cast<double>(max_full_rate_count) / static_cast<double>(member_count_) +
                         receipt_weight_ / averaging_time.count() / receipts_per_full_rate;
    return share >= 1 ? interval : std::chrono::ceil<Duration>(interval / share);
  }

 private:
  static constexpr std::chrono::duration<double> averaging_time{10};

  size_t member_count_ = 1;
  double receipt_weight_ = 0;  // The count of receipts, with exponential decay.
  TimePoint update_time_;
};

}  // namespace lemark
