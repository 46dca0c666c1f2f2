#include "history_replication/background_pacer.h"

#include <gtest/gtest.h>

#include <deque>

namespace lemark {
namespace {

using namespace std::chrono_literals;

// Returns how many jobs of `job_duration` start in one second, on four threads that always have work.
int count_started_jobs(Duration job_duration, bool has_write_backlog) {
  BackgroundPacer pacer;
  std::deque<Duration> start_times;
  int job_count = 0;
  for (Duration now = 1s; now < 2s; now += 1ms) {
    if (has_write_backlog && now % 200ms == 0ms) pacer.record_write_backlog(now);
    for (; !start_times.empty() && start_times.front() + job_duration <= now; start_times.pop_front())
      pacer.record_job_end(start_times.front(), now);
    for (; start_times.size() < 4 && pacer.can_start_job(now); ++job_count)
      pacer.record_job_start(start_times.emplace_back(now));
  }
  return job_count;
}

TEST(BackgroundPacerTest, DelaysNothingWithoutABacklog) { EXPECT_EQ(count_started_jobs(5ms, false), 800); }

TEST(BackgroundPacerTest, GrantsHalfOfOneThreadDuringABacklog) {
  EXPECT_EQ(count_started_jobs(5ms, true), 100);
}

TEST(BackgroundPacerTest, JobThatWaitsForAnArchiveBlocksNoOther) {
  EXPECT_EQ(count_started_jobs(10s, true), 4);
}

}  // namespace
}  // namespace lemark
