// A gap in a trace excuses only the messages that it can hide, and only until it has ended.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "unit/validator/scripted_run.h"

namespace lemark {
namespace {

// r0 and r1 have co-signed entry 1, which r2 lacks.
class GapTest : public ::testing::Test {
 protected:
  GapTest() {
    run_.elect_leader(0, 1, {1});
    run_.cosign_checkpoint(run_.append_checkpoint(0, {1}), {0, 1});
    run_[0].advance_commit(run_[0].get_last_checkpoint(), 0b011, {});
  }

  // Returns the cause of r1's answer.
  Cause request_barrier_answer(ReplicaId requester) {
    run_[requester].start_barrier(1);
    run_[1].answer_barrier(requester, 1, run_.cite_latest_event(requester));
    return run_.cite_latest_event(1);
  }

  ValidationReport validate_run() const { return validate_recording(run_.get_recording()); }

  ScriptedRun run_{0b111};
};

TEST_F(GapTest, RefusesAStaleBarrierAnswerAfterAPowerLoss) {
  run_.cut_power(1, 0);
  run_[1].accept_frame({}, {1, 1}, &run_[0].get_last_checkpoint(), {});
  run_[1].sync_log({1, 1}, 1);
  const Cause answer = request_barrier_answer(2);
  run_[2].confirm_barrier(1, {}, answer);
  const ValidationReport report = validate_run();
  ASSERT_EQ(report.get_period_verdict(), "invalid");
  EXPECT_THAT(report.violations[0].condition, ::testing::HasSubstr("was_barrier_answered"));
  EXPECT_EQ(report.violations[0].charged_replica, 1);
}

TEST_F(GapTest, AcceptsAnAnswerToASuspendedBarrierOnlyForThatBarrier) {
  run_[0].start_barrier(1);
  run_[0].suspend_barrier();
  run_[0].start_barrier(2);
  run_[0].suspend_barrier();
  run_[1].answer_barrier(0, 1, run_.cite_latest_event(0));
  run_[0].resume_barrier(1);
  run_[0].confirm_barrier(1, {1, 1}, run_.cite_latest_event(1));
  EXPECT_THAT(validate_run().violations, ::testing::IsEmpty());
  run_[0].resume_barrier(2);
  run_[0].confirm_barrier(1, {1, 1}, run_.cite_latest_event(1));
  const ValidationReport report = validate_run();
  ASSERT_EQ(report.get_verdict(), "invalid");
  EXPECT_THAT(report.violations[0].condition, ::testing::HasSubstr("was_barrier_answered"));
}

TEST_F(GapTest, StartsThePeriodAfterTheLastMessageFromALostTail) {
  const Cause answer = request_barrier_answer(0);
  run_.cut_power(1, 1);
  run_[0].confirm_barrier(1, {1, 1}, answer);
  EXPECT_EQ(validate_run().get_period_verdict(), "partial");
  run_.append_checkpoint(0, {});
  const ValidationReport report = validate_run();
  EXPECT_EQ(report.get_verdict(), "partial");
  EXPECT_EQ(report.get_period_verdict(), "valid");
  EXPECT_EQ(report.period.event_count, 1);
}

TEST_F(GapTest, PeriodIsPartialUntilTheReplicaHasRestarted) {
  Recording recording = run_.get_recording();
  recording.push_back({1, std::nullopt});
  run_.append_checkpoint(0, {});
  recording.push_back(run_.get_recording().back());
  EXPECT_EQ(validate_recording(recording).get_period_verdict(), "partial");
}

TEST_F(GapTest, GivesAVerdictForEachPeriod) {
  for (int gap_count = 0; gap_count < 2; ++gap_count) {
    run_.cut_power(1, 0);
    run_.append_checkpoint(0, {});
    run_.cut_power(1, 0);
    for (uint64_t count = 0; count < PeriodHistory::min_checked_event_count; ++count)
      run_.append_checkpoint(0, {});
  }
  run_[0].advance_commit(run_[0].get_last_checkpoint(), 0b001, {});
  const nlohmann::ordered_json report = describe_report(validate_run());
  std::vector<std::string> verdicts;
  for (const auto& period : report.at("periods")) verdicts.push_back(period.at("verdict"));
  EXPECT_THAT(verdicts, ::testing::ElementsAre("valid", "partial", "valid", "partial", "invalid"));
}

TEST(PeriodHistoryTest, MergesTheOldestPeriodsWithoutImprovingTheirVerdict) {
  PeriodHistory periods;
  Timestamp time = 0;
  for (size_t gap_count = 0; gap_count < PeriodHistory::max_past_period_count; ++gap_count) {
    for (uint64_t count = 0; count < PeriodHistory::min_checked_event_count; ++count)
      periods.add_checked_event(++time);
    periods.add_unchecked_event(++time);
  }
  ASSERT_EQ(periods.get_past_periods().size(), PeriodHistory::max_past_period_count);
  EXPECT_FALSE(periods.get_past_periods().front().is_fully_checked);
  uint64_t event_count = 0;
  for (const Period& period : periods.get_past_periods()) {
    EXPECT_EQ(period.start_time, event_count + 1);
    event_count += period.event_count;
  }
  EXPECT_EQ(event_count, time);
}

TEST(PeriodHistoryTest, KeepsTheTimesOfUncheckedEventsOutOfFullyCheckedPeriods) {
  PeriodHistory periods;
  for (const Timestamp time : {10, 50}) periods.add_checked_event(time);
  for (const Timestamp time : {40, 60, 30}) periods.add_unchecked_event(time);
  periods.add_checked_event(55);
  ASSERT_EQ(periods.get_past_periods().size(), 2);
  EXPECT_EQ(periods.get_past_periods()[0].start_time, 10);
  EXPECT_EQ(periods.get_past_periods()[0].end_time, 30);
  EXPECT_EQ(periods.get_past_periods()[1].start_time, 30);
  EXPECT_EQ(periods.get_past_periods()[1].end_time, 60);
  EXPECT_EQ(periods.get_current_period().start_time, 60);
}

TEST_F(GapTest, IsNotValidIfOnlyTheRestartOfAStoppedReplicaExplainsAFrame) {
  run_[2].start_barrier(1);
  Validator validator({.is_live = true});
  validator.set_stopped_replicas(0b100);
  validator.set_silent(2, true);
  const Checkpoint forged{.id = {2, 2}};
  run_[1].observe_term(2, {});
  run_[1].accept_frame({1, 1}, forged.id, &forged, {});
  for (const RecordedEvent& recorded : run_.get_recording()) add_recorded_event(validator, recorded);
  for (const ReplicaId replica : ScriptedRun::Replicas{0, 1})
    validator.mark_complete(replica, validator.start_poll());
  validator.replay_global_parts();
  EXPECT_EQ(validator.get_report().rebuilt_step_count, 1);
  EXPECT_EQ(validator.get_report().get_verdict(), "partial");
}

TEST_F(GapTest, IsValidOnceTheRestartedOneOfTwoStoppedReplicasHasStreamed) {
  run_[2].start_barrier(1);
  Validator validator({.is_live = true});
  for (const RecordedEvent& recorded : run_.get_recording()) add_recorded_event(validator, recorded);
  const size_t delivered_count = run_.get_recording().size();
  validator.set_stopped_replicas(0b1100);
  for (const ReplicaId replica : ScriptedRun::Replicas{2, 3}) validator.set_silent(replica, true);
  run_.restart_replica(2, {});
  run_.elect_leader(1, 2, {2});
  const auto deliver_events = [&](const ScriptedRun::Replicas& replicas) {
    for (const RecordedEvent& recorded : std::span(run_.get_recording()).subspan(delivered_count)) {
      if (std::ranges::count(replicas, recorded.replica) > 0) add_recorded_event(validator, recorded);
    }
    for (const ReplicaId replica : replicas) validator.mark_complete(replica, validator.start_poll());
    validator.replay_global_parts();
  };
  deliver_events({0, 1});
  EXPECT_FALSE(validator.get_report().replicas.back().is_valid());
  validator.set_silent(2, false);
  deliver_events({2});
  EXPECT_EQ(validator.get_report().get_verdict(), "valid") << format_report(validator.get_report());
}

TEST_F(GapTest, KeepsNothingOfBarriersThatWereSuspendedAtARestart) {
  auto measure_state_after_restarts = [&, nonce = uint64_t{0}]() mutable {
    for (int restart_count = 0; restart_count < 300; ++restart_count) {
      run_[2].start_barrier(++nonce);
      run_[2].suspend_barrier();
      run_.restart_replica(2, {});
    }
    Validator validator;
    for (const RecordedEvent& recorded : run_.get_recording()) add_recorded_event(validator, recorded);
    EXPECT_TRUE(validator.get_report().is_valid());
    return validator.encode_state().size();
  };
  const size_t initial_size = measure_state_after_restarts();
  EXPECT_EQ(measure_state_after_restarts() - initial_size, 300 * encode_fields(Incarnation{}).size());
}

TEST_F(GapTest, KeepsTheGrantsForAnUnconfirmedCandidateWhoseStartIsLate) {
  Validator validator({.is_live = true});
  for (const RecordedEvent& recorded : run_.get_recording()) add_recorded_event(validator, recorded);
  const size_t delivered_count = run_.get_recording().size();
  run_.restart_replica(0, run_[0].get_saved_signer_state());
  run_[0].suspect_signer(7);
  run_[0].accept_frame({}, {1, 1}, &run_[1].get_last_checkpoint(), {});
  run_[0].sync_log({1, 1}, 1);
  run_.elect_leader(0, 2, {1, 2});
  const auto events = std::span(run_.get_recording()).subspan(delivered_count);
  const auto deliver_candidate_events = [&](std::span<const RecordedEvent> recorded_events) {
    for (const RecordedEvent& recorded : recorded_events) {
      if (recorded.replica == 0) add_recorded_event(validator, recorded);
    }
    validator.finish_validation();
  };
  validator.set_silent(0, true);
  for (const RecordedEvent& recorded : events) {
    if (recorded.replica != 0) add_recorded_event(validator, recorded);
  }
  for (const ReplicaId voter : ScriptedRun::Replicas{1, 2})
    validator.mark_complete(voter, validator.start_poll());
  validator.replay_global_parts();
  validator.set_silent(0, false);
  deliver_candidate_events(events.first(events.size() - 1));
  deliver_candidate_events(events.last(1));
  EXPECT_THAT(validator.get_violations(), ::testing::IsEmpty()) << format_report(validator.get_report());
  EXPECT_GT(validator.get_report().late_event_count, 0);
}

// r0 counts a co-signature of r1 for entry 2, while the live validator gets no event of r1.
class SilentSignerTest : public GapTest {
 protected:
  ValidationReport commit_during_silence(bool has_signed, bool has_successor = false) {
    Validator validator({.is_live = true});
    for (const RecordedEvent& recorded : run_.get_recording()) add_recorded_event(validator, recorded);
    const size_t delivered_count = run_.get_recording().size();
    const Checkpoint checkpoint = run_.append_checkpoint(0, {1});
    if (has_signed) run_.cosign_checkpoint(checkpoint, {1});
    run_.cosign_checkpoint(checkpoint, {0});
    run_[0].advance_commit(checkpoint, 0b011, {});
    const auto deliver_trace = [&](Validator& target, ReplicaId replica) {
      for (const RecordedEvent& recorded : std::span(run_.get_recording()).subspan(delivered_count)) {
        if (recorded.replica == replica && !(has_successor && replica == 1))
          add_recorded_event(target, recorded);
      }
      target.mark_complete(replica, target.start_poll());
      target.replay_global_parts();
    };
    validator.set_silent(1, true);
    deliver_trace(validator, 0);
    EXPECT_EQ(validator.get_report().get_period_verdict(), "partial");
    Validator restarted({.is_live = true});
    restarted.restore_state(validator.encode_state());
    if (has_successor) restarted.start_successor(1, /*is_tail_lost=*/false);
    deliver_trace(restarted, 1);
    return restarted.get_report();
  }
};

TEST_F(SilentSignerTest, IsValidOnceTheTraceShowsTheCosignature) {
  EXPECT_EQ(commit_during_silence(/*has_signed=*/true).get_verdict(), "valid");
}

TEST_F(SilentSignerTest, ChargesALeaderThatCommittedAlone) {
  const ValidationReport report = commit_during_silence(/*has_signed=*/false);
  ASSERT_EQ(report.get_verdict(), "invalid");
  EXPECT_EQ(report.violations[0].charged_replica, 0);
  EXPECT_EQ(report.violations[0].record->event.step, Step::advance_commit);
}

TEST_F(SilentSignerTest, IsPartialIfAnEarlierHolderOfTheIdMayHaveCosigned) {
  EXPECT_EQ(commit_during_silence(/*has_signed=*/false, /*has_successor=*/true).get_verdict(), "partial");
}

TEST(LagTest, AReplicasClockCountsOnlyWhereTheValidatorsClockAgrees) {
  ScriptedRun run(0b11);
  run[0].reject_message(run.cite_latest_event(1));
  for (const auto& [wall_time, expected_time] :
       std::map<Timestamp, Timestamp>{{5, 100}, {150, 150}, {900, 100}}) {
    Validator validator;
    validator.set_record_times(100, 200);
    for (const RecordedEvent& recorded : run.get_recording()) {
      if (recorded.replica == 0) validator.add_record(0, {*recorded.event, wall_time});
    }
    validator.replay_global_parts();
    EXPECT_EQ(validator.get_oldest_pending_time(), expected_time);
  }
}

TEST(RecoveredLedgerTest, LiveValidatorDoesNotAwaitTheVotersFromBeforeTheRecovery) {
  ScriptedRun run(0b00111);
  for (const ReplicaId replica : ScriptedRun::Replicas{3, 4}) run[replica].load_recovery({1, 5});
  run[3].reject_message(run.cite_latest_event(4));
  Validator validator({.is_live = true});
  // The replay of r3 stalls until the trace of r4 arrives.
  for (const ReplicaId replica : ScriptedRun::Replicas{3, 4}) {
    for (const RecordedEvent& recorded : run.get_recording()) {
      if (recorded.replica == replica) add_recorded_event(validator, recorded);
    }
  }
  EXPECT_EQ(validator.get_known_replicas(), 0b11000);
}

}  // namespace
}  // namespace lemark
