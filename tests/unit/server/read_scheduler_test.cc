#include "server/read_scheduler.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class ReadSchedulerTest : public testing::Test {
 protected:
  struct Party {
    size_t started_count = 0;
    size_t failed_count = 0;
  };

  void add_reads(Party& party, size_t read_count) {
    const auto start = [&party](const Error* error) {
      ++(error == nullptr ? party.started_count : party.failed_count);
    };
    std::vector<ReadScheduler::Read> reads(read_count, {&party, start});
    scheduler_.add_reads(reads);
  }

  void run_next_task() {
    now_ += task_delay_;
    std::exchange(task_, nullptr)();
  }

  ReadScheduler::TimePoint now_;
  Duration task_delay_{};
  std::function<void()> task_;
  bool has_write_backlog_ = false;
  Party large_party_;
  Party small_party_;
  ReadScheduler scheduler_{{.get_time = [this] { return now_; },
                            .schedule_task =
                                [this](Duration delay, std::function<void()> task) {
                                  task_delay_ = delay;
                                  EXPECT_FALSE(std::exchange(task_, std::move(task)));
                                },
                            .has_write_backlog = [this] { return has_write_backlog_; }},
                           2s,
                           ReadScheduler::paced_poll_count};
};

TEST_F(ReadSchedulerTest, YieldsAfterEachSliceWithoutDelay) {
  add_reads(large_party_, 10'000);
  EXPECT_EQ(large_party_.started_count, ReadScheduler::slice_read_count);
  while (task_) run_next_task();
  EXPECT_EQ(large_party_.started_count, 10'000);
  EXPECT_EQ(now_, ReadScheduler::TimePoint());
}

TEST_F(ReadSchedulerTest, PacesReadsDuringWriteBacklogAndServesSmallPartyAtOnce) {
  has_write_backlog_ = true;
  add_reads(large_party_, 20'000);
  add_reads(small_party_, 3);
  run_next_task();
  EXPECT_EQ(small_party_.started_count, 3);
  while (task_) run_next_task();
  EXPECT_EQ(large_party_.started_count + 3,
            2s / ReadScheduler::pacing_interval * ReadScheduler::paced_poll_count);
  EXPECT_EQ(large_party_.started_count + large_party_.failed_count, 20'000);
}

TEST_F(ReadSchedulerTest, RefusesAtOnceWhatWouldTimeOut) {
  has_write_backlog_ = true;
  size_t refused_count = 0;
  for (int round = 0; round < 2000; ++round) {
    const size_t failed_count = large_party_.failed_count;
    add_reads(large_party_, 100);
    refused_count += large_party_.failed_count - failed_count;
    add_reads(small_party_, 1);
    run_next_task();
  }
  while (task_) run_next_task();
  EXPECT_EQ(large_party_.failed_count, refused_count);
  EXPECT_EQ(small_party_.started_count, 2000);
  EXPECT_GE(large_party_.started_count + small_party_.started_count, 2000 * ReadScheduler::paced_poll_count);
}

TEST_F(ReadSchedulerTest, PacingEndsAfterWriteBacklog) {
  has_write_backlog_ = true;
  add_reads(large_party_, 20'000);
  has_write_backlog_ = false;
  while (task_) run_next_task();
  EXPECT_EQ(large_party_.started_count, 20'000);
}

}  // namespace
}  // namespace lemark
