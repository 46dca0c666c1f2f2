#include "service/admission_controller.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

namespace lemark {
namespace {

using namespace std::chrono_literals;

// An origin with two members, which take turns. Rates are per millisecond.
class AdmissionControllerTest : public testing::Test {
 protected:
  struct Member {
    AdmissionController::Account account;
    std::deque<AdmissionController::Ticket> tickets;
    int64_t refusal_count = 0;
  };

  bool try_submit_request(Member& member, Duration age = {}) {
    if (const auto delay = controller_.find_retry_delay(
            member.account, [age] { return age; }, now_)) {
      EXPECT_GE(*delay, AdmissionController::min_retry_delay);
      EXPECT_LE(*delay, AdmissionController::max_retry_delay);
      ++member.refusal_count;
      return false;
    }
    member.tickets.emplace_back(controller_, &member.account, now_);
    return true;
  }

  // Returns the number of departures.
  int64_t simulate_load(Duration duration, std::array<int, 2> rates, int capacity) {
    int64_t departure_count = 0;
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (size_t index = 0; index < members_.size(); ++index) {
        for (int count = 0; count < rates[index]; ++count) try_submit_request(members_[index]);
      }
      for (int count = 0; count < capacity; ++count) {
        const size_t turn = count % members_.size();
        auto& tickets = members_[members_[turn].tickets.empty() ? 1 - turn : turn].tickets;
        if (tickets.empty()) break;
        tickets.front().record_departure(now_);
        last_delay_ = tickets.front().get_queue_delay();
        tickets.pop_front();
        ++departure_count;
      }
    }
    return departure_count;
  }

  AdmissionController controller_;
  std::array<Member, 2> members_;
  Duration now_ = 1h;
  Duration last_delay_{};
};

TEST_F(AdmissionControllerTest, BoundsTheWaitAtFullRateAndEndsWithTheOverload) {
  EXPECT_EQ(simulate_load(5s, {15, 15}, 10), 50'000);
  EXPECT_LE(last_delay_, 2 * AdmissionController::target_delay + 5ms);
  EXPECT_GE(controller_.get_queue_delay(now_), AdmissionController::target_delay);
  simulate_load(500ms, {2, 2}, 10);
  members_[0].refusal_count = 0;
  simulate_load(100ms, {50, 0}, 10);
  EXPECT_EQ(members_[0].refusal_count, 0);
}

TEST_F(AdmissionControllerTest, ReportsRefusalsUntilTheirRetryDelaysHaveEnded) {
  simulate_load(1s, {4, 4}, 10);
  EXPECT_FALSE(controller_.is_refusing(now_));
  simulate_load(1s, {15, 15}, 10);
  EXPECT_TRUE(controller_.is_refusing(now_));
  EXPECT_FALSE(controller_.is_refusing(now_ + AdmissionController::max_retry_delay));
}

TEST_F(AdmissionControllerTest, RefusesOnlyTheMemberWithAnExcess) {
  EXPECT_EQ(simulate_load(5s, {30, 4}, 10), 50'000);
  EXPECT_GT(members_[0].refusal_count, 0);
  EXPECT_EQ(members_[1].refusal_count, 0);
}

TEST_F(AdmissionControllerTest, RefusesNothingAfterABurstOrAStall) {
  for (const Duration stall_duration : {50ms, 130ms, 500ms, 3000ms}) {
    simulate_load(1s, {3, 3}, 10);
    simulate_load(100ms, {9, 9}, 10);
    simulate_load(1s, {3, 3}, 10);
    simulate_load(stall_duration, {3, 3}, 0);
    simulate_load(5s, {3, 3}, 10);
  }
  EXPECT_EQ(members_[0].refusal_count + members_[1].refusal_count, 0);
}

TEST_F(AdmissionControllerTest, AdmitsOlderRequestsFirst) {
  simulate_load(2s, {30, 0}, 10);
  std::array<int, 3> admitted_counts{};
  for (int step = 0; step < 1000; ++step) {
    for (int count = 0; count < 36; ++count)
      admitted_counts[count % 3] += static_cast<int>(try_submit_request(members_[0], 1s * (count % 3 + 1)));
    simulate_load(1ms, {0, 0}, 10);
  }
  EXPECT_LT(admitted_counts[0] + admitted_counts[1], 2000);
  EXPECT_GT(admitted_counts[2], 7500);
}

TEST_F(AdmissionControllerTest, SpreadsRetriesAtTheRateOfTheQueue) {
  simulate_load(2s, {30, 0}, 10);
  now_ += 1s;
  std::vector<Duration> delays;
  while (delays.size() < 1000) {
    if (const auto delay = controller_.find_retry_delay(
            members_[0].account, [] { return Duration(); }, now_)) {
      delays.push_back(*delay);
    } else {
      members_[0].tickets.emplace_back(controller_, &members_[0].account, now_);
    }
  }
  EXPECT_LE(delays.front(), 60ms);
  EXPECT_NEAR(delays.back() / 1ms, delays.front() / 1ms + 200, 20);
}

// Each new request is younger than the recent ones of the backlog.
TEST_F(AdmissionControllerTest, RefusedRequestsDoNotKeepTheLimitOfAnIdleOrigin) {
  for (int step = 0; step < 1000; ++step) {
    for (int count = 0; count < 300; ++count) try_submit_request(members_[0], 1s + 1ms * count);
    simulate_load(1ms, {0, 0}, 10);
  }
  members_[0].tickets.clear();
  for (const Duration end_time = now_ + 2 * AdmissionController::interval; now_ <= end_time; now_ += 10ms)
    try_submit_request(members_[0]);
  EXPECT_TRUE(try_submit_request(members_[0]));
}

TEST_F(AdmissionControllerTest, IdleTimeEndsTheLimit) {
  simulate_load(2s, {30, 0}, 10);
  members_[0].tickets.clear();
  now_ += 2s;
  EXPECT_EQ(controller_.get_queue_delay(now_), Duration());
  for (int count = 0; count < 10'000; ++count) ASSERT_TRUE(try_submit_request(members_[0]));
}

}  // namespace
}  // namespace lemark
