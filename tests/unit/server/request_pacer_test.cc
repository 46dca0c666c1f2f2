#include "server/request_pacer.h"

#include <gtest/gtest.h>

#include <utility>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class RequestPacerTest : public testing::Test {
 protected:
  void add_request(const void* party, Duration interval) {
    pacer_.add_request<int>(
        party, interval,
        [this](const Result<int>& result) {
          refused_count_ += std::holds_alternative<Error>(result) ? 1 : 0;
        },
        [this, party](Callback<int> callback) {
          ++started_counts_[party];
          if (keeps_requests_active_) active_callbacks_.push_back(std::move(callback));
        });
  }
  void run_for(Duration duration) {
    const RequestPacer::TimePoint end_time = now_ + duration;
    while (task_ && task_time_ <= end_time) {
      now_ = task_time_;
      std::exchange(task_, nullptr)();
    }
    now_ = end_time;
  }

  RequestPacer::TimePoint now_{1h};
  RequestPacer::TimePoint task_time_;
  std::function<void()> task_;
  RequestPacer pacer_{{[this] { return now_; },
                       [this](Duration delay, std::function<void()> task) {
                         task_time_ = now_ + delay;
                         task_ = std::move(task);
                       }}};
  bool keeps_requests_active_ = false;
  std::vector<Callback<int>> active_callbacks_;
  std::map<const void*, int> started_counts_;
  int refused_count_ = 0;
  const int first_party_ = 0;
  const int second_party_ = 0;
};

TEST_F(RequestPacerTest, FloodIsPacedAndRefusedAndDelaysAnotherPartyByOneTurn) {
  for (int count = 0; count < 4000; ++count) add_request(&first_party_, 10ms);
  EXPECT_EQ(started_counts_[&first_party_], 1);
  EXPECT_EQ(refused_count_, 4000 - 101);
  add_request(&second_party_, 10ms);
  run_for(20ms);
  EXPECT_EQ(started_counts_[&second_party_], 1);
  run_for(500ms);
  EXPECT_EQ(started_counts_[&first_party_], 52);
  run_for(1s);
  EXPECT_EQ(started_counts_[&first_party_], 101);
}

TEST_F(RequestPacerTest, UnansweredRequestsBlockOnlyTheirOwnParty) {
  keeps_requests_active_ = true;
  for (int count = 0; count < 50; ++count) add_request(&first_party_, 10ms);
  add_request(&second_party_, 2s);
  run_for(10s);
  EXPECT_EQ(started_counts_[&first_party_], 3);
  EXPECT_EQ(started_counts_[&second_party_], 1);
  active_callbacks_.clear();
  run_for(10s);
  EXPECT_EQ(started_counts_[&first_party_], 6);
  EXPECT_EQ(refused_count_, 0);
}

}  // namespace
}  // namespace lemark
