#include <gmock/gmock.h>

#include "model/event_text.h"
#include "unit/validator/recordings.h"
#include "unit/validator/scripted_run.h"

namespace lemark {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

class VerdictTest : public ::testing::Test {
 protected:
  // Removes the events of `replica` from `first_index` on.
  void remove_tail(ReplicaId replica, size_t first_index) {
    recording_.erase(
        std::remove_if(recording_.begin() + static_cast<ptrdiff_t>(first_index), recording_.end(),
                       [&](const RecordedEvent& recorded) { return recorded.replica == replica; }),
        recording_.end());
  }

  static void expect_only_invalid_replica(const ValidationReport& report, ReplicaId replica) {
    EXPECT_EQ(report.get_verdict(), "invalid");
    for (const ReplicaVerdict& verdict : report.replicas) {
      EXPECT_EQ(verdict.is_charged, verdict.replica == replica) << format_report(report);
      EXPECT_EQ(verdict.pending_event_count, 0);
    }
  }

  Recording recording_ = record_complete_simulation(1);
  size_t first_frame_index_ = find_step(recording_, Step::append_frame);
  ReplicaId leader_ = recording_[first_frame_index_].replica;
};

TEST_F(VerdictTest, NamesTheStepTheConditionAndItsValuesAfterAnEdit) {
  RecordedEvent& recorded = recording_[find_step(recording_, Step::advance_commit, 5)];
  recorded.event->arguments[3] = to_replica_set(recorded.replica);
  const ValidationReport report = validate_recording(recording_);
  expect_only_invalid_replica(report, recorded.replica);
  EXPECT_THAT(format_violation(report.violations.at(0)),
              AllOf(HasSubstr(fmt::format("r{}: illegal step advance_commit", recorded.replica)),
                    HasSubstr(format_stamp(recorded.event->stamp)), HasSubstr("contains_quorum(signers, "),
                    HasSubstr(fmt::format("signers = {}", to_replica_set(recorded.replica))),
                    HasSubstr("preceding steps:\n    " + format_stamp(recorded.event->stamp).substr(0, 16))));
}

TEST_F(VerdictTest, NamesTheStepAfterAMissingOne) {
  recording_.erase(recording_.begin() + static_cast<ptrdiff_t>(find_step(recording_, Step::start_election)));
  EXPECT_THAT(format_violation(validate_recording(recording_).violations.at(0)),
              AllOf(HasSubstr("illegal step save_signer"), HasSubstr("no step is missing")));
}

TEST_F(VerdictTest, RejectsAStepThatTheCodeOmitted) {
  const size_t index = find_step(recording_, Step::save_signer);
  recording_[index].event->step = Step::reject_message;
  EXPECT_THAT(
      format_violation(validate_recording(recording_).violations.at(0)),
      AllOf(HasSubstr("illegal step send_vote"), HasSubstr("term = replicas[self].saved_signer.term")));
}

TEST_F(VerdictTest, ChargesTheSenderOfAFrameThatItsTraceLacks) {
  const size_t index = find_received_checkpoint(recording_, leader_);
  recording_.resize(index + 1);
  recording_[index].event->arguments[5] ^= 1;
  const ValidationReport report = validate_recording(recording_);
  expect_only_invalid_replica(report, leader_);
  EXPECT_EQ(report.violations.at(0).replica, recording_[index].replica);
  EXPECT_THAT(report.violations.at(0).condition, HasSubstr("was_appended"));
}

TEST_F(VerdictTest, ChargesASenderWhoseFalseCitationFormsACycle) {
  ScriptedRun run(0b111);
  run.elect_leader(0, 1, {1});
  const Checkpoint checkpoint = run.append_checkpoint(0, {1, 2});
  run.cosign_checkpoint(checkpoint, {0, 1});
  run[0].advance_commit(checkpoint, 0b011, run.cite_latest_event(1));
  Recording recording = run.get_recording();
  recording[find_received_checkpoint(recording, 0)].event->cause.stamp.sequence = run[0].get_stamp().sequence;
  expect_only_invalid_replica(validate_recording(recording), 0);
}

TEST_F(VerdictTest, ChargesASenderWhoseTraceEndsWhileItGoesOnSending) {
  remove_tail(leader_, first_frame_index_);
  expect_only_invalid_replica(validate_recording(recording_), leader_);
}

TEST_F(VerdictTest, RebuildsTheSameTailIfItWasLost) {
  const uint64_t certified_index = validate_recording(recording_).certified_index;
  const Stamp first_lost_stamp = recording_[first_frame_index_].event->stamp;
  remove_tail(leader_, first_frame_index_);
  recording_.push_back({leader_, std::nullopt});
  const ValidationReport report = validate_recording(recording_);
  ASSERT_EQ(report.get_verdict(), "partial") << format_report(report);
  EXPECT_FALSE(report.is_valid());
  EXPECT_GT(report.lost_event_count, 0);
  EXPECT_GT(report.rebuilt_step_count, 0);
  EXPECT_GT(report.certified_index, certified_index / 2);
  EXPECT_EQ(report.lost_windows.back().last_sequence, first_lost_stamp.sequence - 1);
}

TEST_F(VerdictTest, IsIncompleteWhileASilentReplicaIsCitedAndInvalidIfItReturnsWithoutTheEvents) {
  // The validator does not wait for a replica that a change of the voters has removed.
  recording_.erase(std::ranges::find(recording_, Step::stage_quorum,
                                     [](const RecordedEvent& recorded) { return recorded.event->step; }),
                   recording_.end());
  ASSERT_GT(recording_.size(), first_frame_index_);
  remove_tail(leader_, first_frame_index_);
  Validator validator({.is_live = true});
  validator.set_silent(leader_, true);
  for (const RecordedEvent& recorded : recording_) add_recorded_event(validator, recorded);
  const uint64_t poll = validator.start_poll();
  for (const ReplicaVerdict& verdict : validator.get_report().replicas) {
    if (verdict.replica != leader_) validator.mark_complete(verdict.replica, poll);
  }
  validator.replay_global_parts();
  EXPECT_EQ(validator.get_report().get_verdict(), "incomplete");
  EXPECT_FALSE(validator.get_oldest_pending_time());
  validator.set_silent(leader_, false);
  validator.finish_validation();
  expect_only_invalid_replica(validator.get_report(), leader_);
}

TEST_F(VerdictTest, KeepsAViolationInItsCheckpoint) {
  ++recording_[first_frame_index_].event->state.last_index;
  Validator validator;
  for (const RecordedEvent& recorded : recording_) add_recorded_event(validator, recorded);
  Validator restored;
  restored.restore_state(validator.encode_state());
  EXPECT_TRUE(restored.has_violation());
  EXPECT_EQ(format_report(restored.get_report()), format_report(validator.get_report()));
}

}  // namespace
}  // namespace lemark
