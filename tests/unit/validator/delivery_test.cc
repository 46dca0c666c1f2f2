// A correct trace stays valid however its events reach the validator.

#include <gtest/gtest.h>

#include <deque>

#include "unit/validator/recordings.h"

namespace lemark {
namespace {

using simulation::RandomSource;

// Delivers a recording as live streams do: each replica's events late and in bursts, with streams that
// fall silent, and a validator that restarts from its checkpoint.
class StreamSchedule {
 public:
  explicit StreamSchedule(uint64_t seed)
      : random_(seed),
        options_{.is_live = true, .pruning_period_steps = random_.draw_log_uniform(64, 16384)} {}

  ValidationReport deliver_recording(const Recording& recording) {
    for (const RecordedEvent& recorded : recording) {
      std::deque<RecordedEvent>& events = streams_[recorded.replica].events;
      if (!recorded.event) std::erase_if(events, std::mem_fn(&RecordedEvent::is_lost));
      events.push_back(recorded);
      if (random_.draw_percent(10)) poll_stream(draw_replica());
      if (random_.draw_in_range(0, 200) == 0) toggle_silence(draw_replica());
      if (random_.draw_in_range(0, 1000) == 0) restart_validator();
    }
    for (auto& [replica, stream] : streams_) stream.is_silent = false;
    for (int round = 0; round < 3; ++round) {
      for (const auto& [replica, stream] : streams_) poll_stream(replica);
    }
    return validator_->get_report();
  }

 private:
  struct Stream {
    std::deque<RecordedEvent> events;
    bool is_silent = false;
  };

  ReplicaId draw_replica() {
    return std::next(streams_.begin(), static_cast<int>(random_.draw_in_range(0, streams_.size() - 1)))
        ->first;
  }

  void poll_stream(ReplicaId replica) {
    Stream& stream = streams_[replica];
    if (stream.is_silent) return;
    const uint64_t poll = validator_->start_poll();
    validator_->set_silent(replica, false);
    for (const RecordedEvent& recorded : std::exchange(stream.events, {})) {
      if (recorded.event) {
        validator_->add_record(replica, {*recorded.event});
      } else {
        add_recorded_event(*validator_, recorded);
      }
    }
    validator_->mark_complete(replica, poll);
    validator_->replay_global_parts();
  }

  void toggle_silence(ReplicaId replica) {
    streams_[replica].is_silent = !streams_[replica].is_silent && random_.draw_percent(50);
    if (streams_[replica].is_silent) validator_->set_silent(replica, true);
  }

  void restart_validator() {
    const Bytes state = validator_->encode_state();
    validator_ = std::make_unique<Validator>(options_);
    validator_->restore_state(state);
    for (const auto& [replica, stream] : streams_) validator_->set_silent(replica, stream.is_silent);
  }

  RandomSource random_;
  ValidatorOptions options_;
  std::unique_ptr<Validator> validator_ = std::make_unique<Validator>(options_);
  std::map<ReplicaId, Stream> streams_;
};

TEST(DeliveryTest, AcceptsOneWholeTraceAfterAnother) {
  for (uint64_t seed = 0; seed < get_seed_count(10); ++seed) {
    Recording recording = record_simulation(seed);
    const ValidationReport expected = validate_recording(recording);
    std::ranges::stable_sort(recording, {}, &RecordedEvent::replica);
    const ValidationReport report = validate_recording(recording);
    ASSERT_TRUE(report.is_valid_or_partial()) << "seed " << seed << ": " << format_report(report);
    EXPECT_EQ(report.rebuilt_step_count, 0);
    EXPECT_EQ(report.certified_index, expected.certified_index);
  }
}

void expect_no_false_alarm(bool has_decoupled_lamport_times) {
  uint64_t rebuilt_step_count = 0;
  uint64_t late_event_count = 0;
  for (uint64_t seed = 0; seed < get_seed_count(30); ++seed) {
    Recording recording = record_simulation(seed);
    if (has_decoupled_lamport_times) decouple_lamport_times(recording, seed);
    for (uint64_t schedule = 0; schedule < 4; ++schedule) {
      const ValidationReport report = StreamSchedule(4 * seed + schedule).deliver_recording(recording);
      EXPECT_TRUE(report.is_valid_or_partial()) << "seed " << seed << ": " << format_report(report);
      EXPECT_EQ(report.lost_event_count, 0) << "seed " << seed;
      for (const ReplicaVerdict& verdict : report.replicas) EXPECT_EQ(verdict.pending_event_count, 0);
      rebuilt_step_count += report.rebuilt_step_count;
      late_event_count += report.late_event_count;
    }
  }
  EXPECT_GT(rebuilt_step_count, 0);
  EXPECT_GT(late_event_count, 0);
}

TEST(DeliveryTest, RaisesNoFalseAlarmWithSilentStreamsPruningAndRestarts) { expect_no_false_alarm(false); }

TEST(DeliveryTest, RaisesNoFalseAlarmIfReplicasIgnoreEachOthersLamportTimes) { expect_no_false_alarm(true); }

TEST(DeliveryTest, BoundedTailsKeepTheVerdictOfflineAndLive) {
  uint64_t rebuilt_step_count = 0;
  for (uint64_t seed = 0; seed < get_seed_count(30); ++seed) {
    Recording recording = record_simulation_with_lost_tails(seed);
    const ValidationReport live = StreamSchedule(seed).deliver_recording(recording);
    std::ranges::stable_sort(recording, {}, &RecordedEvent::replica);
    const ValidationReport offline = validate_recording(recording);
    EXPECT_TRUE(offline.is_valid_or_partial()) << "seed " << seed << ": " << format_report(offline);
    EXPECT_EQ(live.get_verdict(), offline.get_verdict()) << "seed " << seed << ": " << format_report(live);
    if (!offline.is_valid()) continue;
    EXPECT_TRUE(offline.past_periods.empty()) << "seed " << seed;
    rebuilt_step_count += offline.rebuilt_step_count;
  }
  EXPECT_GT(rebuilt_step_count, 0);
}

TEST(DeliveryTest, ResumesFromTheNextRestartsOfPrunedTraces) {
  uint64_t valid_period_count = 0;
  for (uint64_t seed = 0; seed < get_seed_count(30); ++seed) {
    const Recording recording = record_simulation(seed);
    RandomSource random(seed);
    std::map<ReplicaId, size_t> first_indexes;
    Recording pruned;
    for (size_t index = 0; index < recording.size(); ++index) {
      const ReplicaId replica = recording[index].replica;
      const auto [entry, is_new] =
          first_indexes.try_emplace(replica, random.draw_in_range(0, recording.size() / 4));
      if (is_new) pruned.push_back({replica, std::nullopt});
      if (index >= entry->second) pruned.push_back(recording[index]);
    }
    const ValidationReport report = validate_recording(pruned);
    EXPECT_EQ(report.get_verdict(), "partial") << "seed " << seed << ": " << format_report(report);
    valid_period_count += report.get_period_verdict() == "valid" ? 1 : 0;
  }
  EXPECT_GT(valid_period_count, 0);
}

}  // namespace
}  // namespace lemark
