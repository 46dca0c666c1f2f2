#include "client/send_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class SendWindowTest : public testing::Test {
 protected:
  // A full window is sent, and answered after `latency`.
  void run_round_trip(Duration latency, bool has_committed = true) {
    uint64_t request_count = 0;
    while (window_.has_capacity(0)) window_.record_request(request_count++, now_);
    now_ += latency;
    for (uint64_t request_id = 0; request_id < request_count; ++request_id)
      window_.record_response(request_id, has_committed, now_);
  }

  SendWindow window_;
  TimePoint now_ = TimePoint() + 1h;
};

// The ledger serves one batch per `service_time`, and a round trip takes another 20 ms.
TEST_F(SendWindowTest, KeepsTheLedgerBusyWithinTheTargetLatency) {
  std::deque<TimePoint> response_times;
  uint64_t request_count = 0;
  for (const Duration service_time : {1ms, 10ms, 2ms}) {
    for (const TimePoint end_time = now_ + 10s; now_ < end_time;) {
      while (window_.has_capacity(0)) {
        window_.record_request(request_count++, now_);
        response_times.push_back(
            std::max(now_ + 20ms, response_times.empty() ? now_ : response_times.back()) + service_time);
      }
      now_ = response_times.front();
      window_.record_response(request_count - response_times.size(), true, now_);
      response_times.pop_front();
    }
    const size_t target_batch_count = window_.get_target_latency() / service_time;
    EXPECT_GE(window_.get_max_batch_count(), target_batch_count);
    EXPECT_LE(window_.get_max_batch_count(), target_batch_count + 1);
  }
}

TEST_F(SendWindowTest, OneStallShrinksNothing) {
  run_round_trip(30ms);
  const size_t batch_count = window_.get_max_batch_count();
  run_round_trip(10s);
  EXPECT_EQ(window_.get_max_batch_count(), batch_count);
}

TEST_F(SendWindowTest, ReplaysAndRefusalsOnlyShrinkTheWindow) {
  const size_t batch_count = window_.get_max_batch_count();
  run_round_trip(1ms, /*has_committed=*/false);
  EXPECT_EQ(window_.get_max_batch_count(), batch_count);
  for (int count = 0; count < 2; ++count) run_round_trip(1200ms, /*has_committed=*/false);
  EXPECT_LE(window_.get_max_batch_count(), batch_count / 10);
}

TEST_F(SendWindowTest, OverloadHalvesTheWindowOncePerRoundTripAndSuspendsGrowth) {
  const size_t batch_count = window_.get_max_batch_count();
  for (uint64_t request_id = 0; request_id < batch_count; ++request_id)
    window_.record_request(request_id, now_);
  now_ += 1ms;
  for (uint64_t request_id = batch_count; request_id-- > 0;) {
    window_.record_overload(request_id, now_);
    window_.record_response(request_id, /*has_committed=*/false, now_);
  }
  run_round_trip(30ms);
  EXPECT_EQ(window_.get_max_batch_count(), batch_count / 2);
  now_ += 1s;
  run_round_trip(30ms);
  EXPECT_GT(window_.get_max_batch_count(), batch_count);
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
