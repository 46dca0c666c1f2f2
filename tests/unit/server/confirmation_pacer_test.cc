#include "protocol/confirmation_pacer.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

using namespace std::chrono_literals;

// A ledger whose time has jumped by a year, so that each small advance confirms twice its length.
class ConfirmationPacerTest : public testing::Test {
 protected:
  static constexpr Timestamp start_time = 1'800'000'000'000'000;

  bool try_advance(Duration advance, Duration now, Duration reserve = {}) {
    const Timestamp frame_time = time_.ledger_time + advance.count();
    if (!pacer_.try_take_tokens(time_, frame_time, now, reserve)) return false;
    time_.advance_to(frame_time, 3600, format_version_4);
    return true;
  }

  LedgerTime time_{start_time + Duration(std::chrono::days(365)).count(), 0, start_time};
  ConfirmationPacer pacer_{0s};
};

TEST_F(ConfirmationPacerTest, SplitJumpConfirmsAtMostTheCapacity) {
  for (int count = 0; count < 1000; ++count) try_advance(10s, 100h);
  EXPECT_EQ(Duration(time_.confirmed_time - start_time), ConfirmationPacer::capacity);
  EXPECT_FALSE(try_advance(1s, 100h));
  EXPECT_TRUE(try_advance(61s, 100h));
}

TEST_F(ConfirmationPacerTest, ElapsedTimeNeverWaits) {
  for (int count = 1; count <= 10'000; ++count)
    ASSERT_TRUE(try_advance(60s, count * 59950ms, ConfirmationPacer::leader_reserve)) << count;
}

TEST_F(ConfirmationPacerTest, FrameThatReplacesAnotherIsFree) {
  const LedgerTime committed_time = time_;
  for (int count = 0; count < 100; ++count) {
    time_ = committed_time;
    ASSERT_TRUE(try_advance(60s, 0s)) << count;
  }
}

}  // namespace
}  // namespace lemark
