#pragma once

// The check inside a replica: an illegal step halts the replica before any effect of the step leaves it.
// The step of an answer is checked before it is taken, so that only the answer is withheld.

#include <functional>

#include "common/local_failure.h"
#include "model/replica_checker.h"
#include "trace/trace_writer.h"

namespace lemark {

// Passes each event to `next_sink`, and then checks it. Throws LocalFailure for an illegal step,
// and for every event after it.
class CheckedTraceSink : public TraceSink {
 public:
  CheckedTraceSink(ReplicaId replica, TraceSink& next_sink);

  void record_event(const TraceEvent& event) override;
  std::string describe_illegal_step(const TraceEvent& event) override;
  PendingBackup prepare_backup() override { return next_sink_.prepare_backup(); }
  std::function<void()> prepare_sync() override { return next_sink_.prepare_sync(); }
  // Empty until a step is illegal.
  const std::string& get_halt_reason() const { return halt_reason_; }

 private:
  ReplicaId replica_;
  TraceSink& next_sink_;
  ReplicaChecker checker_;
  std::string halt_reason_;
};

struct TraceRecorderOptions {
  std::filesystem::path directory;
  std::filesystem::path anchor_path;
  ReplicaId replica = 0;
  // Off only to measure what the check costs.
  bool check_steps = true;
  // With this, a power loss takes no event that a peer has seen, so the validator rebuilds nothing. It is off
  // because the replica thread then waits for the disk before each send (journal/lost-trace-tails.md). Turn
  // it on where traces must be complete evidence and the load is light.
  bool sync_before_send = false;
  // Called when a step is illegal, after the trace is closed and before the LocalFailure is thrown.
  std::function<void()> before_halt;
  // As in TraceWriterOptions.
  std::optional<std::vector<Bytes>> backups;
  std::optional<SavedVote> vote_without_backup;
  DiskSpace* disk_space = nullptr;
};

// The sink of a replica process: trace files, the check, and a file that keeps a halted replica halted.
class TraceRecorder : public TraceSink {
 public:
  // Throws Error(corrupt_data) if the replica has halted and no operator has acknowledged that. A halt of
  // release 1.3.0 at an answer needs no acknowledgement.
  TraceRecorder(const TraceRecorderOptions& options, const SigningKey& key);

  // These throw LocalFailure if the trace cannot be written.
  void record_event(const TraceEvent& event) override {
    escalate_error([&] { write_and_check_event(event); });
  }
  std::string describe_illegal_step(const TraceEvent& event) override {
    return options_.check_steps ? checked_sink_.describe_illegal_step(event) : "";
  }
  void prepare_send() override {
    escalate_error([&] { options_.sync_before_send ? writer_.sync_events() : writer_.prepare_send(); });
  }
  PendingBackup prepare_backup() override { return writer_.prepare_backup(); }
  std::function<void()> prepare_sync() override { return writer_.prepare_sync(); }
  void wait_for_writes() { writer_.wait_for_writes(); }
  void close_trace() { writer_.close_trace(); }

 private:
  void write_and_check_event(const TraceEvent& event);

  TraceRecorderOptions options_;
  TraceWriter writer_;
  CheckedTraceSink checked_sink_;
};

// Lets the replica of `trace_directory` start again, and returns why it had halted.
// Throws Error(not_found) if it has not halted.
std::string acknowledge_halt(const std::filesystem::path& trace_directory);

}  // namespace lemark
