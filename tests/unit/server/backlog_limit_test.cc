#include "server/backlog_limit.h"

#include <gtest/gtest.h>

#include <deque>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class BacklogLimitTest : public testing::Test {
 protected:
  // Both counts are per millisecond. Returns the number of refusals.
  size_t simulate_load(std::chrono::milliseconds duration, int offered_count, int served_count) {
    size_t refusal_count = 0;
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (int count = 0; count < offered_count; ++count) {
        if (limit_.try_admit_batch(arrival_times_.size(), now_)) {
          arrival_times_.push_back(now_);
        } else {
          ++refusal_count;
        }
      }
      for (int count = 0; count < served_count && !arrival_times_.empty() && get_wait() >= 30ms; ++count) {
        limit_.record_receipt(get_wait(), now_);
        arrival_times_.pop_front();
        ++receipt_count_;
      }
    }
    return refusal_count;
  }

  BacklogLimit::Clock::duration get_wait() const { return now_ - arrival_times_.front(); }

  BacklogLimit limit_;
  BacklogLimit::Clock::time_point now_{1h};
  std::deque<BacklogLimit::Clock::time_point> arrival_times_;
  size_t receipt_count_ = 0;
};

TEST_F(BacklogLimitTest, BoundsWaitUnderOverloadAtFullRateAndEndsWithIt) {
  simulate_load(3s, 9, 3);
  receipt_count_ = 0;
  EXPECT_GT(simulate_load(5s, 9, 3), 0);
  EXPECT_EQ(receipt_count_, 15'000);
  EXPECT_LE(get_wait(), BacklogLimit::max_delay);
  simulate_load(1s, 1, 3);
  EXPECT_EQ(simulate_load(100ms, 10, 3), 0);
}

TEST_F(BacklogLimitTest, RefusesNothingDuringBurstOrElection) {
  EXPECT_EQ(simulate_load(100ms, 10, 3), 0);
  EXPECT_EQ(simulate_load(1s, 1, 3), 0);
  EXPECT_EQ(simulate_load(800ms, 1, 0), 0);
  EXPECT_EQ(simulate_load(2s, 1, 3), 0);
}

}  // namespace
}  // namespace lemark
