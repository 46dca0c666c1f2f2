#include "runtime/frame_delay.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class FrameDelayTest : public testing::Test {
 protected:
  // Executes a frame every 5 ms, `delay` after its ledger time. Returns the mean in milliseconds.
  double run_frames(Duration duration, Duration delay) {
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 5ms)
      frame_delay_.record_frame(term_, (leader_offset_ + now_).count(), now_ + delay);
    return std::chrono::duration<double, std::milli>(frame_delay_.get_mean(now_)).count();
  }

  FrameDelay frame_delay_;
  Term term_{1};
  Duration now_ = 1h;
  Duration leader_offset_ = 400'000h;
};

TEST_F(FrameDelayTest, DistanceAndClockOffsetDoNotCount) { EXPECT_EQ(run_frames(40s, 50ms), 0); }

TEST_F(FrameDelayTest, FollowsALateExecutionAndItsEnd) {
  run_frames(1s, 5ms);
  EXPECT_NEAR(run_frames(1s, 25ms), 20, 1);
  EXPECT_NEAR(run_frames(1s, 5ms), 0, 1);
}

TEST_F(FrameDelayTest, AnotherLeaderOrAClockStepIsNoDelay) {
  run_frames(1s, 5ms);
  ++term_;
  EXPECT_EQ(run_frames(1s, 15ms), 0);
  for (const Duration step : {1h, -2h}) {
    leader_offset_ += step;
    EXPECT_EQ(run_frames(1s, 15ms), 0);
  }
}

TEST_F(FrameDelayTest, IsZeroOnAnIdleLedger) {
  run_frames(1s, 5ms);
  ASSERT_GT(run_frames(1s, 25ms), 0);
  EXPECT_EQ(frame_delay_.get_mean(now_ + 5s), Duration());
}

}  // namespace
}  // namespace lemark
