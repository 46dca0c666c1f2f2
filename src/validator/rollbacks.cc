// The part of Validator that recognizes a machine which was restored from a snapshot of its disks. Its files
// are those of a reboot, so only the events that the restore has removed from its trace can show the
// difference.
//
// Restores make a replica's history a tree of processes, of which its directory holds one path. A reader can
// meet those paths in any order. For a correct replica no order gives a violation, because:
//   - Each process is checked at most once. One that a later restore brings back is skipped.
//   - A process that arrives after its effects were replayed is late, so it gets only the local checks.
//   - The order of processes across a rewind is no evidence of their real order.
//   - A stall is explained by a rollback that the replay has reached, however much of the trace is unread.

#include "validator/validator.h"

namespace lemark {
namespace {

// Of those that the replay has reached. The queue bounds the others.
constexpr size_t max_possible_rollback_count = 64;

}  // namespace

void ReplicaTrace::track_possible_rollbacks(const TraceEvent& event) {
  const model::ReplicaState& state = checker.get_state();
  if (event.step == Step::suspect_signer || (event.step == Step::lose_signer && event.stamp.sequence == 1)) {
    while (possible_rollbacks.size() > max_possible_rollback_count &&
           possible_rollbacks[max_possible_rollback_count].start_event_number <= queue.get_replayed_count()) {
      possible_rollbacks.erase(possible_rollbacks.begin());
    }
    possible_rollbacks.push_back({queue.get_received_count() + 1 - event.stamp.sequence});
  } else if (event.step == Step::vouch_for_signer) {
    std::erase_if(possible_rollbacks, [](const PossibleRollback& rollback) {
      return !rollback.confirmed_signer && !rollback.is_assumed;
    });
  }
  // A process learns only in its second step whether it is unconfirmed.
  if (possible_rollbacks.empty() || possible_rollbacks.back().confirmed_signer || event.stamp.sequence == 1 ||
      state.is_unconfirmed || state.is_signer_lost)
    return;
  for (PossibleRollback& rollback : possible_rollbacks) {
    if (!rollback.confirmed_signer) rollback.confirmed_signer = state.signer;
  }
}

void ReplicaTrace::assume_rollback(PossibleRollback& rollback) {
  rollback.is_assumed = true;
  has_lost_tail = true;
  owed_cosignatures = {};
  gap_end_number = std::max(gap_end_number, rollback.start_event_number + 1);
  for (Incarnation& incarnation : incarnations) {
    if (incarnation.first_event_number + incarnation.event_count != rollback.start_event_number) continue;
    incarnation.is_tail_lost = true;
    incarnation.is_tail_bounded = false;
  }
}

PossibleRollback* ReplicaTrace::find_explaining_rollback(const Stamp& cited_stamp) {
  if (possible_rollbacks.empty() || match_citation(cited_stamp) != CitationStatus::missing) return nullptr;
  auto rollback = possible_rollbacks.begin();
  if (const Incarnation* cited = find_incarnation(cited_stamp.incarnation)) {
    rollback = std::ranges::find(possible_rollbacks, cited->first_event_number + cited->event_count,
                                 &PossibleRollback::start_event_number);
  } else {
    // The latest that the replay has reached, since the later ones depend on how far the trace is read.
    rollback = std::prev(std::ranges::upper_bound(std::next(rollback), possible_rollbacks.end(),
                                                  queue.get_replayed_count(), {},
                                                  &PossibleRollback::start_event_number));
  }
  return rollback == possible_rollbacks.end() || rollback->is_assumed ? nullptr : &*rollback;
}

bool ReplicaTrace::try_assume_event_lost(const Stamp& cited_stamp) {
  if (try_add_lost_incarnation(cited_stamp.incarnation)) return true;
  PossibleRollback* rollback = find_explaining_rollback(cited_stamp);
  if (rollback == nullptr) return false;
  assume_rollback(*rollback);
  try_add_lost_incarnation(cited_stamp.incarnation);
  return true;
}

void ReplicaTrace::add_rewind() {
  rewind_event_number = queue.get_received_count();
  // The branch can start with old processes, whose signer states do not bound what later ones have sent. So
  // no stall is judged before its last process has arrived.
  if (!expects_late_events()) late_end_poll = 0;
  complete_poll = 0;
}

bool ReplicaTrace::try_mark_unordered() {
  if (!has_pending_rewind() || (is_unordered() && late_end_number == queue.get_received_count()))
    return false;
  has_lost_tail = true;
  late_end_number = queue.get_received_count();
  return true;
}

bool ReplicaTrace::precedes_rewind(uint64_t incarnation_id) {
  const Incarnation* incarnation = find_incarnation(incarnation_id);
  return incarnation != nullptr && incarnation->event_count > 0 &&
         incarnation->first_event_number < rewind_event_number;
}

bool ReplicaTrace::try_assume_rollback(EntryId cosigned_id) {
  for (PossibleRollback& rollback : possible_rollbacks) {
    const auto& signer = rollback.confirmed_signer;
    if (signer && cosigned_id > EntryId{Term(signer->signed_term), signer->signed_index}) continue;
    assume_rollback(rollback);
    return true;
  }
  return false;
}

void PossibleRollback::add_to_model(model::GlobalState& state, ReplicaId replica) const {
  if (!confirmed_signer) return;
  const model::SignerState& signer = *confirmed_signer;
  model::end_gap(state, replica, signer.term, signer.signed_term, signer.signed_index);
  model::restore_after_gap(state, replica, signer.mark_term, signer.mark_index);
}

bool Validator::can_rollbacks_explain(const ReplicaTrace& trace,
                                      std::span<const TraceRollback> rollbacks) const {
  model::GlobalState state = global_state_;
  state.is_ignoring_assertions = true;
  ReplicaSet open_gaps = get_open_gaps();
  for (const auto& [sender, rollback] : rollbacks) {
    rollback->add_to_model(state, sender->id);
    if (!rollback->confirmed_signer) open_gaps |= to_replica_set(sender->id);
  }
  try {
    return assume_messages(state, open_gaps, trace);
  } catch (const model::ConditionFailure&) {
    return false;
  }
}

bool Validator::try_assume_rollbacks(const ReplicaTrace& trace) {
  const TraceEvent& event = trace.queue.get_next_event().record.event;
  if (is_citation_false(trace)) return get_trace(event.cause.sender).try_assume_event_lost(event.cause.stamp);
  if (has_violation() || is_waiting_for_cause(trace)) return false;
  std::vector<TraceRollback> rollbacks;
  for (ReplicaTrace* sender : traces_) {
    for (PossibleRollback& rollback : sender->possible_rollbacks) {
      if (!rollback.is_assumed && rollback.start_event_number <= sender->queue.get_replayed_count())
        rollbacks.push_back({sender, &rollback});
    }
  }
  if (rollbacks.empty() || !can_rollbacks_explain(trace, rollbacks)) return false;
  // Only the necessary ones remain, and of each replica the earliest.
  for (ptrdiff_t offset = std::ssize(rollbacks); offset-- > 0;) {
    std::vector<TraceRollback> others = rollbacks;
    others.erase(others.begin() + offset);
    if (can_rollbacks_explain(trace, others)) rollbacks = std::move(others);
  }
  for (const auto& [sender, rollback] : rollbacks) sender->assume_rollback(*rollback);
  return !rollbacks.empty();
}

// Only an unconfirmed process may have an earlier signer state.
void Validator::check_step_or_rollback(ReplicaTrace& trace, const TraceEvent& event) const {
  if (options_.accepts_rollbacks) return trace.checker.check_event(event);
  const model::ReplicaState& state = trace.checker.get_state();
  const bool follows_rollback = state.is_unconfirmed && event.stamp.sequence == 2;
  if (event.step == Step::roll_back_signer || (follows_rollback && event.step != Step::suspect_signer))
    throw model::ConditionFailure("a replica starts with its latest signer state", "", {});
  if (event.step == Step::restart && options_.infers_rollbacks) [[unlikely]] {
    trace.check_restart(event);
  } else {
    trace.checker.check_event(event);
  }
  if (options_.infers_rollbacks) trace.track_possible_rollbacks(event);
}

void ReplicaTrace::check_restart(TraceEvent event) {
  try {
    checker.check_event(event);
  } catch (const model::ConditionFailure&) {
    event.step = Step::roll_back_signer;
    checker.check_event(event);
    add_lost_tail();
  }
}

}  // namespace lemark
