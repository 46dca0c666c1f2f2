// Steps that break no promise yet, but after which legal steps would. The validator refuses them at once.

#include <gmock/gmock.h>

#include "unit/validator/scripted_run.h"

namespace lemark {
namespace {

constexpr ReplicaSet old_voters = 0b00111;
constexpr ReplicaSet new_voters = 0b11100;
constexpr uint64_t nonce = 7;

class GuardTest : public ::testing::Test {
 protected:
  void expect_no_violation() const {
    const ValidationReport report = validate_recording(run_.get_recording());
    EXPECT_TRUE(report.is_valid()) << format_report(report);
  }

  // The violation must be the last event with `step`.
  void expect_violation(Step step, std::string_view condition, ReplicaId charged_replica) const {
    const Recording& recording = run_.get_recording();
    const auto last = std::find_if(recording.rbegin(), recording.rend(), [&](const RecordedEvent& recorded) {
      return recorded.event->step == step;
    });
    const ValidationReport report = validate_recording(recording);
    ASSERT_EQ(report.violations.size(), 1) << format_report(report);
    const Violation& violation = report.violations[0];
    EXPECT_EQ(encode_fields(violation.record->event), encode_fields(*last->event)) << format_report(report);
    EXPECT_THAT(violation.condition, ::testing::HasSubstr(condition));
    EXPECT_EQ(violation.charged_replica, charged_replica);
  }

  ScriptedRun run_{old_voters};
};

// r0 leads term 1, and r0 and r1 have co-signed entry 1.
class RunningLedgerGuardTest : public GuardTest {
 protected:
  RunningLedgerGuardTest() {
    run_.elect_leader(0, 1, {1});
    run_.cosign_checkpoint(run_.append_checkpoint(0, {1, 2, 3, 4}), {0, 1});
  }

  void restore_signer_of_r1() {
    run_[0].append_nonce(1, nonce, 2, run_.cite_latest_event(1));
    const Checkpoint checkpoint = run_.append_checkpoint(0, {1, 2});
    run_.cosign_checkpoint(checkpoint, {0, 2});
    run_[1].find_nonce(checkpoint.id, {});
    run_[1].sync_log(checkpoint.id, checkpoint.id.index);
    run_[1].advance_commit(checkpoint, 0b101, {});
    run_[1].restore_signer(0b101);
  }
};

TEST_F(RunningLedgerGuardTest, RefusesToEndAChangeByTheCommitOfAnEarlierOneWithTheSameVoters) {
  for (const Quorum quorum : {Quorum{old_voters, new_voters}, Quorum{new_voters, new_voters},
                              Quorum{new_voters, old_voters}, Quorum{old_voters, old_voters}}) {
    const Checkpoint checkpoint = run_.append_checkpoint(0, {1, 2, 3, 4}, quorum);
    run_.cosign_checkpoint(checkpoint, {0, 1, 2, 3, 4});
    run_[0].advance_commit(checkpoint, 0b11111, {});
    if (checkpoint.id.index == 2) run_[3].advance_commit(checkpoint, 0b11111, {});
  }
  run_.append_checkpoint(0, {3}, Quorum{old_voters, new_voters});
  run_.elect_leader(3, 2, {1, 2, 4});
  run_.append_checkpoint(3, {}, Quorum{new_voters, new_voters});
  expect_violation(Step::append_frame, "can_change_quorum", 3);
}

TEST_F(RunningLedgerGuardTest, RefusesAFrameThatSpansACheckpoint) {
  run_[0].append_frame(1000);
  run_.append_checkpoint(0, {});
  run_[0].append_frame(2000);
  run_[1].accept_frame({1, 1}, {1, 2000}, nullptr, {});
  expect_violation(Step::accept_frame, "was_appended", 1);
}

TEST_F(RunningLedgerGuardTest, RefusesARestartWithAnEmptyStateAfterTheSignerWasLost) {
  run_.restart_without_signer(1, nonce);
  run_.restart_replica(1, {});
  expect_violation(Step::restart, "is_signer_between", 1);
}

TEST_F(RunningLedgerGuardTest, RefusesARestartWithAnEmptyStateAfterTheSignerWasRestored) {
  run_[1].lose_signer(nonce, /*is_restart=*/false, {});
  restore_signer_of_r1();
  run_.restart_replica(1, {});
  expect_violation(Step::restart, "is_signer_between", 1);
}

TEST_F(RunningLedgerGuardTest, AcceptsARestartWithARestoredStateWhoseSaveWasNotRecorded) {
  run_[1].lose_signer(nonce, /*is_restart=*/false, {});
  restore_signer_of_r1();
  run_.restart_replica(1, run_[1].get_signer_state());
  expect_no_violation();
}

TEST_F(RunningLedgerGuardTest, AcceptsARestartWithAStateWhoseDiscardWasNotDurable) {
  const SignerState saved_state = run_[1].get_saved_signer_state();
  run_[1].lose_signer(nonce + 1, /*is_restart=*/false, {});
  run_.restart_replica(1, saved_state);
  expect_no_violation();
}

TEST_F(RunningLedgerGuardTest, RefusesARollbackInTheTraceOfAReplica) {
  run_.restart_replica(1, {});
  Recording recording = run_.get_recording();
  const auto restart = std::find_if(recording.rbegin(), recording.rend(), [](const RecordedEvent& recorded) {
    return recorded.event->step == Step::restart;
  });
  restart->event->step = Step::roll_back_signer;
  EXPECT_THAT(format_report(validate_recording(recording)), ::testing::HasSubstr("its latest signer state"));
}

TEST_F(RunningLedgerGuardTest, RefusesAConfirmationWithoutACommittedNonce) {
  run_.restart_replica(1, run_[1].get_saved_signer_state());
  run_[1].suspect_signer(nonce);
  run_[1].confirm_signer();
  expect_violation(Step::confirm_signer, "term", 1);
}

TEST_F(RunningLedgerGuardTest, RefusesANonceThatTheLogAlreadyHolds) {
  run_[0].append_nonce(1, nonce, 2, {});
  run_[1].lose_signer(nonce, /*is_restart=*/false, run_.cite_latest_event(0));
  expect_violation(Step::lose_signer, "was_nonce_unused", 0);
}

TEST_F(RunningLedgerGuardTest, RefusesAVoteForABallotThatItsCandidateNeverRequested) {
  run_.elect_leader(2, 2, {1});
  run_[1].send_vote({run_[1].get_term(), 2, {{1, 5}}});
  expect_violation(Step::send_vote, "was_ballot_requested", 2);
}

TEST_F(GuardTest, RefusesAFrameThatTheRecoveryDiscarded) {
  run_[3].load_recovery({1, 5});
  const Checkpoint discarded{.id = {1, 6}};
  run_[3].observe_term(1, {});
  run_[3].accept_frame({}, discarded.id, &discarded, {});
  expect_violation(Step::accept_frame, "was_appended", 3);
}

TEST_F(GuardTest, RefusesAReplicaThatResumesFromAnotherCheckpoint) {
  run_[3].load_recovery({1, 5});
  run_[4].load_recovery({1, 4});
  expect_violation(Step::load_recovery, "was_recovery_shared", 4);
}

// r3 holds the checkpoints 1.2, 1.3, 2.4 and 2.5, and recoveries have resumed from 1.3 and 2.5.
class RecoveredLedgerGuardTest : public GuardTest {
 protected:
  RecoveredLedgerGuardTest() {
    run_[3].load_recovery({2, 5});
    run_[3].load_earlier_recovery({1, 3});
    run_[3].load_earlier_recovery({});
    run_[3].observe_term(2, {});
    Checkpoint checkpoint;
    for (const EntryId id : {EntryId{1, 2}, EntryId{1, 3}, EntryId{2, 4}, EntryId{2, 5}}) {
      const EntryId previous_id = std::exchange(checkpoint.id, id);
      run_[3].accept_frame(previous_id, id, &checkpoint, {});
    }
    run_[3].sync_log(checkpoint.id, checkpoint.id.index);
    run_[3].advance_commit(checkpoint, old_voters, {});
  }
};

TEST_F(RecoveredLedgerGuardTest, AcceptsInvalidForEachResumeCheckpointAfterTheCheckerHasPrunedIt) {
  for (int count = 0; count < 20'000; ++count) {
    run_[3].answer_status({1, 3}, EntryStatus::invalid);
    run_[3].answer_status({2, 5}, EntryStatus::invalid);
  }
  expect_no_violation();
}

TEST_F(RecoveredLedgerGuardTest, RefusesInvalidForACommittedCheckpointBeforeTheFirstRecovery) {
  run_[3].answer_status({1, 2}, EntryStatus::invalid);
  expect_violation(Step::answer_status, "get_entry_status", 3);
}

TEST_F(RecoveredLedgerGuardTest, RefusesInvalidForACommittedCheckpointBetweenTheRecoveries) {
  run_[3].answer_status({2, 4}, EntryStatus::invalid);
  expect_violation(Step::answer_status, "get_entry_status", 3);
}

TEST_F(RecoveredLedgerGuardTest, RefusesAnEarlierRecoveryThatAnotherReplicaLacks) {
  run_[4].load_recovery({2, 5});
  run_[4].load_earlier_recovery({1, 2});
  const ValidationReport report = validate_recording(run_.get_recording());
  ASSERT_EQ(report.violations.size(), 1) << format_report(report);
  EXPECT_THAT(report.violations[0].condition, ::testing::HasSubstr("was_earlier_recovery_shared"));
  EXPECT_TRUE(report.violations[0].is_unattributed());
}

TEST_F(GuardTest, RefusesTheVoteOfAReplicaThatIgnoresTheRecovery) {
  run_[3].load_recovery({1, 5});
  run_[0].start_election();
  run_[0].save_signer();
  run_[0].send_vote({run_[0].get_term(), 0});
  expect_violation(Step::send_vote, "was_recovery_reached", 0);
}

}  // namespace
}  // namespace lemark
