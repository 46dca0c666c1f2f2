#include "client/batch_pacer.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class BatchPacerTest : public testing::Test {
 protected:
  Duration get_interval_after(Duration duration, uint64_t entry_count) {
    pacer_.record_commit_index(commit_index_ += entry_count, now_ += duration);
    return pacer_.get_interval({.min_batch_interval = 2ms, .pipeline_depth = 16});
  }

  BatchPacer pacer_;
  LogIndex commit_index_ = 1'000'000'000;
  TimePoint now_;
};

TEST_F(BatchPacerTest, IntervalFollowsTheLedgersRateWithinBounds) {
  EXPECT_EQ(get_interval_after(1s, 0), 2ms);
  EXPECT_EQ(get_interval_after(1s, 25'000), 2ms);
  EXPECT_EQ(get_interval_after(1s, 100'000), 4ms);
  EXPECT_EQ(get_interval_after(1s, 5'000'000), 8ms);
  EXPECT_EQ(get_interval_after(1s, 25'000), 2ms);
}

TEST_F(BatchPacerTest, IntervalGrowsOnlyUntilABatchHasFiveTransfers) {
  get_interval_after(1s, 0);
  const auto get_interval_at_rate = [this](size_t transfers_per_10ms) {
    for (int count = 0; count < 200; ++count) pacer_.record_batch(transfers_per_10ms, 10ms);
    return std::chrono::round<std::chrono::milliseconds>(get_interval_after(1s, 400'000));
  };
  EXPECT_EQ(get_interval_at_rate(1), 8ms);
  EXPECT_EQ(get_interval_at_rate(10), 5ms);
  EXPECT_EQ(get_interval_at_rate(500), 2ms);
}

TEST_F(BatchPacerTest, ReceiptsThatArriveTogetherShowNoRate) {
  get_interval_after(1s, 0);
  EXPECT_EQ(get_interval_after(10us, 100), 2ms);
}

TEST_F(BatchPacerTest, IntervalIsBoundedAfterAStall) {
  for (int count = 0; count < 100; ++count) pacer_.record_latency(10s);
  EXPECT_GT(get_interval_after(1s, 0), 20ms);
  EXPECT_LE(get_interval_after(1s, 0), 25ms);
}

TEST_F(BatchPacerTest, WriteIntervalIsATenthOfTheLatencyUpToALimit) {
  EXPECT_EQ(pacer_.get_write_interval(), 0ms);
  for (int count = 0; count < 100; ++count) pacer_.record_latency(20ms);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(pacer_.get_write_interval()), 2ms);
  for (int count = 0; count < 100; ++count) pacer_.record_latency(10s);
  EXPECT_EQ(pacer_.get_write_interval(), 4ms);
}

}  // namespace
}  // namespace lemark
