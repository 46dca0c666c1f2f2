#include "client/send_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr size_t backlog_batch_count = 1000;

class SendWindowTest : public testing::Test {
 protected:
  // Sends as much of a backlog as the window allows, and answers it after `latency`. Returns the count.
  size_t run_round_trip(Duration latency, const SendWindow::Response& response = {0us}) {
    size_t request_count = 0;
    while (request_count < backlog_batch_count && window_.has_capacity(0, now_))
      window_.record_request(request_count++, now_);
    now_ += latency;
    for (size_t index = request_count; index-- > 0;) window_.record_response(index, response, now_);
    return request_count;
  }

  SendWindow window_;
  TimePoint now_ = TimePoint() + 1h;
};

// The origin passes on one batch per `service_time`, and a commit takes another `commit_time`.
TEST_F(SendWindowTest, KeepsTheOriginBusyWithAShortQueueAtAnyCommitTime) {
  struct Answer {
    TimePoint time;
    Duration queue_delay;
  };
  for (const Duration commit_time : {5ms, 50ms, 400ms}) {
    const Duration service_time = 1ms;
    SendWindow window;
    std::deque<Answer> answers;
    uint64_t request_count = 0;
    TimePoint departure_time;
    std::vector<Duration> queue_delays;
    const TimePoint start_time = now_;
    while (now_ < start_time + 30s) {
      while (answers.size() < backlog_batch_count && window.has_capacity(0, now_)) {
        window.record_request(request_count++, now_);
        departure_time = std::max(now_, departure_time) + service_time;
        answers.push_back({departure_time + commit_time, std::chrono::ceil<Duration>(departure_time - now_)});
      }
      now_ = answers.front().time;
      window.record_response(request_count - answers.size(), {answers.front().queue_delay}, now_);
      if (now_ >= start_time + 10s) queue_delays.push_back(answers.front().queue_delay);
      answers.pop_front();
    }
    std::ranges::sort(queue_delays);
    EXPECT_GE(queue_delays.size(), 19s / service_time) << commit_time.count();
    EXPECT_LE(queue_delays[queue_delays.size() / 2], 3 * target_queue_delay) << commit_time.count();
  }
}

TEST_F(SendWindowTest, LatencyWithoutQueueingSetsNoLimit) {
  for (const Duration latency : {5ms, 400ms, 400ms, 10'000ms, 5ms})
    EXPECT_EQ(run_round_trip(latency), backlog_batch_count);
}

TEST_F(SendWindowTest, OneStallSetsNoLimit) {
  run_round_trip(1s, {900ms});
  EXPECT_EQ(run_round_trip(30ms), backlog_batch_count);
}

TEST_F(SendWindowTest, FailoverSetsNoLimit) {
  window_.start_stream(500ms, now_);
  EXPECT_EQ(run_round_trip(30ms), backlog_batch_count);
}

TEST_F(SendWindowTest, LimitAfterAnOutageStartsLowAndDoubles) {
  window_.start_stream(10s, now_);
  for (const size_t expected_count : {4, 8, 16, 32}) EXPECT_EQ(run_round_trip(30ms), expected_count);
}

TEST_F(SendWindowTest, LimitAfterAnOutageExpiresIfCommitsAreSlow) {
  window_.start_stream(10s, now_);
  EXPECT_EQ(run_round_trip(3s), 4);
  EXPECT_EQ(run_round_trip(3s), backlog_batch_count);
}

TEST_F(SendWindowTest, RefusalHalvesTheWindowOncePerRoundTripAndSlowsItsGrowth) {
  run_round_trip(1ms, {.retry_delay = 0ms});
  EXPECT_EQ(run_round_trip(1ms, {.retry_delay = 0ms}), 500);
  EXPECT_EQ(run_round_trip(1ms, {/*a replay*/}), 250);
  EXPECT_EQ(run_round_trip(30ms), 250);
  EXPECT_EQ(run_round_trip(30ms), 281);
}

TEST_F(SendWindowTest, PauseGrowsWhileRefusalsContinueAndShrinksWithCommits) {
  const auto measure_pause = [this](Duration retry_delay) {
    run_round_trip(1ms, {.retry_delay = retry_delay});
    return window_.get_resume_time() - std::exchange(now_, window_.get_resume_time());
  };
  EXPECT_LE(measure_pause(20ms), 25ms);
  for (int count = 0; count < 5; ++count) measure_pause(20ms);
  EXPECT_GE(measure_pause(20ms), 500ms);
  EXPECT_LE(measure_pause(1h), 1250ms);
  for (int count = 0; count < 6; ++count) run_round_trip(10ms);
  EXPECT_LE(measure_pause(20ms), 25ms);
  EXPECT_GE(measure_pause(300ms), 300ms);
}

TEST_F(SendWindowTest, QueueOfOtherClientsLeavesAFewBatchesInFlight) {
  for (int count = 0; count < 20; ++count) run_round_trip(200ms, {190ms});
  EXPECT_EQ(run_round_trip(200ms), 8);
}

TEST_F(SendWindowTest, LimitExpiresIfCommitsBecomeSlowAfterAnOverload) {
  for (int count = 0; count < 20; ++count) run_round_trip(1ms, {.retry_delay = 0ms});
  EXPECT_EQ(run_round_trip(3s), 1);
  EXPECT_EQ(run_round_trip(3s), backlog_batch_count);
}

TEST_F(SendWindowTest, ShortensTheQueueOnlyDuringSustainedOverload) {
  EXPECT_EQ(window_.get_drop_margin(10s, now_), 0s);
  run_round_trip(30ms);
  window_.record_drop(10s, now_);
  EXPECT_GT(window_.get_drop_margin(10s, now_), 30ms);
  EXPECT_LT(window_.get_drop_margin(10s, now_), 500ms);
  for (int count = 0; count < 30; ++count) {
    run_round_trip(30ms);
    window_.record_drop(10s, now_);
  }
  EXPECT_EQ(window_.get_drop_margin(10s, now_), 9s);
  EXPECT_EQ(window_.get_drop_margin(10s, now_ + 1s), 0s) << "during an outage";
  for (int count = 0; count < 30; ++count) run_round_trip(30ms);
  EXPECT_LT(window_.get_drop_margin(10s, now_), 500ms);
}

}  // namespace
}  // namespace lemark
