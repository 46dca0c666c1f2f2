#include "ledger/ledger_time.h"

#include <gtest/gtest.h>

#include <random>

#include "execution_model/time_model.h"

namespace lemark {
namespace {

constexpr Timestamp to_test_time(uint64_t seconds) { return (1'800'000'000 + seconds) * 1'000'000; }

TEST(LedgerTimeTest, ConfirmedTimeSkipsAJumpAndCatchesUpAtTwiceTheSpeed) {
  LedgerTime time;
  for (const auto& [frame_seconds, confirmed_seconds] :
       {std::pair(0, 0), {60, 60}, {121, 60}, {131, 80}, {191, 191}}) {
    time.advance_to(to_test_time(frame_seconds), 0, format_version_4);
    EXPECT_EQ(time.get_final_horizon(), to_test_time(confirmed_seconds));
  }
}

TEST(LedgerTimeTest, FirstFrameOfVersion4DoesNotConfirmItsOwnJump) {
  LedgerTime time;
  time.advance_to(to_test_time(0), 10, guarded_format_version);
  time.advance_to(to_test_time(1000), 10, format_version_4);
  time.apply_reset(to_test_time(20));
  EXPECT_EQ(time, (LedgerTime{to_test_time(0), to_test_time(20), to_test_time(0)}));
}

TEST(LedgerTimeTest, ResetOfAnEarlierReleaseKeepsItsRule) {
  LedgerTime time;
  time.advance_to(to_test_time(1000), 10, guarded_format_version);
  time.apply_reset(to_test_time(20));
  EXPECT_EQ(time, (LedgerTime{to_test_time(20), to_test_time(20), 0}));
}

TEST(LedgerTimeTest, ResetAfterARecoveryRevivesNothingThatTheLostReplicasHaveExpired) {
  LedgerTime time;
  time.advance_to(to_test_time(0), 30, format_version_4);
  time.advance_to(to_test_time(100), 30, format_version_4);
  time.apply_recovery(Term(to_test_time(99) / 1000));
  time.apply_reset(to_test_time(0));
  EXPECT_EQ(time, (LedgerTime{to_test_time(99), to_test_time(70), to_test_time(99)}));
}

TEST(LedgerTimeTest, RecoveryDoesNotConfirmAJumpBeyondItsOwnTime) {
  LedgerTime time;
  time.advance_to(to_test_time(0), 30, format_version_4);
  time.advance_to(to_test_time(1'000'000), 30, format_version_4);
  time.apply_recovery(Term(to_test_time(100) / 1000));
  time.apply_reset(to_test_time(110));
  EXPECT_EQ(time, (LedgerTime{to_test_time(100), to_test_time(110), to_test_time(100)}));
}

TEST(LedgerTimeTest, FinalHorizonNeverFallsAndEqualsThatOfTheModel) {
  std::mt19937_64 random(1);
  LedgerTime time{to_test_time(0)};
  TimeModel model{to_test_time(0)};
  for (int step = 0; step < 100'000; ++step) {
    const Timestamp previous_horizon = time.get_final_horizon();
    const Timestamp frame_time = time.ledger_time + random() % 100 * 1'000'000;
    const uint64_t window_seconds = random() % 200;
    time.advance_to(frame_time, window_seconds, format_version_4);
    model.start_frame(frame_time, format_version_4);
    model.retention_horizon = std::max(model.retention_horizon, frame_time - window_seconds * 1'000'000);
    if (random() % 8 == 0) {
      model.reset_time = frame_time + 100'000'000 - random() % 1'000'000'000;
      time.apply_reset(*model.reset_time);
      model.apply_reset();
    } else if (random() % 16 == 0) {
      const uint64_t first_term = frame_time / 1000 + 100'000 - random() % 1'000'000;
      time.apply_recovery(Term(first_term));
      model.apply_recovery(first_term);
    }
    ASSERT_EQ(time, (LedgerTime{model.ledger_time, model.retention_horizon, model.confirmed_time}));
    ASSERT_GE(time.get_final_horizon(), previous_horizon);
  }
}

}  // namespace
}  // namespace lemark
