#include "service/admission_controller.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "service/paused_streams.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// An origin with three members, which take turns. Each has one stream, and each message is one request. Rates
// are per millisecond.
class AdmissionControllerTest : public testing::Test {
 protected:
  struct Member {
    AdmissionController::Account account;
    std::deque<AdmissionController::Ticket> tickets;
    int64_t unread_count = 0;
    bool is_paused = false;
    bool is_blocked = false;  // Its batches do not depart.
    int64_t pause_count = 0;
    int64_t departure_count = 0;
  };

  void admit_request(Member& member) {
    --member.unread_count;
    member.tickets.emplace_back(controller_, &member.account, now_, now_);
  }

  void read_stream(Member& member) {
    while (!member.is_paused && member.unread_count > 0 && controller_.admits_member(member.account, now_))
      admit_request(member);
    if (member.unread_count == 0 || std::exchange(member.is_paused, true)) return;
    ++member.pause_count;
    paused_streams_.add_stream(member.account, [this, &member] {
      member.is_paused = false;
      admit_request(member);
      read_stream(member);
    });
  }

  bool try_send_batch() {
    for (size_t count = 0; count < members_.size(); ++count) {
      Member& member = members_[turn_count_++ % members_.size()];
      if (member.tickets.empty() || member.is_blocked) continue;
      member.tickets.front().record_departure(now_);
      last_delay_ = member.tickets.front().get_queue_delay();
      member.tickets.pop_front();
      ++member.departure_count;
      return true;
    }
    return false;
  }

  // Returns the number of departures.
  int64_t simulate_load(Duration duration, std::array<int, 3> rates, int capacity) {
    int64_t departure_count = 0;
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (size_t index = 0; index < members_.size(); ++index) {
        members_[index].unread_count += rates[index];
        read_stream(members_[index]);
      }
      while (paused_streams_.try_resume_stream(now_)) {
      }
      for (int count = 0; count < capacity && try_send_batch(); ++count) ++departure_count;
    }
    return departure_count;
  }

  void discard_input() {
    for (Member& member : members_) member.unread_count = member.is_paused ? 1 : 0;
  }

  AdmissionController controller_;
  std::array<Member, 3> members_;
  PausedStreams paused_streams_{controller_};
  Duration now_ = 1h;
  Duration last_delay_{};
  size_t turn_count_ = 0;
};

TEST_F(AdmissionControllerTest, BoundsTheWaitAtFullRateAndEndsWithTheOverload) {
  EXPECT_EQ(simulate_load(5s, {15, 15}, 10), 50'000);
  EXPECT_LE(last_delay_, 2 * AdmissionController::target_delay + 5ms);
  EXPECT_GE(controller_.get_queue_delay(now_), AdmissionController::target_delay);
  discard_input();
  simulate_load(700ms, {2, 2}, 10);
  EXPECT_FALSE(controller_.is_overloaded(now_));
  members_[0].pause_count = 0;
  simulate_load(100ms, {50, 0}, 10);
  EXPECT_EQ(members_[0].pause_count, 0);
}

TEST_F(AdmissionControllerTest, PausesOnlyTheMemberWithAnExcess) {
  EXPECT_EQ(simulate_load(5s, {30, 4}, 10), 50'000);
  EXPECT_GT(members_[0].pause_count, 0);
  EXPECT_EQ(members_[1].pause_count, 0);
}

TEST_F(AdmissionControllerTest, MembersWithAnExcessGetEqualShares) {
  simulate_load(2s, {40, 8, 2}, 10);
  for (Member& member : members_) member.departure_count = 0;
  simulate_load(5s, {40, 8, 2}, 10);
  EXPECT_NEAR(members_[0].departure_count, 20'000, 1000);
  EXPECT_NEAR(members_[1].departure_count, 20'000, 1000);
  EXPECT_NEAR(members_[2].departure_count, 10'000, 10);
}

TEST_F(AdmissionControllerTest, PausesNothingAfterABurstOrAStall) {
  for (const Duration stall_duration : {50ms, 130ms, 500ms, 3000ms}) {
    simulate_load(1s, {3, 3}, 10);
    simulate_load(100ms, {9, 9}, 10);
    simulate_load(1s, {3, 3}, 10);
    simulate_load(stall_duration, {3, 3}, 0);
    simulate_load(5s, {3, 3}, 10);
  }
  EXPECT_EQ(members_[0].pause_count + members_[1].pause_count, 0);
}

TEST_F(AdmissionControllerTest, BlockedMemberAndUnusedReservationsKeepNoOtherMemberPaused) {
  simulate_load(2s, {30, 30}, 10);
  members_[0].is_blocked = true;
  std::deque<AdmissionController::Reservation> reservations;
  for (int count = 0; count < 5000; ++count) {
    reservations.emplace_back(controller_, now_);
    admit_request(members_[0]);
  }
  simulate_load(1s, {30, 30}, 10);
  EXPECT_EQ(simulate_load(1s, {30, 30}, 10), 10'000);
}

TEST_F(AdmissionControllerTest, IdleTimeEndsTheLimit) {
  simulate_load(2s, {30, 0}, 10);
  members_[0].tickets.clear();
  EXPECT_TRUE(controller_.is_overloaded(now_));
  now_ += 2s;
  EXPECT_FALSE(controller_.is_overloaded(now_));
  EXPECT_EQ(controller_.get_queue_delay(now_), Duration());
  for (int count = 0; count < 10'000; ++count) {
    ASSERT_TRUE(controller_.admits_member(members_[0].account, now_));
    admit_request(members_[0]);
  }
}

}  // namespace
}  // namespace lemark
