// A bounded tail keeps the verdict, and hides only messages that the checked state before it permits.

#include <gmock/gmock.h>

#include "unit/validator/scripted_run.h"

namespace lemark {
namespace {

class BoundedTailTest : public ::testing::Test {
 protected:
  void cut_power(ReplicaId replica, size_t event_count) {
    run_.cut_power(replica, event_count, /*is_tail_bounded=*/true);
  }

  // r1's last events are then accept_frame, sync_log, raise_mark, save_signer and cosign_checkpoint.
  void commit_with_r1() {
    run_.elect_leader(0, 1, {1});
    const Checkpoint checkpoint = run_.append_checkpoint(0, {1});
    run_.cosign_checkpoint(checkpoint, {0, 1});
    run_[0].advance_commit(checkpoint, 0b011, run_.cite_latest_event(1));
  }

  void expect_valid_with_rebuilt_steps() const {
    const ValidationReport report = validate_recording(run_.get_recording());
    ASSERT_EQ(report.get_verdict(), "valid") << format_report(report);
    EXPECT_GT(report.rebuilt_step_count, 0);
    EXPECT_EQ(report.period.event_count, report.event_count);
    EXPECT_TRUE(report.lost_windows.at(0).is_bounded);
  }

  void expect_charge(ReplicaId replica, std::string_view condition) const {
    const ValidationReport report = validate_recording(run_.get_recording());
    ASSERT_EQ(report.get_verdict(), "invalid");
    EXPECT_EQ(report.violations[0].charged_replica, replica) << format_report(report);
    EXPECT_THAT(report.violations[0].condition, ::testing::HasSubstr(std::string(condition)));
  }

  ScriptedRun run_{0b111};
};

TEST_F(BoundedTailTest, RebuildsACosignatureWhoseMarkIsInTheTrace) {
  commit_with_r1();
  cut_power(1, 2);
  expect_valid_with_rebuilt_steps();
}

TEST_F(BoundedTailTest, ChargesTheRemovalOfTheMarkBehindACosignature) {
  commit_with_r1();
  cut_power(1, 3);
  expect_charge(1, "is_signer_between");
}

TEST_F(BoundedTailTest, ChargesTheRemovalOfTheChoiceBehindAVote) {
  run_.elect_leader(0, 1, {1});
  cut_power(1, 3);
  expect_charge(1, "is_signer_between");
}

TEST_F(BoundedTailTest, ChargesACosignatureAboveTheSavedMark) {
  commit_with_r1();
  const Checkpoint checkpoint = run_.append_checkpoint(0, {1});
  run_.cosign_checkpoint(checkpoint, {0});
  run_[1].sync_log(checkpoint.id, checkpoint.id.index);
  run_[1].raise_mark(checkpoint.id);
  run_[1].cosign_checkpoint(checkpoint);
  run_[0].advance_commit(checkpoint, 0b011, run_.cite_latest_event(1));
  cut_power(1, 1);
  expect_charge(1, "was_cosigned");
}

TEST_F(BoundedTailTest, ChargesASecondVoteInTheTail) {
  run_.elect_leader(0, 1, {1});
  run_[2].start_election();
  run_[2].save_signer();
  run_[2].send_vote({1, 2, {}});
  run_[1].send_vote({1, 2, {}});
  run_[2].become_leader(0b110, run_.cite_latest_event(1));
  cut_power(1, 1);
  expect_charge(1, "was_voted");
}

TEST_F(BoundedTailTest, RebuildsAnElectionFromTheSavedVotes) {
  run_.elect_leader(0, 1, {1});
  run_.append_checkpoint(0, {2});
  cut_power(0, 4);
  cut_power(1, 2);
  expect_valid_with_rebuilt_steps();
}

TEST_F(BoundedTailTest, ChargesALeaderWithoutAQuorumOfSavedVotes) {
  run_.elect_leader(0, 1, {});
  run_.append_checkpoint(0, {2});
  cut_power(0, 4);
  expect_charge(0, "was_appended");
}

TEST_F(BoundedTailTest, ChargesAFrameOfAnEarlierTermOfTheLeader) {
  commit_with_r1();
  run_[0].observe_term(2, {});
  run_.elect_leader(0, 3, {2});
  cut_power(0, 0);
  const Checkpoint forged{.id = {1, 2}};
  run_[1].accept_frame({1, 1}, forged.id, &forged, run_.cite_latest_event(0));
  expect_charge(0, "was_appended");
}

}  // namespace
}  // namespace lemark
