// The part of Validator that judges the events which cannot be replayed.

#include "model/event_text.h"
#include "validator/validator.h"

namespace lemark {
namespace {

constexpr uint64_t preceding_step_count_per_replica = 16;

const TraceRecord& get_next_record(const ReplicaTrace& trace) { return trace.queue.get_next_event().record; }

bool assume_messages(model::HistoryState& history, ReplicaSet open_gaps, const ReplicaTrace& trace) {
  const TraceEvent& event = get_next_record(trace).event;
  model::set_open_gaps(history, open_gaps);
  return model::assume_history_guard(history, event.step, trace.id, event.arguments.data());
}

void end_replayed_gaps(model::HistoryState& history, ReplicaTrace& trace) {
  std::erase_if(trace.lost_tails, [&](const LostTail& tail) {
    const auto& signer = tail.next_signer;
    if (!signer || tail.next_event_number > trace.queue.get_replayed_count()) return false;
    model::end_gap(history, trace.id, signer->term, signer->signed_term, signer->signed_index);
    if (tail.was_signer_lost)
      model::restore_after_gap(history, trace.id, signer->mark_term, signer->mark_index);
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
    if (trace->complete_poll > *newest_poll || trace->is_silent || trace->is_rejected) continue;
    if (trace->queue.get_pending_count() == 0) return false;
    can_reject &= trace->queue.get_pending_count() >= max_pending_event_count;
  }
  for (ReplicaTrace* trace : traces_) end_replayed_gaps(history_, *trace);
  std::vector<ReplicaTrace*> stalled_traces = traces_;
  std::erase_if(stalled_traces,
                [](const ReplicaTrace* trace) { return trace->queue.get_pending_count() == 0; });
  std::ranges::sort(stalled_traces, {}, [this](const ReplicaTrace* trace) {
    const bool is_waiting = match_cause(get_next_record(*trace).event) == CitationStatus::pending;
    return std::tuple(is_waiting, trace->queue.get_next_event().order_time, trace->id);
  });
  for (ReplicaTrace* trace : stalled_traces) {
    if (try_rebuild(*trace)) return true;
  }
  if (can_reject) reject_next_event(select_rejected_trace(stalled_traces));
  return can_reject;
}

// Lamport times restart with each process, so the first event of a replica that joined much later can sort
// first. It then cites a part of a trace that is not read yet, and wall times give the better order.
ReplicaTrace& Validator::select_rejected_trace(const std::vector<ReplicaTrace*>& stalled_traces) {
  const auto get_status = [this](const ReplicaTrace* trace) {
    return match_cause(get_next_record(*trace).event);
  };
  ReplicaTrace& first = *stalled_traces.front();
  if (get_status(&first) != CitationStatus::missing ||
      get_trace(get_next_record(first).event.cause.sender).queue.get_pending_count() <
          max_pending_event_count) {
    return first;
  }
  return *std::ranges::min(stalled_traces, {}, [&](const ReplicaTrace* trace) {
    return std::pair(get_status(trace) == CitationStatus::pending, get_next_record(*trace).wall_time);
  });
}

// A new voter's signature can be in a certificate before its stream connects.
void Validator::add_silent_voters() {
  ReplicaSet voters = 0;
  for (const ReplicaTrace* trace : traces_) {
    const model::Quorum& quorum = history_.history.staged_quorums[trace->id];
    voters |= quorum.voters | quorum.next_voters;
  }
  for (voters &= ~get_known_replicas(); voters != 0; voters &= voters - 1) {
    set_silent(static_cast<ReplicaId>(std::countr_zero(voters)), true);
  }
}

bool Validator::try_rebuild(ReplicaTrace& trace) {
  if (!try_accept_cause(trace)) return false;
  const TraceRecord& record = get_next_record(trace);
  const uint64_t lamport_time = record.event.stamp.lamport_time;
  if (!is_history_guard_true(trace, record.event)) {
    history_.is_ignoring_assertions = trace.is_next_event_late() || has_violation();
    try {
      if (!assume_messages(history_, get_open_gaps(), trace)) return false;
    } catch (const model::ConditionFailure& failure) {
      add_violation(trace.id, trace.id, record, failure);
    }
    ++rebuilt_step_count_;
  }
  for (ReplicaTrace* other : traces_) {
    if (other->is_silent) other->late_lamport_time = std::max(other->late_lamport_time, lamport_time);
  }
  replay_next_event(trace);
  return true;
}

bool Validator::try_accept_cause(ReplicaTrace& trace) {
  const TraceEvent& event = get_next_record(trace).event;
  const CitationStatus status = match_cause(event);
  if (status != CitationStatus::missing)
    return status == CitationStatus::replayed || status == CitationStatus::lost;
  ReplicaTrace& sender = get_trace(event.cause.sender);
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
  const CitationStatus status = match_cause(record.event);
  const bool is_cause_unexplained =
      status == CitationStatus::altered ||
      (status == CitationStatus::missing && !get_trace(record.event.cause.sender).is_silent);
  if (is_cause_unexplained) return charge_citation(trace.id, record);
  if (status == CitationStatus::pending) {
    add_violation(trace.id, trace.id, record, {"the cited event precedes the step that cites it", "", {}});
  } else if (!has_violation() && !trace.is_next_event_late()) {
    history_.is_ignoring_assertions = false;
    try {
      model::check_history_guard(history_, record.event.step, trace.id, record.event.arguments.data());
    } catch (const model::ConditionFailure& failure) {
      add_violation(trace.id, find_sender_to_charge(trace), record, failure);
      if (try_rebuild(trace)) return;
    }
  }
  replay_next_event(trace);
}

// The message came from the sender of the cause, unless only another replica's trace could explain it.
ReplicaId Validator::find_sender_to_charge(const ReplicaTrace& trace) const {
  const ReplicaId sender = get_next_record(trace).event.cause.sender;
  if (sender == no_replica) return trace.id;
  ReplicaSet suspects = 0;
  for (const ReplicaTrace* other : traces_) {
    model::HistoryState history = history_;
    history.is_ignoring_assertions = true;
    try {
      const ReplicaSet member = to_replica_set(other->id);
      if (assume_messages(history, get_open_gaps() | member, trace)) suspects |= member;
    } catch (const model::ConditionFailure&) {
      // A value is out of range, which no sender's trace explains.
      return sender;
    }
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
    for (uint64_t number = end - std::min(end - first_number, preceding_step_count_per_replica); number < end;
         ++number) {
      violation.preceding_steps.push_back({trace->id, queue.get_event(number).record});
    }
  }
}

}  // namespace lemark
