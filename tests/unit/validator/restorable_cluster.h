#pragma once

// Three correct replicas with trace files. r0 leads, and the machines of r1 and r2 can be restored.

#include "trace/trace_file_encoder.h"
#include "unit/validator/scripted_run.h"

namespace lemark {

// A copy of it is a snapshot of the machine's disks.
struct MachineState {
  std::map<uint64_t, Bytes> segments;
  TraceFileEncoder encoder;
  SignerState signer;
  bool is_stopped = false;

  TracePosition get_end() const { return {segments.rbegin()->first, segments.rbegin()->second.size()}; }
  // Replaces the content of `directory` by the segments.
  void write_segments(const std::filesystem::path& directory) const;
  // Writes `root`/traces/rN and `root`/signers/rN. With `is_copy`, the anchor shows that the trace may
  // continue.
  void write_directories(const std::filesystem::path& root, ReplicaId replica, bool is_copy) const;
};

class RestorableCluster {
 public:
  static constexpr std::array<ReplicaId, 3> replicas{0, 1, 2};

  RestorableCluster();

  // r0 commits an entry with the co-signature of `follower`, which it cites unless `is_cited` is false.
  void commit_entry(ReplicaId follower, bool is_cited = true);
  // Commits the follower's nonce, if it is unconfirmed.
  void confirm_follower(ReplicaId follower);
  void record_idle_events(ReplicaId replica, size_t event_count);
  void rotate_segment(ReplicaId replica);
  void stop_process(ReplicaId follower);
  // Without `is_reboot`, a running process is killed.
  void start_process(ReplicaId follower, bool is_reboot);
  void restore_machine(ReplicaId follower, const MachineState& snapshot);
  // Records the process's first two events again, as only a bad replica does.
  void repeat_process_start(ReplicaId follower);

  const MachineState& get_machine(ReplicaId replica);
  // Changes with each process.
  uint64_t get_incarnation(ReplicaId replica) { return run_[replica].get_stamp().incarnation; }
  // r0 counts a co-signature that `follower` has not made.
  void forge_commit(ReplicaId follower);

 private:
  void write_new_events();
  void append_event(ReplicaId replica, const TraceEvent& event);
  void append_seal(ReplicaId replica, TraceFileEnd end);
  void start_segment(ReplicaId replica, uint64_t number, TraceFileEnd previous_end);
  void replicate_log(ReplicaId follower);

  ScriptedRun run_{0b111};
  std::array<MachineState, 3> machines_;
  std::vector<Checkpoint> log_;
  size_t written_event_count_ = 0;
  uint64_t nonce_count_ = 0;
};

}  // namespace lemark
