#include "validator/validator.h"

#include "model/state_reader.h"

namespace lemark {

void Validator::add_event(ReplicaId replica, const TraceEvent& event) {
  add_record(replica, {event});
  replay_global_parts();
}

void Validator::report_lost_tail(ReplicaId replica) {
  ReplicaTrace& trace = get_trace(replica);
  trace.add_lost_tail();
  trace.checker.forget_state();
}

void Validator::report_pruned_events(ReplicaId replica) {
  report_lost_tail(replica);
  get_trace(replica).skip_to_process_start();
}

void Validator::start_successor(ReplicaId replica, bool is_tail_lost) {
  ReplicaTrace& trace = get_trace(replica);
  trace.checker = ReplicaChecker(replica);
  if (is_tail_lost) trace.add_lost_tail();
  // The earlier holder may have started again after its last stop. If a cited process is the successor's,
  // its first event replaces the entry.
  for (const OpenCitation& citation : trace.open_citations)
    trace.add_unread_incarnation(citation.event.record.event.cause.stamp.incarnation);
  trace.has_inherited_cosignatures = !trace.owed_cosignatures.is_empty();
  // The successor's unused signer state bounds nothing, but the one that it then recovers does.
  if (!trace.lost_tails.empty() && !trace.lost_tails.back().next_signer)
    trace.lost_tails.back().was_signer_lost = true;
}

void Validator::finish_validation() {
  // Replay can discover a cited replica that has no trace.
  size_t complete_count = 0;
  while (complete_count < traces_.size()) {
    const uint64_t poll = start_poll();
    for (complete_count = 0; complete_count < traces_.size(); ++complete_count) {
      mark_complete(traces_[complete_count]->id, poll);
    }
    replay_global_parts();
  }
}

[[gnu::flatten]] void Validator::add_record(ReplicaId replica, const TraceRecord& record) {
  ReplicaTrace& trace = get_trace(replica);
  const Stamp& stamp = record.event.stamp;
  if (stamp.sequence == 1 && trace.precedes_rewind(stamp.incarnation)) [[unlikely]]
    return report_pruned_events(replica);
  if (trace.is_skipping_to_process_start() && stamp.sequence != 1) return;
  ++trace.event_count;
  if (trace.is_rejected) return;
  try {
    check_locally(trace, record.event);
    if (record.event.step == Step::reject_message) [[unlikely]]
      trace.count_refusal(record);
    Timestamp& time = trace.enqueue_record(record, latest_poll_).wall_time;
    if (time < earliest_record_time_ || time > latest_record_time_) time = earliest_record_time_;
  } catch (const model::ConditionFailure& failure) {
    trace.is_rejected = true;
    add_violation(replica, replica, record, failure);
  }
}

void Validator::check_locally(ReplicaTrace& trace, const TraceEvent& event) {
  check_step_or_rollback(trace, event);
  const model::ReplicaState& state = trace.checker.get_state();
  if (event.stamp.sequence == 1) {
    const Incarnation* incarnation = trace.find_incarnation(event.stamp.incarnation);
    if (incarnation != nullptr && incarnation->event_count > 0) {
      throw model::ConditionFailure("a process starts only once", "", {});
    }
    // A trace that starts with a used signer has lost its beginning, with the disk.
    if (trace.event_count == 1 && (state.signer.term > 0 || state.is_signer_lost)) trace.add_lost_tail();
    const bool follows_bounded_tail =
        !trace.bounded_tails.empty() &&
        trace.bounded_tails.back().get_next_event_number() == trace.queue.get_received_count();
    if (follows_bounded_tail && !state.is_signer_lost)
      trace.bounded_tails.back().limit_promises(state.signer);
  }
  if (trace.lost_tails.empty() || trace.lost_tails.back().next_signer) return;
  LostTail& tail = trace.lost_tails.back();
  trace.extend_gap();
  tail.was_signer_lost |= state.is_signer_lost;
  if (!state.is_signer_lost && (state.signer.term > 0 || !tail.was_signer_lost))
    tail.next_signer = state.signer;
}

void Validator::mark_complete(ReplicaId replica, uint64_t poll) {
  ReplicaTrace& trace = get_trace(replica);
  trace.complete_poll = std::max(trace.complete_poll, poll);
  trace.is_process_late = false;
  if (trace.has_assumed_restart) {
    // One restart suffices, and a removed replica never streams again.
    for (ReplicaTrace* other : traces_) other->has_assumed_restart = false;
  }
  std::erase_if(trace.open_citations, [&](const OpenCitation& citation) {
    const Stamp& stamp = citation.event.record.event.cause.stamp;
    if (citation.event.arrival_poll >= poll) return false;
    // A checkpoint can hold a citation of an event that follows the copy.
    if (trace.match_citation(stamp) == CitationStatus::missing) try_open_copied_tail(trace);
    trace.try_assume_event_lost(stamp);
    const CitationStatus status = trace.match_citation(stamp);
    if (status == CitationStatus::missing || status == CitationStatus::altered) {
      charge_citation(citation.receiver, citation.event.record);
    }
    return status != CitationStatus::pending;
  });
}

void Validator::reject_trace(ReplicaId replica, std::string reason) {
  get_trace(replica).is_rejected = true;
  add_violation(replica, replica, std::nullopt, {reason, "", {}});
}

void Validator::report_missing_checkpoint(std::string condition) {
  if (std::ranges::count(violations_, condition, &Violation::condition) > 0) return;
  violations_.push_back(
      {.replica = no_replica, .charged_replica = no_replica, .condition = std::move(condition)});
}

void Validator::replay_global_parts() {
  bool has_progress = true;
  while (has_progress) {
    has_progress = false;
    // By index, because replay can add a trace.
    for (size_t index = 0; index < traces_.size(); ++index)
      has_progress |= replay_ready_events(*traces_[index]);
    has_progress = has_progress || resolve_stall();
  }
  for (size_t index = 0; index < traces_.size(); ++index) check_owed_cosignatures(*traces_[index]);
}

[[gnu::flatten]] bool Validator::replay_ready_events(ReplicaTrace& trace) {
  const uint64_t initial_count = trace.queue.get_replayed_count();
  while (trace.queue.get_pending_count() > 0) {
    const TraceEvent& event = trace.queue.get_next_event().record.event;
    const CitationStatus status = match_cause(event);
    if (status != CitationStatus::replayed &&
        (find_uncited_requester(event) != nullptr || status != CitationStatus::lost))
      break;
    if (!is_global_guard_true(trace, event)) break;
    replay_next_event(trace, status == CitationStatus::replayed || is_cause_checked(event));
  }
  return trace.queue.get_replayed_count() != initial_count;
}

ReplicaTrace& Validator::get_cited_trace(ReplicaId replica) {
  if (!traces_by_id_[replica]) set_silent(replica, options_.is_live);
  return *traces_by_id_[replica];
}

CitationStatus Validator::match_cause(const TraceEvent& event) {
  if (event.cause.sender == no_replica) return CitationStatus::replayed;
  ReplicaTrace& sender = get_cited_trace(event.cause.sender);
  const CitationStatus status = sender.match_citation(event.cause.stamp);
  return sender.is_charged && status != CitationStatus::pending ? CitationStatus::lost : status;
}

bool Validator::is_cause_checked(const TraceEvent& event) {
  const CitationStatus status = match_cause(event);
  if (status != CitationStatus::lost) return status == CitationStatus::replayed;
  const Incarnation* incarnation =
      get_trace(event.cause.sender).find_incarnation(event.cause.stamp.incarnation);
  return incarnation != nullptr && incarnation->is_tail_bounded;
}

bool Validator::is_global_guard_true(const ReplicaTrace& trace, const TraceEvent& event) const {
  try {
    return model::evaluate_global_guard(global_state_, event.step, trace.id, event.arguments.data());
  } catch (const model::ConditionFailure&) {
    return false;
  }
}

void Validator::replay_next_event(ReplicaTrace& trace, bool is_checked) {
  const TraceRecord& record = trace.queue.get_next_event().record;
  const TraceEvent& event = record.event;
  const bool is_late = trace.is_next_event_late();
  // After a violation the history is no longer the specification's, so its assertions would blame others.
  global_state_.is_ignoring_assertions = is_late || has_violation();
  try {
    model::apply_global_effect(global_state_, event.step, trace.id, event.arguments.data());
  } catch (const model::ConditionFailure& failure) {
    add_violation(trace.id, trace.id, record, failure);
  }
  if (event.step == Step::restart || event.step == Step::lose_signer || event.step == Step::roll_back_signer)
    model::drop_suspended_barriers(global_state_, trace.id);
  if (event.step == Step::start_barrier) model::mark_barrier_start(global_state_, trace.id);
  if (event.step == Step::suspend_barrier)
    model::mark_barrier_suspension(global_state_, trace.id, event.arguments[0]);
  if (event.step == Step::resume_barrier)
    model::mark_barrier_resumption(global_state_, trace.id, event.arguments[0]);
  if (event.step == Step::cosign_checkpoint)
    trace.owed_cosignatures.mark_found({Term(event.arguments[0]), event.arguments[1]});
  if (is_late) {
    model::mark_late_step(global_state_, trace.id);
    if (event.state.role == Role::candidate)
      model::mark_late_candidacy(global_state_, trace.id, event.state.term.get_number());
    ++late_event_count_;
  }
  // The period of a violation never ends.
  if ((is_late || !is_checked || trace.is_in_gap()) && !has_violation()) {
    periods_.add_unchecked_event(record.wall_time);
  } else {
    periods_.add_checked_event(record.wall_time);
  }
  if (options_.observe_replay) options_.observe_replay(record.wall_time);
  trace.queue.pop_event();
  pruning_.count_step(global_state_, global_state_.history.certified_index, options_.pruning_period_steps);
  if (trace.is_rejected && trace.queue.get_pending_count() == 0) {
    // The other traces have now been read up to the illegal step.
    for (Violation& violation : violations_) {
      if (violation.replica == trace.id) collect_preceding_steps(violation);
    }
  }
}

ReplicaTrace& Validator::create_trace(ReplicaId replica) {
  LEMARK_CHECK(replica < max_replica_count, "replica {} is out of range", replica);
  std::unique_ptr<ReplicaTrace>& trace = traces_by_id_[replica];
  trace = std::make_unique<ReplicaTrace>(ReplicaTrace{.id = replica, .checker = ReplicaChecker(replica)});
  traces_.push_back(trace.get());
  return *trace;
}

ReplicaSet Validator::get_known_replicas() const {
  ReplicaSet replicas = 0;
  for (const ReplicaTrace* trace : traces_) replicas |= to_replica_set(trace->id);
  return replicas;
}

std::optional<Timestamp> Validator::get_oldest_pending_time(ReplicaSet replicas) const {
  std::optional<Timestamp> oldest_time;
  for (const ReplicaTrace* trace : traces_) {
    if (trace->queue.get_pending_count() == 0 || !contains_replica(replicas, trace->id)) continue;
    const Timestamp time = trace->queue.get_next_event().record.wall_time;
    oldest_time = std::min(oldest_time.value_or(time), time);
  }
  return oldest_time;
}

ValidationReport Validator::get_report() const {
  ValidationReport report{.rebuilt_step_count = rebuilt_step_count_,
                          .late_event_count = late_event_count_,
                          .certified_term = Term(global_state_.history.certified_term),
                          .certified_index = global_state_.history.certified_index,
                          .period = periods_.get_current_period(),
                          .past_periods = periods_.get_past_periods(),
                          .violations = violations_};
  if (std::ranges::any_of(traces_, [this](const ReplicaTrace* trace) {
        return trace->is_charged && contains_replica(unread_senders_, trace->id);
      })) {
    std::erase_if(report.violations, std::mem_fn(&Violation::is_unattributed));
  }
  const bool is_suspected = std::ranges::any_of(report.violations, &Violation::is_unattributed);
  for (const auto& trace : traces_by_id_) {
    if (!trace) continue;
    report.event_count += trace->event_count;
    std::ranges::copy(trace->refused_messages, std::back_inserter(report.refused_messages));
    ReplicaVerdict& verdict = report.replicas.emplace_back(ReplicaVerdict{
        trace->id, trace->is_charged, trace->is_silent, !trace->has_lost_tail && !trace->has_unconfirmed_tail,
        trace->event_count, trace->queue.get_pending_count(), is_suspected});
    verdict.is_complete &= !trace->has_assumed_restart && !trace->has_unread_incarnation();
    verdict.is_replaced = is_replaced(trace->id);
    verdict.is_in_gap = trace->is_in_gap() || trace->is_after_unbounded_tail();
    if (!trace->owed_cosignatures.is_empty()) {
      verdict.is_complete = false;
      verdict.is_in_gap = true;
    }
    for (const LostWindow& window : trace->list_awaited_windows()) {
      verdict.is_complete = false;
      if (!is_replaced(trace->id)) {
        report.awaited_event_count += window.lost_event_count;
        continue;
      }
      // The events of a replaced replica may never arrive.
      report.lost_windows.push_back(window);
      report.lost_event_count += window.lost_event_count;
    }
    for (const Incarnation& incarnation : trace->incarnations) {
      if (!incarnation.is_tail_lost) continue;
      const uint64_t count =
          std::max(incarnation.highest_cited_sequence, incarnation.event_count) - incarnation.event_count;
      report.lost_windows.push_back({trace->id, incarnation.id, incarnation.event_count, count,
                                     incarnation.is_tail_bounded, incarnation.last_event_time});
      report.lost_event_count += count;
    }
  }
  std::ranges::stable_sort(report.refused_messages, {}, &RefusedMessages::sender);
  return report;
}

Bytes Validator::encode_state() const {
  std::vector<Bytes> violations;
  for (const Violation& violation : violations_) violations.push_back(violation.encode_violation());
  Bytes state = encode_fields(global_state_, pruning_, violations, unread_senders_, latest_poll_,
                              rebuilt_step_count_, late_event_count_, periods_);
  for (const ReplicaTrace* trace : traces_) ByteWriter(state).write_fields(*trace);
  return state;
}

void Validator::restore_state(ByteView state, uint32_t version) {
  model::StateReader reader(state, version);
  std::vector<Bytes> violations;
  reader.read_fields(global_state_, pruning_, violations, unread_senders_, latest_poll_, rebuilt_step_count_,
                     late_event_count_);
  if (version >= 2) reader.read_fields(periods_);
  for (const Bytes& violation : violations) violations_.push_back(Violation::decode_violation(violation));
  while (!reader.is_at_end()) {
    ReplicaTrace trace;
    reader.read_fields(trace);
    // Version 1 can list the voters from before a disaster recovery, which never stream a trace.
    const bool is_unused = trace.event_count == 0 && trace.open_citations.empty() && !trace.is_charged;
    if (version == 1 && is_unused && global_state_.history.resume_term > 0 && is_replaced(trace.id)) continue;
    ReplicaTrace& target = get_trace(trace.id);
    target = std::move(trace);
  }
  if (version == 1) {
    Period period{.is_fully_checked = get_report().is_valid() && late_event_count_ == 0};
    for (const ReplicaTrace* trace : traces_) period.event_count += trace->queue.get_replayed_count();
    periods_.add_past_period(period);
  }
}

}  // namespace lemark
