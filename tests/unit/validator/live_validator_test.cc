// The live validator without sockets. Its timeouts count calls of advance_clock, so no test waits for one.

#include "validator/live/live_validator.h"

#include <gmock/gmock.h>

#include "common/clock.h"
#include "common/temporary_directory.h"
#include "testing/test_genesis.h"
#include "trace/trace_file_encoder.h"
#include "unit/validator/scripted_run.h"

namespace lemark {
namespace {

// r0 leads, and has committed entry 1 with r1. The validator has checked all of that.
class LiveValidatorTest : public ::testing::Test {
 protected:
  struct Trace {
    TraceFileEncoder encoder;
    TracePosition position;
    std::vector<TraceChunk> unsent_chunks;
    size_t next_event_index = 0;  // In the recording.
    uint64_t stream_number = 0;
  };

  LiveValidatorTest() {
    run_.elect_leader(0, 1, {1});
    commit_checkpoint();
    for (const ReplicaId replica : {0, 1, 2}) {
      run_[replica];
      start_file(replica, TraceFileEnd::none);
      answer_poll(replica);
    }
  }

  void commit_checkpoint() {
    run_.cosign_checkpoint(run_.append_checkpoint(0, {1}), {0, 1});
    run_[0].advance_commit(run_[0].get_last_checkpoint(), 0b011, {});
  }

  static void append_record(Trace& trace, ByteView record) {
    trace.unsent_chunks.push_back({trace.position, to_bytes(record)});
    trace.position.offset += record.size();
  }

  // As a new process does, which also opens a new stream.
  void start_file(ReplicaId replica, TraceFileEnd previous_end) {
    Trace& trace = traces_.at(replica);
    const SigningKey key = make_replica_key(replica);
    const TraceFileHeader header{.replica = replica,
                                 .public_key = key.get_public_key(),
                                 .file_number = trace.position.file_number + 1,
                                 .previous_end = previous_end,
                                 .previous_position = trace.position,
                                 .previous_digest = trace.encoder.get_context().compute_digest()};
    trace.encoder = {};
    trace.position = {header.file_number, 0};
    append_record(trace, trace.encoder.encode_header(header));
    append_record(trace, trace.encoder.encode_seal(TraceFileEnd::none, key));
    trace.stream_number = validator_.open_stream(replica, key.get_public_key());
  }

  // Sends at most `max_event_count` of the replica's new events, and all that it has recorded unless
  // `is_complete` is false.
  void answer_poll(ReplicaId replica, size_t max_event_count = SIZE_MAX, bool is_complete = true) {
    Trace& trace = traces_.at(replica);
    const Recording& recording = run_.get_recording();
    for (; trace.next_event_index < recording.size() && max_event_count > 0; ++trace.next_event_index) {
      const RecordedEvent& recorded = recording[trace.next_event_index];
      if (recorded.replica != replica) continue;
      append_record(trace, trace.encoder.encode_event(recorded.event.value(), get_current_timestamp()));
      --max_event_count;
    }
    PollRequest request = validator_.wait_for_poll(replica, trace.stream_number).value();
    // So that a pause of this process makes no answer stale.
    request.start_time = get_current_timestamp() + Duration(std::chrono::hours(1)).count();
    validator_.add_answer(replica, request, {std::exchange(trace.unsent_chunks, {}), is_complete});
  }

  void run_without_r1(Duration duration) {
    for (; duration > Duration::zero(); duration -= LiveValidatorOptions{}.poll_interval) {
      for (const ReplicaId replica : {0, 2}) answer_poll(replica);
      validator_.advance_clock();
    }
  }

  ValidationReport get_report() { return validator_.get_status().report; }

  TemporaryDirectory directory_;
  ScriptedRun run_{0b111};
  std::array<Trace, 3> traces_;
  LiveValidator validator_{{.state_directory = directory_.get_path()},
                           ConfigurationHistory(make_test_genesis(3, 1)),
                           make_test_key("validator")};
};

TEST_F(LiveValidatorTest, ChecksTheOthersWithinASecondOfAPause) {
  commit_checkpoint();
  run_without_r1(std::chrono::milliseconds(500));
  EXPECT_GT(get_report().replicas[0].pending_event_count, 0);
  run_without_r1(std::chrono::milliseconds(200));
  EXPECT_EQ(get_report().replicas[0].pending_event_count, 0);
  EXPECT_FALSE(get_report().replicas[1].is_silent);
  answer_poll(1);
  answer_poll(1);
  EXPECT_EQ(get_report().get_verdict(), "valid");
}

TEST_F(LiveValidatorTest, DoesNotWaitForTheBacklogOfAReturningReplica) {
  for (int count = 0; count < 3; ++count) commit_checkpoint();
  validator_.close_stream(1, traces_[1].stream_number);
  run_without_r1(std::chrono::milliseconds(100));
  answer_poll(1, /*max_event_count=*/1, /*is_complete=*/false);
  commit_checkpoint();
  run_without_r1(std::chrono::milliseconds(100));
  EXPECT_EQ(get_report().replicas[0].pending_event_count, 0);
  answer_poll(1);
  EXPECT_EQ(get_report().get_verdict(), "valid");
}

// r1 needs a frame of r0, which is silent. Meanwhile r2 always has a new event that waits for the next poll
// of r3.
TEST(LiveReplayTest, RebuildsAStalledTraceWhileTheOthersAdvance) {
  ScriptedRun run(0b1111);
  Validator validator({.is_live = true});
  std::array<size_t, 4> next_indexes{};
  const auto answer_poll = [&](ReplicaId replica) {
    const uint64_t poll = validator.start_poll();
    validator.set_silent(replica, false);
    for (size_t& index = next_indexes.at(replica); index < run.get_recording().size(); ++index) {
      const RecordedEvent& recorded = run.get_recording()[index];
      if (recorded.replica == replica) validator.add_record(replica, {recorded.event.value()});
    }
    validator.mark_complete(replica, poll);
    validator.replay_global_parts();
  };
  run.elect_leader(0, 1, {1, 2, 3});
  for (const ReplicaId replica : {0, 1, 2, 3}) answer_poll(replica);
  validator.set_silent(0, true);
  run.append_checkpoint(0, {1});
  for (int round = 0; round < 3; ++round) {
    for (const auto& [sender, receiver] : {std::pair<ReplicaId, ReplicaId>(3, 2), {2, 3}}) {
      run[sender].reject_message({});
      run[receiver].reject_message(run.cite_latest_event(sender));
      answer_poll(receiver);
      answer_poll(1);
    }
  }
  EXPECT_EQ(validator.get_pending_count(1), 0);
}

// The stream of a process connects before its first event.
TEST_F(LiveValidatorTest, JudgesARestoredReplicaOnlyAfterItsSecondEvent) {
  const SignerState restored_state = run_[1].get_signer_state();
  commit_checkpoint();
  validator_.close_stream(1, traces_[1].stream_number);
  run_without_r1(std::chrono::milliseconds(100));
  traces_[1].next_event_index = run_.get_recording().size();
  start_file(1, TraceFileEnd::bounded);

  struct : TraceSink {
    void record_event(const TraceEvent& event) override { recorded_events.push_back(event); }
    std::vector<TraceEvent> recorded_events;
  } sink;
  Consensus process(1, {}, /*incarnation=*/1000, sink);
  process.restart(restored_state);
  process.suspect_signer(/*nonce=*/1);
  for (const TraceEvent& event : sink.recorded_events) {
    answer_poll(1);
    append_record(traces_[1], traces_[1].encoder.encode_event(event, get_current_timestamp()));
  }
  answer_poll(1);
  EXPECT_EQ(get_report().get_verdict(), "partial") << format_report(get_report());
}

}  // namespace
}  // namespace lemark
