// Neither wall times nor Lamport times decide whether there is a violation, or to whom it is charged.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "common/temporary_directory.h"
#include "model/event_text.h"
#include "testing/test_genesis.h"
#include "trace/trace_writer.h"
#include "unit/validator/recordings.h"
#include "validator/directory_validation.h"

namespace lemark {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::vector<ReplicaId> list_charged_replicas(const ValidationReport& report) {
  std::vector<ReplicaId> replicas;
  replicas.reserve(report.violations.size());
  for (const Violation& violation : report.violations) replicas.push_back(violation.charged_replica);
  return replicas;
}

// The recording ends with a follower's accept_frame. A test delivers it, and adds events of its own.
class AttributionTest : public ::testing::Test {
 protected:
  static constexpr Timestamp correct_wall_time = 1000;

  AttributionTest() {
    recording_.resize(find_received_checkpoint(recording_, leader_) + 1);
    follower_ = recording_.back().replica;
    while (third_replica_ == leader_ || third_replica_ == follower_) ++third_replica_;
    decouple_lamport_times(recording_, 1);
  }

  void deliver_recording() {
    for (const RecordedEvent& recorded : recording_) {
      validator_.add_record(recorded.replica, {*recorded.event, correct_wall_time});
      last_events_[recorded.replica] = *recorded.event;
    }
  }

  Stamp get_future_stamp(ReplicaId replica, uint64_t distance = 1) const {
    const Stamp& stamp = last_events_.at(replica).stamp;
    return {stamp.incarnation, stamp.sequence + distance, stamp.lamport_time + distance};
  }

  void add_event(ReplicaId replica, const Cause& cause = {}, Timestamp wall_time = correct_wall_time) {
    TraceEvent& event = last_events_.at(replica);
    event = {.step = Step::reject_message,
             .state = event.state,
             .stamp = get_future_stamp(replica),
             .cause = cause};
    validator_.add_record(replica, {event, wall_time});
  }

  void fill_queue(ReplicaId replica) {
    for (uint64_t count = 0; count < Validator::max_pending_event_count; ++count) add_event(replica);
  }

  void replay_without_end_of(ReplicaId incomplete_replica) {
    const uint64_t poll = validator_.start_poll();
    for (const auto& [replica, event] : last_events_) {
      if (replica != incomplete_replica) validator_.mark_complete(replica, poll);
    }
    validator_.replay_global_parts();
  }

  ValidationReport finish_validation() {
    validator_.finish_validation();
    return validator_.get_report();
  }

  Recording recording_ = record_complete_simulation(1);
  ReplicaId leader_ = recording_[find_step(recording_, Step::append_frame)].replica;
  ReplicaId follower_ = 0;
  ReplicaId third_replica_ = 0;
  Validator validator_;
  std::map<ReplicaId, TraceEvent> last_events_;
};

class WallTimeTest : public AttributionTest, public ::testing::WithParamInterface<Timestamp> {};

TEST_P(WallTimeTest, DoesNotChargeASenderWhoseCitedEventIsNotReadYet) {
  recording_.back().event->arguments[5] ^= 1;
  // The third replica's citation then has the lowest Lamport time.
  for (RecordedEvent& recorded : recording_) {
    TraceEvent& event = *recorded.event;
    event.stamp.lamport_time = event.stamp.sequence + (recorded.replica == third_replica_ ? 0 : 1000);
    event.cause.stamp.lamport_time =
        event.cause.stamp.sequence + (event.cause.sender == third_replica_ ? 0 : 1000);
  }
  deliver_recording();
  fill_queue(follower_);
  add_event(third_replica_, {follower_, get_future_stamp(follower_)}, GetParam());
  replay_without_end_of(follower_);
  EXPECT_THAT(list_charged_replicas(validator_.get_report()), ElementsAre(leader_));
  add_event(follower_);
  EXPECT_THAT(list_charged_replicas(finish_validation()), ElementsAre(leader_));
}

INSTANTIATE_TEST_SUITE_P(All, WallTimeTest, ::testing::Values(1, 2000));

TEST_F(AttributionTest, ChargesAFalseCitationOnlyAtTheEndOfTheSendersTrace) {
  deliver_recording();
  add_event(follower_, {leader_, get_future_stamp(leader_, 10 * Validator::max_pending_event_count)});
  add_event(leader_, {follower_, last_events_.at(follower_).stamp});
  fill_queue(leader_);
  // This citation is true, and the clock of its receiver is behind.
  add_event(third_replica_, {leader_, get_future_stamp(leader_)}, 1);
  replay_without_end_of(leader_);
  EXPECT_THAT(list_charged_replicas(validator_.get_report()), ElementsAre(no_replica));
  add_event(leader_);

  Validator restored;
  restored.restore_state(validator_.encode_state());
  restored.finish_validation();
  EXPECT_THAT(list_charged_replicas(restored.get_report()), ElementsAre(leader_));
}

TEST_F(AttributionTest, ChargesNobodyForACycleOfCitationsThatEitherSenderCanHaveCaused) {
  deliver_recording();
  add_event(follower_, {leader_, get_future_stamp(leader_)});
  add_event(leader_, {follower_, last_events_.at(follower_).stamp});
  const ValidationReport report = finish_validation();
  EXPECT_EQ(report.get_verdict(), "invalid");
  ASSERT_THAT(list_charged_replicas(report), ElementsAre(no_replica));
  for (const ReplicaVerdict& verdict : report.replicas) {
    EXPECT_EQ(verdict.get_verdict(), "partial");
    EXPECT_EQ(verdict.pending_event_count, 0);
  }
  EXPECT_THAT(format_report(report), HasSubstr("the traces do not show which replica caused it"));
  EXPECT_THAT(format_report(report), HasSubstr(fmt::format("next event of r{} = ", follower_)));
  EXPECT_TRUE(describe_report(report)["violations"][0]["charged_replica"].is_null());
}

TEST_F(AttributionTest, AcceptsACitationOfALostProcessWhileTheSendersQueueIsFull) {
  validator_.report_lost_tail(leader_);
  deliver_recording();
  add_event(follower_, {leader_, {.incarnation = 1, .sequence = 1, .lamport_time = 1}});
  add_event(leader_, {follower_, last_events_.at(follower_).stamp});
  fill_queue(leader_);
  replay_without_end_of(leader_);
  const ValidationReport report = finish_validation();
  EXPECT_EQ(report.get_verdict(), "partial") << format_report(report);
}

TEST_F(AttributionTest, ChecksTheEventsOfAFormerlySilentReplicaWhateverTheirLamportTimes) {
  RecordedEvent forged = recording_.back();
  recording_.pop_back();
  forged.event->arguments[5] ^= 1;
  deliver_recording();
  validator_.set_silent(follower_, true);
  last_events_.at(third_replica_).stamp.lamport_time = uint64_t{1} << 63;
  add_event(third_replica_, {follower_, forged.event->stamp});
  replay_without_end_of(follower_);
  ASSERT_EQ(validator_.get_report().get_verdict(), "incomplete");

  // The stream returns with the cited event. The next one arrives with a later poll.
  validator_.set_silent(follower_, false);
  last_events_.at(follower_).stamp.lamport_time = forged.event->stamp.lamport_time - 1;
  add_event(follower_);
  ASSERT_EQ(finish_validation().get_verdict(), "valid");
  forged.event->stamp = get_future_stamp(follower_);
  validator_.add_event(follower_, *forged.event);
  EXPECT_THAT(list_charged_replicas(finish_validation()), ElementsAre(leader_));
}

TEST_F(AttributionTest, OfflineRunChargesOnlyTheSenderOfFalseCitationsInLongTraces) {
  // Each added event cites the one before it, so that one false citation stalls all three traces.
  std::map<ReplicaId, std::vector<TraceEvent>> traces;
  for (const RecordedEvent& recorded : recording_) traces[recorded.replica].push_back(*recorded.event);
  const std::array replicas{leader_, follower_, third_replica_};
  for (uint64_t round = 0; round < Validator::max_pending_event_count + 20'000; ++round) {
    for (size_t index = 0; index < replicas.size(); ++index) {
      const ReplicaId sender = replicas[(index + replicas.size() - 1) % replicas.size()];
      std::vector<TraceEvent>& trace = traces.at(replicas[index]);
      TraceEvent event{.step = Step::reject_message,
                       .state = trace.back().state,
                       .stamp = trace.back().stamp,
                       .cause = {sender, traces.at(sender).back().stamp}};
      ++event.stamp.sequence;
      ++event.stamp.lamport_time;
      if (sender == leader_ && round % 100 == 0) event.cause.stamp.sequence = UINT64_MAX;
      trace.push_back(event);
    }
  }
  const TemporaryDirectory root;
  for (const auto& [replica, events] : traces) {
    const std::filesystem::path directory = root.get_path() / format_replica_name(replica);
    TraceWriter writer({directory, directory.string() + ".anchor", replica}, make_replica_key(replica));
    for (const TraceEvent& event : events) writer.record_event(event);
  }
  const ValidationReport report = validate_trace_directory({.directory = root.get_path()}).report;
  EXPECT_THAT(list_charged_replicas(report), ElementsAre(leader_)) << format_report(report);
}

// Judges each event as it happens, so that at most one waits.
std::vector<ReplicaId> list_replicas_charged_in_real_order(const Recording& recording) {
  Validator validator;
  // Only a known replica can be found to have withheld a message.
  for (const RecordedEvent& recorded : recording) validator.set_silent(recorded.replica, false);
  for (const RecordedEvent& recorded : recording) {
    add_recorded_event(validator, recorded);
    if (validator.get_pending_count(recorded.replica) > 0) validator.finish_validation();
  }
  return list_charged_replicas(validator.get_report());
}

TEST(AttributionFuzzTest, ChargesOnlyTheEditedReplicaOrThoseThatTheRealOrderCharges) {
  uint64_t violation_count = 0;
  uint64_t unattributed_count = 0;
  for (uint64_t seed = 0; seed < get_seed_count(6); ++seed) {
    const Recording original = record_complete_simulation(100 * seed);
    simulation::RandomSource random(seed);
    for (int count = 0; count < 200; ++count) {
      Recording recording = original;
      RecordedEvent& edited = recording[random.draw_in_range(0, recording.size() - 1)];
      TraceEvent& event = *edited.event;
      if (event.argument_count == 0) continue;
      event.arguments[random.draw_in_range(0, event.argument_count - 1)] ^= 1U << random.draw_in_range(0, 3);
      std::vector<ReplicaId> expected = list_replicas_charged_in_real_order(recording);
      expected.push_back(edited.replica);
      decouple_lamport_times(recording, count);
      const ValidationReport report = validate_recording(recording);
      if (report.violations.empty()) continue;
      ++violation_count;
      unattributed_count += std::ranges::count(list_charged_replicas(report), no_replica);
      for (const ReplicaId replica : list_charged_replicas(report)) {
        EXPECT_TRUE(replica == no_replica || std::ranges::count(expected, replica) > 0)
            << fmt::format("seed {}, edit {} of {}, expected {}: {}", seed, count, format_event(event),
                           fmt::join(expected, ","), format_report(report));
      }
    }
  }
  fmt::print("{} of {} violations are unattributed\n", unattributed_count, violation_count);
  EXPECT_LT(unattributed_count, violation_count / 10);
}

}  // namespace
}  // namespace lemark
