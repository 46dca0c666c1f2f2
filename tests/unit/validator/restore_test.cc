// No sequence of restores gives a violation, whenever the traces are read or copied. An illegal step that
// follows the restores is still charged.

#include <gmock/gmock.h>

#include "common/clock.h"
#include "common/temporary_directory.h"
#include "simulation/random_simulation.h"
#include "testing/test_genesis.h"
#include "trace/trace_reader.h"
#include "unit/validator/restorable_cluster.h"
#include "validator/directory_validation.h"
#include "validator/live/live_validator.h"

namespace lemark {
namespace {

using Copies = std::array<MachineState, 3>;

// A RestorableCluster and its readers. The live validator's timeouts count calls of advance_clock.
class RestoreRun {
 public:
  RestoreRun() {
    create_directories(get_state_directory());
    restart_validator();
    read_all_traces();
    validator_->save_checkpoint();
  }

  RestorableCluster& get_cluster() { return cluster_; }
  LiveValidator& get_validator() { return *validator_; }

  // It resumes from its latest checkpoint.
  void restart_validator() {
    validator_.emplace(LiveValidatorOptions{.state_directory = get_state_directory(),
                                            .poll_interval = Duration(1),
                                            .replay_timeout = Duration(3),
                                            .silence_timeout = Duration(5),
                                            .checkpoint_interval = std::chrono::hours(1)},
                       history_, make_test_key("validator"));
    streams_ = {};
  }

  // Answers one poll as TraceStreamer does, and returns it. `stops_at_header` ends the answer before the
  // first event of the last segment.
  PollRequest answer_poll(ReplicaId replica, size_t max_chunk_count = SIZE_MAX,
                          bool stops_at_header = false) {
    const MachineState& machine = cluster_.get_machine(replica);
    const std::filesystem::path directory = root_.get_path() / format_replica_name(replica);
    machine.write_segments(directory);
    Stream& stream = streams_.at(replica);
    const bool is_new = std::exchange(stream.incarnation, cluster_.get_incarnation(replica)) !=
                        cluster_.get_incarnation(replica);
    if (is_new) stream.number = validator_->open_stream(replica, make_replica_key(replica).get_public_key());
    PollRequest request = validator_->wait_for_poll(replica, stream.number).value();
    // So that a pause of this process makes no answer stale.
    request.start_time = get_current_timestamp() + Duration(std::chrono::hours(1)).count();
    if (is_new) {
      stream.position = find_resume_position(directory, machine.get_end().file_number, request.position,
                                             request.incarnation);
    }
    TraceReader reader(directory, stream.position);
    TracePosition end = machine.get_end();
    const Bytes& records = machine.segments.rbegin()->second;
    if (stops_at_header) end.offset = records[0] + records[records[0]];
    PollAnswer answer;
    while (answer.chunks.size() < max_chunk_count) {
      TraceChunk chunk = reader.read_chunk(2 * max_trace_record_bytes, end);
      answer.is_complete = chunk.records.empty() && !stops_at_header;
      if (chunk.records.empty()) break;
      answer.chunks.push_back(std::move(chunk));
    }
    stream.position = reader.get_position();
    validator_->add_answer(replica, request, answer);
    return request;
  }

  ValidationReport read_all_traces() {
    for (int round = 0; round < 3; ++round) {
      for (const ReplicaId replica : RestorableCluster::replicas) answer_poll(replica);
    }
    return validator_->get_status().report;
  }

  Copies copy_traces() { return {cluster_.get_machine(0), cluster_.get_machine(1), cluster_.get_machine(2)}; }

  // With `uses_checkpoint`, each first segment is pruned, so the replay starts from the latest checkpoint.
  ValidationReport validate_copies(Copies copies, bool uses_checkpoint, bool may_continue = true) const {
    const TemporaryDirectory incident;
    const std::filesystem::path& root = incident.get_path();
    for (const ReplicaId replica : RestorableCluster::replicas) {
      if (uses_checkpoint) copies.at(replica).segments.erase(1);
      copies.at(replica).write_directories(root, replica, may_continue);
    }
    if (uses_checkpoint) copy(get_state_directory(), root / "traces/validator");
    return validate_trace_directory({root / "traces", root / "signers", collect_trusted_keys(history_)})
        .report;
  }

  ValidationReport validate_directories(bool uses_checkpoint) {
    return validate_copies(copy_traces(), uses_checkpoint, /*may_continue=*/false);
  }

  // Each reader's report, once it has read everything.
  std::vector<ValidationReport> collect_reports() {
    return {validate_directories(false), validate_directories(true), read_all_traces()};
  }

  void commit_with_confirmed_followers() {
    for (const ReplicaId follower : {1, 2}) cluster_.confirm_follower(follower);
    for (const ReplicaId follower : {1, 2}) cluster_.commit_entry(follower);
  }

  void expect_recovered_verdicts() {
    commit_with_confirmed_followers();
    for (const ValidationReport& report : collect_reports())
      EXPECT_TRUE(report.violations.empty()) << format_report(report);
    // In an earlier checkpoint, the unread events of a silent replica are late.
    validator_->save_checkpoint();
    commit_with_confirmed_followers();
    for (const ValidationReport& report : collect_reports()) {
      EXPECT_TRUE(report.violations.empty()) << format_report(report);
      EXPECT_EQ(report.get_period_verdict(), "valid") << format_report(report);
    }
  }

  void expect_charge(ReplicaId replica, const std::string& condition) {
    for (const ValidationReport& report : collect_reports()) {
      ASSERT_EQ(report.violations.size(), 1) << format_report(report);
      EXPECT_EQ(report.violations[0].charged_replica, replica) << format_report(report);
      EXPECT_THAT(report.violations[0].condition, ::testing::HasSubstr(condition));
    }
  }

 private:
  struct Stream {
    uint64_t incarnation = 0;
    uint64_t number = 0;
    TracePosition position;
  };

  std::filesystem::path get_state_directory() const { return root_.get_path() / "validator"; }

  TemporaryDirectory root_;
  ConfigurationHistory history_{make_test_genesis(3, 1)};
  RestorableCluster cluster_;
  std::optional<LiveValidator> validator_;
  std::array<Stream, 3> streams_;
};

// Generates restores, restarts and commits, between which the validator polls, times out and restarts.
class RestoreGenerator {
 public:
  RestoreGenerator(RestoreRun& run, uint64_t seed) : run_(run), random_(seed), copies_(run.copy_traces()) {
    for (const ReplicaId replica : RestorableCluster::replicas)
      snapshots_.at(replica).push_back(copies_.at(replica));
  }

  void run_step() {
    // Most faults strike one machine, so that its trace gets many branches.
    const ReplicaId follower = random_.draw_percent(80) ? 1 : 2;
    change_cluster(follower);
    if (random_.draw_percent(10)) run_.get_cluster().rotate_segment(0);
    for (const ReplicaId replica : RestorableCluster::replicas) {
      if (random_.draw_percent(8)) copies_.at(replica) = run_.get_cluster().get_machine(replica);
      if (random_.draw_percent(15)) polled_replicas_ ^= to_replica_set(replica);
    }
    for (uint64_t count = random_.draw_in_range(0, 3); count > 0; --count) advance_validator();
  }

  const Copies& get_copies() const { return copies_; }

 private:
  void change_cluster(ReplicaId follower) {
    RestorableCluster& cluster = run_.get_cluster();
    std::vector<MachineState>& snapshots = snapshots_.at(follower);
    const uint64_t choice = random_.draw_in_range(0, 9);
    if (choice < 3) return cluster.commit_entry(follower, /*is_cited=*/choice > 0);
    if (choice == 3) return cluster.confirm_follower(follower);
    if (choice == 4) return cluster.rotate_segment(follower);
    if (choice == 5) return snapshots.push_back(cluster.get_machine(follower));
    if (random_.draw_percent(50)) cluster.stop_process(follower);
    if (random_.draw_percent(50)) snapshots.push_back(cluster.get_machine(follower));
    if (random_.draw_percent(15)) copies_.at(follower) = cluster.get_machine(follower);
    if (choice == 6) return cluster.start_process(follower, /*is_reboot=*/random_.draw_percent(50));
    cluster.restore_machine(follower, snapshots[random_.draw_in_range(0, snapshots.size() - 1)]);
  }

  void advance_validator() {
    for (const ReplicaId replica : RestorableCluster::replicas) {
      if (!contains_replica(polled_replicas_, replica)) continue;
      run_.answer_poll(replica, random_.draw_percent(30) ? 1 : SIZE_MAX, random_.draw_percent(15));
    }
    run_.get_validator().advance_clock();
    if (random_.draw_percent(8)) run_.get_validator().save_checkpoint();
    if (random_.draw_percent(4)) run_.restart_validator();
  }

  RestoreRun& run_;
  simulation::RandomSource random_;
  Copies copies_;  // Each of its own time.
  std::array<std::vector<MachineState>, 3> snapshots_;
  ReplicaSet polled_replicas_ = 0b111;
};

class GeneratedRestoreTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(GeneratedRestoreTest, ChargesNobodyAndHidesNoLaterViolation) {
  RestoreRun run;
  RestoreGenerator generator(run, GetParam());
  for (int step = 0; step < 40; ++step) generator.run_step();
  for (const bool uses_checkpoint : {false, true}) {
    const ValidationReport report = run.validate_copies(generator.get_copies(), uses_checkpoint);
    EXPECT_TRUE(report.violations.empty()) << "uses_checkpoint " << uses_checkpoint << format_report(report);
  }
  run.expect_recovered_verdicts();
  run.get_cluster().forge_commit(1);
  run.read_all_traces();
  run.get_validator().save_checkpoint();
  run.expect_charge(0, "was_cosigned");
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedRestoreTest, ::testing::Range<uint64_t>(0, get_seed_count(25)));
// These have failed for different causes.
INSTANTIATE_TEST_SUITE_P(Regressions, GeneratedRestoreTest, ::testing::Values(71, 114, 792, 1489, 1694));

class SnapshotPairTest : public ::testing::Test {
 protected:
  MachineState restart_and_commit() {
    cluster_.stop_process(1);
    MachineState snapshot = cluster_.get_machine(1);
    cluster_.start_process(1, /*is_reboot=*/true);
    run_.commit_with_confirmed_followers();
    return snapshot;
  }

  void restore_and_read(const MachineState& snapshot) {
    cluster_.restore_machine(1, snapshot);
    run_.commit_with_confirmed_followers();
    run_.read_all_traces();
  }

  RestoreRun run_;
  RestorableCluster& cluster_ = run_.get_cluster();
  MachineState older_snapshot_ = restart_and_commit();
  MachineState newer_snapshot_ = restart_and_commit();
};

TEST_F(SnapshotPairTest, SkipsAProcessThatASecondRestoreBringsBack) {
  run_.read_all_traces();
  restore_and_read(older_snapshot_);
  restore_and_read(newer_snapshot_);
  run_.expect_recovered_verdicts();
}

TEST_F(SnapshotPairTest, AcceptsAProcessThatArrivesAfterItsEffects) {
  restore_and_read(older_snapshot_);
  restore_and_read(newer_snapshot_);
  run_.expect_recovered_verdicts();
}

TEST_F(SnapshotPairTest, AcceptsACopyThatEndsBeforeTheCheckpoint) {
  run_.read_all_traces();
  run_.get_validator().save_checkpoint();
  run_.commit_with_confirmed_followers();
  const Copies copies{cluster_.get_machine(0), newer_snapshot_, cluster_.get_machine(2)};
  const ValidationReport report = run_.validate_copies(copies, /*uses_checkpoint=*/true);
  EXPECT_EQ(report.get_verdict(), "partial") << format_report(report);
}

TEST_F(SnapshotPairTest, ExplainsAStallWhileTheRestoredReplicasQueueIsFull) {
  cluster_.restore_machine(1, older_snapshot_);
  run_.commit_with_confirmed_followers();
  cluster_.record_idle_events(1, Validator::max_pending_event_count + 10'000);
  const ValidationReport report = run_.validate_directories(/*uses_checkpoint=*/false);
  EXPECT_EQ(report.get_verdict(), "partial") << format_report(report);
  EXPECT_EQ(report.get_period_verdict(), "valid") << format_report(report);
}

TEST_F(SnapshotPairTest, ReadsASegmentWithoutAnEventAgain) {
  run_.read_all_traces();
  cluster_.stop_process(1);
  cluster_.start_process(1, /*is_reboot=*/false);
  run_.answer_poll(1, SIZE_MAX, /*stops_at_header=*/true);
  cluster_.restore_machine(1, newer_snapshot_);
  restart_and_commit();
  run_.expect_recovered_verdicts();
}

TEST_F(SnapshotPairTest, PermitsNoPruningByTheSegmentNumbersOfAnotherBranch) {
  run_.read_all_traces();
  run_.get_validator().save_checkpoint();
  ASSERT_GT(run_.answer_poll(1).checkpoint_file_number, 0);
  cluster_.restore_machine(1, older_snapshot_);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(run_.answer_poll(1).checkpoint_file_number, 0);
  run_.get_validator().save_checkpoint();
  EXPECT_EQ(run_.answer_poll(1).checkpoint_file_number, cluster_.get_machine(1).get_end().file_number);
}

TEST_F(SnapshotPairTest, ChargesAProcessThatRepeatsWithinOneBranch) {
  run_.read_all_traces();
  restore_and_read(older_snapshot_);
  cluster_.repeat_process_start(1);
  run_.expect_charge(1, "a process starts only once");
}

}  // namespace
}  // namespace lemark
