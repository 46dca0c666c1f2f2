#pragma once

#include "simulation/context.h"
#include "validator/validator.h"

namespace lemark::simulation {

struct RecordedEvent {
  ReplicaId replica = 0;
  std::optional<TraceEvent> event;  // Empty where the replica's trace lost its tail or was discarded.
  bool is_tail_bounded = false;
  bool is_lost = false;  // Only a live validator can have read the event, before the power loss.
};

void mark_last_events_lost(std::vector<RecordedEvent>& recording, ReplicaId replica, size_t event_count);

// Feeds the replicas' trace events to the validator, and reports a violation to the context.
class TraceMonitor {
 public:
  // With `loses_trace_tails`, events reach the validator late, and a power loss discards some.
  TraceMonitor(SimulationContext& context, bool loses_trace_tails)
      : context_(context), loses_trace_tails_(loses_trace_tails) {}

  void record_event(ReplicaId replica, const TraceEvent& event);
  // Makes the replica's events durable, and passes them to the validator.
  void flush_events(ReplicaId replica);
  // The replica has lost power. `backup_stamp` is from SimulatedHost::load_backup_stamp.
  void lose_tail(ReplicaId replica, const std::optional<Stamp>& backup_stamp);
  // The replica's next process starts a new trace directory.
  void discard_trace(ReplicaId replica);
  // A violation that the validator charges to `replica` is then no failure.
  void excuse_replica(ReplicaId replica) { excused_replica_ = replica; }
  ReplicaId get_excused_replica() const { return excused_replica_; }
  // For faults that the specification excludes. Each replica still checks its own steps.
  void stop_validation() { is_stopped_ = true; }
  // Throws SimulationFailure unless all traces are valid.
  void finish_validation();

  // Every event so far, in the order in which they happened.
  const std::vector<RecordedEvent>& get_recording() const { return recording_; }
  const Validator& get_validator() const { return validator_; }
  Stamp get_last_stamp(ReplicaId replica) const { return last_stamps_.at(replica); }

 private:
  void report_violations();

  SimulationContext& context_;
  bool loses_trace_tails_;
  bool has_unbounded_tail_ = false;
  bool is_stopped_ = false;
  ReplicaId excused_replica_ = no_replica;
  Validator validator_{{.accepts_rollbacks = true}};
  std::vector<RecordedEvent> recording_;
  size_t reported_violation_count_ = 0;
  std::array<Stamp, max_replica_count> last_stamps_{};
  std::map<ReplicaId, std::vector<TraceEvent>> unsynced_events_;
};

}  // namespace lemark::simulation
