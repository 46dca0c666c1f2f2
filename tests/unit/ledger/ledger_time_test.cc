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

TEST(LedgerTimeTest, JumpOrStepExpiresNothingUntilTheLedgerHasRunForAWindow) {
  constexpr uint64_t window_seconds = 1000;
  for (const uint64_t jump_seconds : {50, 500}) {
    LedgerTime time;
    time.advance_to(to_test_time(1000), window_seconds, format_version_5);
    time.advance_to(to_test_time(1000 + jump_seconds), window_seconds, format_version_5,
                    /*is_step=*/jump_seconds <= 60);
    for (uint64_t seconds = 0; seconds <= window_seconds; seconds += 10) {
      time.advance_to(to_test_time(1000 + jump_seconds + seconds), window_seconds, format_version_5);
      ASSERT_EQ(time.get_expiry_horizon(), to_test_time(seconds));
    }
    time.advance_to(time.ledger_time + 1, window_seconds, format_version_5);
    EXPECT_EQ(time.get_expiry_horizon(), time.retention_horizon);
  }
}

TEST(LedgerTimeTest, FrequentJumpsDelayExpiryByAtMostThoseOfTwoWindows) {
  LedgerTime time;
  uint64_t seconds = 0;
  for (int frame = 0; frame < 10'000; ++frame) {
    seconds += frame % 8 == 0 ? 65 : 10;
    time.advance_to(to_test_time(seconds), 1000, format_version_5);
    ASSERT_LE(time.retention_horizon - time.get_expiry_horizon(), Timestamp{30} * 65'000'000);
  }
}

// The clocks of each epoch step, are corrected and stop, but no wrong time lasts for a duplicate window.
TEST(LedgerTimeTest, NoRecoveryFromAnyEarlierStateRevivesAnExpiredTransfer) {
  constexpr uint64_t window_seconds = 2000;
  std::mt19937_64 random(1);
  for (int history = 0; history < 300; ++history) {
    uint64_t true_seconds = 0;
    LedgerTime time;
    Timestamp answered_horizon = 0;
    std::vector<LedgerTime> sources;
    const auto commit_frame = [&](uint64_t offset_seconds) {
      time.advance_to(std::max(time.ledger_time, to_test_time(true_seconds + offset_seconds)), window_seconds,
                      format_version_5);
      answered_horizon = std::max(answered_horizon, time.get_expiry_horizon());
      sources.push_back(time);
    };
    const auto run_ledger = [&](uint64_t frame_count, uint64_t offset_seconds) {
      for (uint64_t count = 0; count < frame_count; ++count, true_seconds += random() % 30)
        commit_frame(offset_seconds);
    };
    commit_frame(0);
    for (int round = 0; round < 10; ++round) {
      if (random() % 2 == 0) true_seconds += random() % 5000;
      run_ledger(random() % 300, 0);
      run_ledger(random() % 30, 61 + random() % 10'000);
      if (random() % 2 == 0) {
        time = sources[random() % sources.size()];
        commit_frame(0);
        time.apply_recovery(Term(to_test_time(true_seconds) / 1000));
      }
      time.apply_reset(0);
      ASSERT_GE(time.retention_horizon, answered_horizon) << "history " << history << ", round " << round;
      // The clocks catch up with confirmed_time.
      while (to_test_time(true_seconds) < time.ledger_time) run_ledger(1, 0);
      run_ledger(1, 0);
    }
    ASSERT_GT(answered_horizon, to_test_time(0));
  }
}

// Version 5 starts after 100,000 frames.
TEST(LedgerTimeTest, HorizonsNeverFallAndEqualThoseOfTheModel) {
  std::mt19937_64 random(1);
  LedgerTime time{to_test_time(0)};
  TimeModel model{to_test_time(0)};
  for (int step = 0; step < 200'000; ++step) {
    const FormatVersion version = step < 100'000 ? format_version_4 : format_version_5;
    const LedgerTime previous = time;
    const Timestamp frame_time = time.ledger_time + random() % 100 * 1'000'000;
    const uint64_t window_seconds = random() % (step < 150'000 ? 200 : 20'000);
    const bool is_step = version == format_version_5 && random() % 8 == 0;
    time.advance_to(frame_time, window_seconds, version, is_step);
    model.start_frame(frame_time, version, is_step);
    if (random() % 8 == 0) {
      model.reset_time = frame_time + 100'000'000 - random() % 1'000'000'000;
      time.apply_reset(*model.reset_time);
    } else if (random() % 16 == 0) {
      model.recovery_term = frame_time / 1000 + 100'000 - random() % 1'000'000;
      time.apply_recovery(Term(*model.recovery_term));
    }
    model.finish_frame(window_seconds);
    ASSERT_EQ(std::tie(time.ledger_time, time.retention_horizon, time.confirmed_time,
                       time.finality.max_lost_created_at),
              std::tie(model.ledger_time, model.retention_horizon, model.confirmed_time,
                       model.max_lost_created_at));
    ASSERT_EQ(time.get_final_horizon(), model.get_final_horizon());
    ASSERT_EQ(time.get_expiry_horizon(), model.get_expiry_horizon());
    ASSERT_GE(time.get_final_horizon(), previous.get_final_horizon());
    ASSERT_GE(time.get_expiry_horizon(), previous.get_expiry_horizon());
  }
}

}  // namespace
}  // namespace lemark
