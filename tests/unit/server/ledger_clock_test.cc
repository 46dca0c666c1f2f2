#include "protocol/ledger_clock.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr Timestamp committed_time = 1'800'000'000'000'000;
constexpr Timestamp microseconds_per_day = 86'400'000'000;

TEST(LedgerClockTest, SlowClockThatIsCorrectedAfterTheFirstCommitReachesCommittedTime) {
  LedgerClock clock(committed_time - microseconds_per_day, 1s);
  clock.observe_times(committed_time, committed_time - microseconds_per_day, 1s);
  clock.observe_times(committed_time, committed_time, 1s + 10ms);
  EXPECT_EQ(clock.get_unstepped_time(committed_time, 1s + 10ms), committed_time);
}

TEST(LedgerClockTest, ForwardStepAfterTheFirstCommitIsExcluded) {
  LedgerClock clock(committed_time, 1s);
  clock.observe_times(committed_time, committed_time, 1s);
  const Timestamp stepped_time = committed_time + microseconds_per_day;
  clock.observe_times(stepped_time, stepped_time, 1s + 10ms);
  EXPECT_LT(clock.get_unstepped_time(stepped_time, 1s + 10ms), committed_time + microseconds_per_day / 2);
}

TEST(LedgerClockTest, ForwardStepBeforeTheResetTimeIsExcluded) {
  const Timestamp wall_time = committed_time - microseconds_per_day;
  LedgerClock clock(wall_time, 1s);
  clock.observe_times(committed_time, wall_time, 1s, committed_time);
  clock.observe_times(committed_time, wall_time, 1s, committed_time);
  EXPECT_EQ(clock.get_unstepped_time(committed_time, 1s), wall_time);
}

}  // namespace
}  // namespace lemark
