#pragma once

// Replays the replicas' events on the specification. It uses no files, threads or clocks.
//
// An event is checked in two parts. Its local part is checked on arrival. Its global part is replayed once
// the event that it cites has been replayed and its was_* guards hold; each such order is a behaviour of the
// specification. An event that still waits when all its causes must have arrived is either explained by a
// gap in a trace (spec/gaps.m) or a violation. No clock decides to whom a violation is charged.

#include <functional>
#include <memory>

#include "validator/replica_trace.h"
#include "validator/report.h"

namespace lemark {

struct ValidatorOptions {
  // A cited replica without a trace is silent. Otherwise it is charged.
  bool is_live = false;
  // The history keeps the checkpoints of at least this many steps.
  uint64_t pruning_period_steps = uint64_t{1} << 20;
  // Called with the wall time of each event whose check is complete.
  std::function<void(Timestamp)> observe_replay;
  // For the simulator, which knows when it has rolled a replica back. No replica records that step.
  bool accepts_rollbacks = false;
  // Otherwise, whether a start without a confirmed signer state may follow a restore of the machine.
  bool infers_rollbacks = false;
};

class Validator {
 public:
  // A caller stops reading a replica's trace while this many of its events await replay.
  static constexpr uint64_t max_pending_event_count = 250'000;

  explicit Validator(ValidatorOptions options = {}) : options_(std::move(options)) {}

  // Each replica's events arrive in their order. The interleaving of replicas is free.
  void add_event(ReplicaId replica, const TraceEvent& event);
  // Declares that events may be missing after the replica's last one. Its next is a process start. If it has
  // no event yet, those before its next process start are skipped.
  void report_lost_tail(ReplicaId replica);
  // As report_lost_tail, but the events before the replica's next process start are always skipped.
  void report_pruned_events(ReplicaId replica);
  // Declares that the next events may be of another branch of the trace, as after a restore. The
  // processes that have arrived so far are skipped if they arrive again.
  void report_rewind(ReplicaId replica) { get_trace(replica).add_rewind(); }
  // Declares that the replica's events end where its trace was copied, and that it may have recorded more. If
  // the replay then stalls, that end is a lost tail.
  void report_copied_tail(ReplicaId replica) { copied_tails_ |= to_replica_set(replica); }
  // As report_copied_tail, but the last process has stopped, so only a later one can have recorded more.
  void report_stopped_copy(ReplicaId replica) { stopped_copies_ |= to_replica_set(replica); }
  // Sets the replicas that an earlier configuration has, and the latest one lacks.
  void set_removed_replicas(ReplicaSet replicas) { removed_replicas_ = replicas; }
  // Declares that `replica` was removed before the IDs in `peers` passed to their latest holders. Its events
  // then prove nothing about those.
  void set_earlier_peers(ReplicaId replica, ReplicaSet peers) { earlier_peers_.at(replica) = peers; }
  // As report_lost_tail, but every event before the last save of the signer state has been added.
  void report_bounded_tail(ReplicaId replica) { get_trace(replica).add_bounded_tail(); }
  // Declares that no anchor confirms the end of one of the replica's processes, so that the host may have
  // edited its unsealed events or removed uncited ones.
  void report_unconfirmed_tail(ReplicaId replica) { get_trace(replica).add_unconfirmed_tail(); }
  // Declares that the replica's further events are those of a new replica with the same ID. `is_tail_lost`
  // says that events of the earlier one may be missing.
  void start_successor(ReplicaId replica, bool is_tail_lost);
  // Declares that every event so far has arrived, and judges those that wait. More may be added later.
  void finish_validation();

  bool has_violation() const { return !violations_.empty(); }
  const std::vector<Violation>& get_violations() const { return violations_; }
  ValidationReport get_report() const;

  // The parts of add_event and finish_validation, for callers that read traces in chunks.
  void add_record(ReplicaId replica, const TraceRecord& record);
  void replay_global_parts();
  // Returns the number of a new poll. Call it before reading a trace.
  uint64_t start_poll() { return ++latest_poll_; }
  // Declares that a read which began after start_poll returned `poll` has reached the end of the trace.
  void mark_complete(ReplicaId replica, uint64_t poll);
  // Declares that the events added from now on were recorded between these times, by the caller's clock. One
  // whose replica's clock says otherwise gets `earliest_time`.
  void set_record_times(Timestamp earliest_time, Timestamp latest_time) {
    earliest_record_time_ = earliest_time;
    latest_record_time_ = latest_time;
  }
  // The others do not wait for a silent replica. Its messages are rebuilt from their records.
  void set_silent(ReplicaId replica, bool is_silent) { get_trace(replica).is_silent = is_silent; }
  // Sets the replicas whose traces are empty or end with a clean stop. Their silence alone keeps the verdict.
  void set_stopped_replicas(ReplicaSet replicas) { stopped_replicas_ = replicas; }
  // Records that the replica's trace cannot be read or is not authentic.
  void reject_trace(ReplicaId replica, std::string reason);
  // Records a violation that is charged to nobody, unless one with this `condition` exists.
  void report_missing_checkpoint(std::string condition);

  bool is_rejected(ReplicaId replica) { return get_trace(replica).is_rejected; }
  // Whether the replica's next events to arrive may precede events that were replayed without them.
  bool expects_late_events(ReplicaId replica) { return get_trace(replica).expects_late_events(); }
  // The process that the replica's next event may continue.
  std::optional<uint64_t> find_current_incarnation(ReplicaId replica) {
    const ReplicaTrace& trace = get_trace(replica);
    if (trace.incarnations.empty() || trace.is_skipping_to_process_start()) return std::nullopt;
    return trace.incarnations.back().id;
  }
  uint64_t get_pending_count(ReplicaId replica) { return get_trace(replica).queue.get_pending_count(); }
  // The replicas that have a trace, or are cited.
  ReplicaSet get_known_replicas() const;
  // The replicas that must have a trace: the voters of genesis, unless a disaster recovery has replaced them.
  ReplicaSet get_expected_replicas() const {
    return global_state_.history.resume_term == 0 ? global_state_.history.genesis_voters : 0;
  }
  // Whether governors added and removed the replica, and it has no event and is not cited.
  bool is_unstarted_replica(const ReplicaVerdict& verdict) const {
    return verdict.is_replaced && verdict.is_valid() && verdict.event_count == 0 &&
           !contains_replica(get_expected_replicas(), verdict.replica);
  }
  // The wall time of the oldest event of `replicas` that awaits replay.
  std::optional<Timestamp> get_oldest_pending_time(ReplicaSet replicas = ~ReplicaSet{0}) const;

  Bytes encode_state() const;
  // The validator must be new.
  void restore_state(ByteView state, uint32_t version = model::state_version);

 private:
  ReplicaTrace& get_trace(ReplicaId replica) {
    return replica < max_replica_count && traces_by_id_[replica] ? *traces_by_id_[replica]
                                                                 : create_trace(replica);
  }
  [[gnu::noinline]] ReplicaTrace& create_trace(ReplicaId replica);
  // Creates the trace if the replica has none, as a silent one in a live validator.
  ReplicaTrace& get_cited_trace(ReplicaId replica);
  bool is_replaced(ReplicaId replica) const { return contains_replica(removed_replicas_, replica); }
  void check_locally(ReplicaTrace& trace, const TraceEvent& event);

  bool replay_ready_events(ReplicaTrace& trace);
  CitationStatus match_cause(const TraceEvent& event);
  bool is_global_guard_true(const ReplicaTrace& trace, const TraceEvent& event) const;
  // Whether the event cites nothing, a replayed event or a bounded tail.
  bool is_cause_checked(const TraceEvent& event);
  // `is_checked` is false if the event consumes a message that only a gap explains.
  void replay_next_event(ReplicaTrace& trace, bool is_checked);

  // These are in stalls.cc. A result of true means that the replay can go on.
  bool resolve_stall();
  std::tuple<bool, uint64_t, ReplicaId> get_attempt_order(const ReplicaTrace& trace);
  bool try_rebuild_earliest_event();
  void judge_stalled_traces(const std::vector<ReplicaTrace*>& stalled_traces);
  // Whether the next event cites one that may be in the part of its sender's trace that is not read yet.
  bool is_cause_unread(const ReplicaTrace& trace);
  // Whether the next event cites a missing event, which may be in a lost tail of its sender, or precede a
  // rollback that the replay has reached.
  bool may_cite_lost_process(const ReplicaTrace& trace);
  bool cites_process_after_stopped_copy(const ReplicaTrace& trace);
  bool try_open_copied_tails(const std::vector<ReplicaTrace*>& stalled_traces);
  // Reports the end of the trace as a lost tail, once, if the trace is a copy.
  bool try_open_copied_tail(ReplicaTrace& trace);
  bool is_waiting_for_cause(const ReplicaTrace& trace);
  bool is_citation_false(const ReplicaTrace& trace);
  // False if the next event may be legal, and only waits for the events of another stalled trace.
  bool can_judge_next_event(const ReplicaTrace& trace);
  // The stalled replicas whose next event the citations do not order after the next event of `trace`.
  ReplicaSet find_possible_predecessors(const ReplicaTrace& trace);
  // Whether unknown events of `replicas` could make the next event's global guard true. Empty if a value is
  // out of range, which no events explain.
  std::optional<bool> can_gaps_explain(const ReplicaTrace& trace, ReplicaSet replicas) const;
  // Rebuilds the messages of the next event in `state`, and returns whether the gaps explain them all.
  // Without `open_gaps`, only bounded tails may explain them.
  bool assume_messages(model::GlobalState& state, std::optional<ReplicaSet> open_gaps,
                       const ReplicaTrace& trace) const;
  void add_silent_voters();
  bool try_rebuild(ReplicaTrace& trace);
  void mark_assumed_restarts();
  bool try_accept_cause(ReplicaTrace& trace);
  void reject_next_event(ReplicaTrace& trace);
  ReplicaId find_sender_to_charge(const ReplicaTrace& trace) const;
  ReplicaSet get_open_gaps() const;

  // These are in rollbacks.cc.
  struct TraceRollback {
    ReplicaTrace* trace = nullptr;
    PossibleRollback* rollback = nullptr;
  };
  void check_step_or_rollback(ReplicaTrace& trace, const TraceEvent& event) const;
  // Returns false unless events that rollbacks may have abandoned explain the next event.
  bool try_assume_rollbacks(const ReplicaTrace& trace);
  bool can_rollbacks_explain(const ReplicaTrace& trace, std::span<const TraceRollback> rollbacks) const;

  // These are in nonce_order.cc. The first returns nullptr unless `event` is an append_nonce whose
  // forwarder's cited event is absent.
  const ReplicaTrace* find_uncited_requester(const TraceEvent& event);
  // Whether the next event has such a requester, whose step that draws the nonce is pending or may be unread.
  bool may_precede_nonce_draw(const ReplicaTrace& trace);

  // These are in owed_cosignatures.cc.
  void record_owed_cosignatures(const ReplicaTrace& trace);
  void check_owed_cosignatures(ReplicaTrace& signer);

  void charge_citation(ReplicaId receiver, const TraceRecord& record);
  void add_violation(ReplicaId replica, ReplicaId charged_replica, std::optional<TraceRecord> record,
                     const model::ConditionFailure& failure);
  void add_unattributed_violation(const std::vector<ReplicaTrace*>& stalled_traces);
  void collect_preceding_steps(Violation& violation);

  ValidatorOptions options_;
  std::array<std::unique_ptr<ReplicaTrace>, max_replica_count> traces_by_id_;
  std::vector<ReplicaTrace*> traces_;
  model::GlobalState global_state_;
  model::PruningSchedule pruning_;
  std::vector<Violation> violations_;
  // The replicas whose unread events were cited at an unattributed violation. A charge of one explains it.
  ReplicaSet unread_senders_ = 0;
  ReplicaSet removed_replicas_ = 0;
  std::array<ReplicaSet, max_replica_count> earlier_peers_{};
  ReplicaSet stopped_replicas_ = 0;
  ReplicaSet copied_tails_ = 0;
  ReplicaSet stopped_copies_ = 0;
  ReplicaSet opened_copied_tails_ = 0;  // Those of copied_tails_ that have been reported as lost.
  uint64_t latest_poll_ = 0;
  uint64_t rebuilt_step_count_ = 0;
  uint64_t late_event_count_ = 0;
  PeriodHistory periods_;
  Timestamp earliest_record_time_ = 0;
  Timestamp latest_record_time_ = UINT64_MAX;
};

}  // namespace lemark
