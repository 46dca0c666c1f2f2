#include "client/send_window.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class SendWindowTest : public testing::Test {
 protected:
  // A full window is sent, and answered after `latency`.
  void run_round_trip(Duration latency) {
    const size_t batch_count = window_.get_max_batch_count();
    const TimePoint send_time = std::exchange(now_, now_ + latency);
    for (size_t index = 0; index < batch_count; ++index) window_.record_answer(batch_count, send_time, now_);
  }

  SendWindow window_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(SendWindowTest, ConvergesToWhatTheLedgerAnswersWithinTheTarget) {
  for (const Duration service_time : {1ms, 10ms, 2ms}) {
    for (int count = 0; count < 6; ++count)
      run_round_trip(std::max<Duration>(20ms, service_time * static_cast<int>(window_.get_max_batch_count())));
    EXPECT_EQ(window_.get_max_batch_count(), window_.get_target_latency() / service_time);
  }
}

TEST_F(SendWindowTest, OneStallShrinksNothing) {
  run_round_trip(30ms);
  const size_t batch_count = window_.get_max_batch_count();
  run_round_trip(10s);
  EXPECT_EQ(window_.get_max_batch_count(), batch_count);
}

TEST_F(SendWindowTest, TimeoutsShrinkTheWindow) {
  for (int count = 0; count < 2; ++count, now_ += 1200ms) window_.record_timeout(60, now_, now_ + 1200ms);
  EXPECT_EQ(window_.get_max_batch_count(), 6);
}

TEST_F(SendWindowTest, ReopensOnALedgerThatHasBecomeSlow) {
  run_round_trip(5ms);
  for (int count = 0; count < 60; ++count) run_round_trip(400ms);
  EXPECT_GT(window_.get_max_batch_count(), 100);
}

TEST_F(SendWindowTest, ShortensTheQueueOnlyDuringSustainedOverload) {
  EXPECT_EQ(window_.get_drop_margin(10s, now_), 0s);
  run_round_trip(30ms);
  window_.record_drop(now_);
  EXPECT_EQ(window_.get_drop_margin(10s, now_), 240ms);
  for (int count = 0; count < 30; ++count) {
    run_round_trip(30ms);
    window_.record_drop(now_);
  }
  EXPECT_EQ(window_.get_drop_margin(10s, now_), 9s);
  EXPECT_EQ(window_.get_drop_margin(10s, now_ + 1s), 0s) << "during an outage";
  for (int count = 0; count < 30; ++count) run_round_trip(30ms);
  EXPECT_EQ(window_.get_drop_margin(10s, now_), 240ms);
}

}  // namespace
}  // namespace lemark
