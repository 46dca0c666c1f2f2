// The part of Validator that judges the events which cannot be replayed.

#include "model/event_text.h"
#include "validator/validator.h"

namespace lemark {
namespace {

constexpr uint64_t preceding_step_count_per_replica = 16;

const TraceRecord& get_next_record(const ReplicaTrace& trace) { return trace.queue.get_next_event().record; }

bool is_state_comparison(Step step) {
  return step == Step::report_state || step == Step::attest_snapshot || step == Step::load_earlier_recovery;
}

// The order of the replay decides which digest comes second, so it does not show which one is wrong.
Violation describe_disagreement(ReplicaId replica, const TraceEvent& event,
                                const model::ConditionFailure& failure) {
  Violation violation{no_replica, no_replica, std::nullopt, failure.what(), failure.observations};
  violation.values.push_back(fmt::format("event of r{} = {}", replica, format_event(event)));
  return violation;
}

// A vote answers its candidate's request, but leaves after a sync, so its event cites no message.
ReplicaId get_sender(const TraceEvent& event) {
  constexpr size_t candidate_index = 1;
  return event.step == Step::send_vote ? static_cast<ReplicaId>(event.arguments[candidate_index])
                                       : event.cause.sender;
}

void end_replayed_gaps(model::GlobalState& state, ReplicaTrace& trace) {
  for (const PossibleRollback& rollback : trace.possible_rollbacks) {
    if (rollback.is_assumed && rollback.start_event_number <= trace.queue.get_replayed_count())
      rollback.add_to_model(state, trace.id);
  }
  std::erase_if(trace.bounded_tails, [&](const BoundedTail& tail) {
    if (tail.get_next_event_number() > trace.queue.get_replayed_count()) return false;
    tail.add_to_model(state, trace.id);
    return true;
  });
  std::erase_if(trace.lost_tails, [&](const LostTail& tail) {
    const auto& signer = tail.next_signer;
    if (!signer || tail.next_event_number > trace.queue.get_replayed_count()) return false;
    model::end_gap(state, trace.id, signer->term, signer->signed_term, signer->signed_index);
    if (tail.was_signer_lost)
      model::restore_after_gap(state, trace.id, signer->mark_term, signer->mark_index);
    return true;
  });
}

}  // namespace

bool Validator::resolve_stall() {
  std::optional<uint64_t> newest_poll;
  for (const ReplicaTrace* trace : traces_) {
    if (trace->queue.get_pending_count() == 0) continue;
    newest_poll = std::max(newest_poll.value_or(0), trace->queue.get_next_event().arrival_poll);
  }
  if (!newest_poll) return false;
  if (options_.is_live) add_silent_voters();

  // More events of a stalled replica cannot end the stall, but they can reveal a lost tail.
  bool can_reject = true;
  for (const ReplicaTrace* trace : traces_) {
    if (trace->has_all_events_before(*newest_poll)) continue;
    if (trace->queue.get_pending_count() == 0) return try_rebuild_earliest_event();
    can_reject &= trace->queue.get_pending_count() >= max_pending_event_count;
  }
  for (ReplicaTrace* trace : traces_) end_replayed_gaps(global_state_, *trace);
  std::vector<ReplicaTrace*> stalled_traces = traces_;
  std::erase_if(stalled_traces,
                [](const ReplicaTrace* trace) { return trace->queue.get_pending_count() == 0; });
  std::ranges::sort(stalled_traces, {},
                    [this](const ReplicaTrace* trace) { return get_attempt_order(*trace); });
  for (ReplicaTrace* trace : stalled_traces) {
    if (!may_precede_nonce_draw(*trace) && try_rebuild(*trace)) return true;
  }
  if (can_reject) judge_stalled_traces(stalled_traces);
  return can_reject;
}

// Lamport times only order the attempts. They are no evidence: they restart with each process, and a bad
// replica can raise them until the others ignore them.
std::tuple<bool, uint64_t, ReplicaId> Validator::get_attempt_order(const ReplicaTrace& trace) {
  return {is_waiting_for_cause(trace) || may_precede_nonce_draw(trace),
          trace.queue.get_next_event().order_time, trace.id};
}

// While the other traces advance, one of them always has a new event that waits for the next poll. So a
// stalled trace that nobody cites, as during a restart, would wait indefinitely for all of them to stall.
bool Validator::try_rebuild_earliest_event() {
  if (!options_.is_live) return false;
  ReplicaTrace* earliest = nullptr;
  for (size_t index = 0; index < traces_.size(); ++index) {
    ReplicaTrace* trace = traces_[index];
    if (trace->queue.get_pending_count() == 0) continue;
    if (earliest == nullptr || get_attempt_order(*trace) < get_attempt_order(*earliest)) earliest = trace;
  }
  if (earliest == nullptr) return false;
  const auto has_all_causes = [poll = earliest->queue.get_next_event().arrival_poll](
                                  const ReplicaTrace* trace) { return trace->has_all_events_before(poll); };
  if (!std::ranges::all_of(traces_, has_all_causes)) return false;
  for (ReplicaTrace* trace : traces_) end_replayed_gaps(global_state_, *trace);
  return !may_precede_nonce_draw(*earliest) && try_rebuild(*earliest);
}

void Validator::judge_stalled_traces(const std::vector<ReplicaTrace*>& stalled_traces) {
  if (try_open_copied_tails(stalled_traces)) return;
  for (const ReplicaTrace* trace : stalled_traces) {
    // A silent sender completes no poll, which would show that its trace lacks the process.
    const Cause& cause = get_next_record(*trace).event.cause;
    if (may_cite_lost_process(*trace) && get_trace(cause.sender).is_silent &&
        get_trace(cause.sender).try_add_lost_incarnation(cause.stamp.incarnation)) {
      return;
    }
  }
  for (const ReplicaTrace* trace : stalled_traces) {
    if (try_assume_rollbacks(*trace)) return;
  }
  for (ReplicaTrace* trace : stalled_traces) {
    if (trace->try_mark_unordered()) return;
  }
  // The draw of the nonce cannot be replayed first, so its guard is checked against the entry.
  for (ReplicaTrace* trace : stalled_traces) {
    if (may_precede_nonce_draw(*trace) && try_rebuild(*trace)) return;
  }
  // The guard of a late event may never hold, and the events behind it can explain the other traces.
  for (ReplicaTrace* trace : stalled_traces) {
    if (trace->is_next_event_late() && !is_waiting_for_cause(*trace) && !is_citation_false(*trace))
      return reject_next_event(*trace);
  }
  for (ReplicaTrace* trace : stalled_traces) {
    if (can_judge_next_event(*trace)) return reject_next_event(*trace);
  }
  if (!has_violation()) {
    ReplicaSet unread_senders = 0;
    for (const ReplicaTrace* trace : stalled_traces) {
      if (!is_cause_unread(*trace)) continue;
      const Cause& cause = get_next_record(*trace).event.cause;
      if (may_cite_lost_process(*trace) && get_trace(cause.sender).try_assume_event_lost(cause.stamp)) return;
      unread_senders |= to_replica_set(cause.sender);
    }
    unread_senders_ = unread_senders;
    add_unattributed_violation(stalled_traces);
  }
  reject_next_event(*stalled_traces.front());
}

bool Validator::is_cause_unread(const ReplicaTrace& trace) {
  const QueuedEvent& next = trace.queue.get_next_event();
  if (match_cause(next.record.event) != CitationStatus::missing) return false;
  const ReplicaTrace& sender = get_trace(next.record.event.cause.sender);
  return !sender.is_silent && sender.complete_poll <= next.arrival_poll;
}

bool Validator::may_cite_lost_process(const ReplicaTrace& trace) {
  const TraceEvent& event = get_next_record(trace).event;
  if (match_cause(event) != CitationStatus::missing) return false;
  ReplicaTrace& sender = get_trace(event.cause.sender);
  if (sender.can_add_lost_incarnation(event.cause.stamp.incarnation)) return true;
  const PossibleRollback* rollback = sender.find_explaining_rollback(event.cause.stamp);
  return rollback != nullptr && rollback->start_event_number <= sender.queue.get_replayed_count();
}

bool Validator::cites_process_after_stopped_copy(const ReplicaTrace& trace) {
  if (stopped_copies_ == 0) return false;
  // All pending events count, because a commit can use a co-signature without citing it.
  const EventQueue& queue = trace.queue;
  for (uint64_t number = queue.get_replayed_count(); number < queue.get_received_count(); ++number) {
    const Cause& cause = queue.get_event(number).record.event.cause;
    if (cause.sender != no_replica && contains_replica(stopped_copies_, cause.sender) &&
        get_trace(cause.sender).find_incarnation(cause.stamp.incarnation) == nullptr) {
      return true;
    }
  }
  return false;
}

bool Validator::try_open_copied_tails(const std::vector<ReplicaTrace*>& stalled_traces) {
  // If all copies have stopped, only a citation shows that a process has started after one of them.
  if (copied_tails_ != 0 || std::ranges::any_of(stalled_traces, [this](const ReplicaTrace* trace) {
        return cites_process_after_stopped_copy(*trace);
      })) {
    copied_tails_ |= stopped_copies_;
  }
  bool has_opened_tail = false;
  for (ReplicaTrace* trace : traces_) {
    if (contains_replica(copied_tails_, trace->id)) has_opened_tail |= try_open_copied_tail(*trace);
  }
  return has_opened_tail;
}

bool Validator::try_open_copied_tail(ReplicaTrace& trace) {
  if (!contains_replica((copied_tails_ | stopped_copies_) & ~opened_copied_tails_, trace.id)) return false;
  copied_tails_ |= to_replica_set(trace.id);
  opened_copied_tails_ |= to_replica_set(trace.id);
  // A citation beyond the closing seal of a process stays false. If the copy ends before the checkpoint, that
  // seal is of an earlier process, and the last one has a lost tail already.
  const bool is_sealed = contains_replica(stopped_copies_, trace.id) && !trace.incarnations.empty() &&
                         !trace.incarnations.back().is_tail_lost;
  report_lost_tail(trace.id);
  if (is_sealed) trace.incarnations.back().is_tail_lost = false;
  return true;
}

bool Validator::is_waiting_for_cause(const ReplicaTrace& trace) {
  return match_cause(get_next_record(trace).event) == CitationStatus::pending || is_cause_unread(trace);
}

bool Validator::is_citation_false(const ReplicaTrace& trace) {
  const TraceEvent& event = get_next_record(trace).event;
  const CitationStatus status = match_cause(event);
  return status == CitationStatus::altered || (status == CitationStatus::missing && !is_cause_unread(trace) &&
                                               !get_trace(event.cause.sender).is_silent);
}

bool Validator::can_judge_next_event(const ReplicaTrace& trace) {
  if (is_waiting_for_cause(trace)) return false;
  // In these cases the global guard is charged to nobody.
  if (is_citation_false(trace) || has_violation() || trace.is_next_event_late() ||
      is_global_guard_true(trace, get_next_record(trace).event)) {
    return true;
  }
  const ReplicaSet predecessors = find_possible_predecessors(trace);
  return predecessors == 0 || !can_gaps_explain(trace, predecessors).value_or(false);
}

ReplicaSet Validator::find_possible_predecessors(const ReplicaTrace& trace) {
  ReplicaSet successors = to_replica_set(trace.id);
  ReplicaSet stalled_replicas = 0;
  for (ReplicaSet previous = 0; std::exchange(previous, successors) != successors;) {
    for (const ReplicaTrace* other : traces_) {
      if (other->queue.get_pending_count() == 0) continue;
      stalled_replicas |= to_replica_set(other->id);
      // A lost process precedes the pending events of its replica.
      if (is_waiting_for_cause(*other) && !may_cite_lost_process(*other) &&
          contains_replica(successors, get_next_record(*other).event.cause.sender)) {
        successors |= to_replica_set(other->id);
      }
    }
  }
  // A message cites its sender's latest event, so the sender's later events do not explain it.
  const TraceEvent& event = get_next_record(trace).event;
  if (event.cause.sender != no_replica && match_cause(event) == CitationStatus::replayed)
    successors |= to_replica_set(event.cause.sender);
  return stalled_replicas & ~successors;
}

std::optional<bool> Validator::can_gaps_explain(const ReplicaTrace& trace, ReplicaSet replicas) const {
  model::GlobalState state = global_state_;
  state.is_ignoring_assertions = true;
  try {
    return assume_messages(state, get_open_gaps() | replicas, trace);
  } catch (const model::ConditionFailure&) {
    return std::nullopt;
  }
}

bool Validator::assume_messages(model::GlobalState& state, std::optional<ReplicaSet> open_gaps,
                                const ReplicaTrace& trace) const {
  const TraceEvent& event = get_next_record(trace).event;
  const ReplicaId sender = event.cause.sender;
  const bool is_cause_lost = sender != no_replica && traces_by_id_[sender] &&
                             traces_by_id_[sender]->match_citation(event.cause.stamp) == CitationStatus::lost;
  // The events after a copy do not explain a message that was sent before it.
  if (open_gaps && sender != no_replica && !is_cause_lost && contains_replica(copied_tails_, sender) &&
      !traces_by_id_[sender]->is_charged && !traces_by_id_[sender]->is_unordered()) {
    *open_gaps &= ~to_replica_set(sender);
  }
  if (open_gaps) *open_gaps |= earlier_peers_[trace.id];
  model::set_gaps(state, open_gaps.value_or(0), is_cause_lost ? to_replica_set(sender) : 0, !open_gaps);
  return model::assume_global_guard(state, event.step, trace.id, event.arguments.data());
}

// A new voter's signature can be in a certificate before its stream connects.
void Validator::add_silent_voters() {
  LogIndex resume_index = 0;
  for (const ReplicaTrace* trace : traces_)
    resume_index = std::max(resume_index, trace->checker.get_state().resume_index);
  ReplicaSet voters = 0;
  for (const ReplicaTrace* trace : traces_) {
    // A replica that reads back the log before a disaster recovery stages voters that no longer exist.
    const uint64_t replayed_count = trace->queue.get_replayed_count();
    if (replayed_count == 0 ||
        trace->queue.get_event(replayed_count - 1).record.event.state.last_index < resume_index) {
      continue;
    }
    const model::Quorum& quorum = global_state_.history.staged_quorums[trace->id];
    voters |= quorum.voters | quorum.next_voters;
  }
  for (voters &= ~get_known_replicas(); voters != 0; voters &= voters - 1) {
    set_silent(static_cast<ReplicaId>(std::countr_zero(voters)), true);
  }
}

bool Validator::try_rebuild(ReplicaTrace& trace) {
  if (!try_accept_cause(trace)) return false;
  const TraceRecord& record = get_next_record(trace);
  bool is_checked = is_cause_checked(record.event);
  if (!is_global_guard_true(trace, record.event)) {
    global_state_.is_ignoring_assertions = trace.is_next_event_late() || has_violation();
    record_owed_cosignatures(trace);
    try {
      if (!assume_messages(global_state_, std::nullopt, trace)) {
        if (!assume_messages(global_state_, get_open_gaps(), trace)) return false;
        is_checked = false;
        if (!trace.is_next_event_late()) mark_assumed_restarts();
      }
    } catch (const model::ConditionFailure& failure) {
      add_violation(trace.id, trace.id, record, failure);
    }
    ++rebuilt_step_count_;
  }
  for (ReplicaTrace* other : traces_) {
    if (other->is_silent) other->mark_events_late(trace.queue.get_next_event().arrival_poll);
  }
  replay_next_event(trace, is_checked);
  return true;
}

void Validator::mark_assumed_restarts() {
  const auto lowers_verdict = [this](const ReplicaTrace* trace) {
    return trace->has_lost_tail || trace->is_charged ||
           (trace->is_silent && !contains_replica(stopped_replicas_, trace->id));
  };
  if (std::ranges::any_of(traces_, lowers_verdict)) return;
  for (ReplicaTrace* trace : traces_) trace->has_assumed_restart |= trace->is_silent;
}

bool Validator::try_accept_cause(ReplicaTrace& trace) {
  const TraceEvent& event = get_next_record(trace).event;
  const CitationStatus status = match_cause(event);
  if (status != CitationStatus::missing)
    return status == CitationStatus::replayed || status == CitationStatus::lost;
  ReplicaTrace& sender = get_trace(event.cause.sender);
  if (contains_replica(earlier_peers_[trace.id], sender.id) &&
      !sender.find_incarnation(event.cause.stamp.incarnation)) {
    sender.add_unread_incarnation(event.cause.stamp.incarnation);
    return true;
  }
  if (sender.is_silent) {
    sender.add_open_citation(trace.id, trace.queue.get_next_event());
    return true;
  }
  const bool is_complete = sender.complete_poll > trace.queue.get_next_event().arrival_poll;
  return is_complete && sender.try_add_lost_incarnation(event.cause.stamp.incarnation) &&
         match_cause(event) == CitationStatus::lost;
}

void Validator::reject_next_event(ReplicaTrace& trace) {
  const TraceRecord& record = get_next_record(trace);
  if (is_citation_false(trace)) return charge_citation(trace.id, record);
  if (is_cause_unread(trace)) {
    get_trace(record.event.cause.sender).add_open_citation(trace.id, trace.queue.get_next_event());
  } else if (!has_violation() && !trace.is_next_event_late()) {
    global_state_.is_ignoring_assertions = false;
    try {
      model::check_global_guard(global_state_, record.event.step, trace.id, record.event.arguments.data());
    } catch (const model::ConditionFailure& failure) {
      if (is_state_comparison(record.event.step)) {
        violations_.push_back(describe_disagreement(trace.id, record.event, failure));
      } else {
        add_violation(trace.id, find_sender_to_charge(trace), record, failure);
      }
      if (try_rebuild(trace)) return;
    }
  }
  replay_next_event(trace, /*is_checked=*/false);
}

// The message came from the sender of the cause, unless only another replica's trace could explain it.
ReplicaId Validator::find_sender_to_charge(const ReplicaTrace& trace) const {
  const ReplicaId sender = get_sender(get_next_record(trace).event);
  if (sender == no_replica) return trace.id;
  ReplicaSet suspects = 0;
  for (const ReplicaTrace* other : traces_) {
    const std::optional<bool> can_explain = can_gaps_explain(trace, to_replica_set(other->id));
    if (!can_explain) return sender;
    if (*can_explain) suspects |= to_replica_set(other->id);
  }
  return std::has_single_bit(suspects) ? static_cast<ReplicaId>(std::countr_zero(suspects)) : sender;
}

ReplicaSet Validator::get_open_gaps() const {
  ReplicaSet open_gaps = 0;
  for (const ReplicaTrace* trace : traces_)
    open_gaps |= trace->has_open_gap() ? to_replica_set(trace->id) : 0;
  return open_gaps;
}

void Validator::charge_citation(ReplicaId receiver, const TraceRecord& record) {
  const Cause& cause = record.event.cause;
  const Incarnation* incarnation = get_trace(cause.sender).find_incarnation(cause.stamp.incarnation);
  add_violation(receiver, cause.sender, record,
                {"the sender's trace has the event that the message cites",
                 "",
                 {fmt::format("cited event = {} at Lamport time {}", format_stamp(cause.stamp),
                              cause.stamp.lamport_time),
                  fmt::format("events of that process in the trace = {}",
                              incarnation != nullptr ? incarnation->event_count : 0)}});
}

void Validator::add_violation(ReplicaId replica, ReplicaId charged_replica, std::optional<TraceRecord> record,
                              const model::ConditionFailure& failure) {
  if (std::exchange(get_trace(charged_replica).is_charged, true)) return;
  violations_.push_back({replica, charged_replica, record, failure.what(), failure.observations});
  collect_preceding_steps(violations_.back());
}

void Validator::add_unattributed_violation(const std::vector<ReplicaTrace*>& stalled_traces) {
  Violation violation{.replica = no_replica,
                      .charged_replica = no_replica,
                      .condition = "one of the waiting events can be replayed"};
  for (const ReplicaTrace* trace : stalled_traces) {
    violation.values.push_back(
        fmt::format("next event of r{} = {}", trace->id, format_event(get_next_record(*trace).event)));
  }
  violations_.push_back(std::move(violation));
}

void Validator::collect_preceding_steps(Violation& violation) {
  if (!violation.record) return;
  const Stamp& stamp = violation.record->event.stamp;
  violation.preceding_steps.clear();
  for (const auto& trace : traces_by_id_) {
    if (!trace) continue;
    const auto is_preceding = [&](const Stamp& other) {
      if (trace->id != violation.replica) return other.lamport_time < stamp.lamport_time;
      return other.incarnation != stamp.incarnation || other.sequence < stamp.sequence;
    };
    // Later processes restart their Lamport time, so the search runs forward from the replay position.
    const EventQueue& queue = trace->queue;
    const uint64_t first_number = queue.get_first_retained_number();
    uint64_t end = queue.get_replayed_count();
    while (end < queue.get_received_count() && is_preceding(queue.get_event(end).record.event.stamp)) ++end;
    while (end > first_number && !is_preceding(queue.get_event(end - 1).record.event.stamp)) --end;
    const uint64_t start = end - std::min(end - first_number, preceding_step_count_per_replica);
    const Cause& cause = violation.record->event.cause;
    for (uint64_t number = first_number; number < end; ++number) {
      const TraceRecord& record = queue.get_event(number).record;
      const bool is_cited = trace->id == cause.sender &&
                            record.event.stamp.incarnation == cause.stamp.incarnation &&
                            record.event.stamp.sequence == cause.stamp.sequence;
      if (number >= start || is_cited) violation.preceding_steps.push_back({trace->id, record});
    }
  }
}

}  // namespace lemark
