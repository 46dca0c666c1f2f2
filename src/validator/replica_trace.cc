#include "validator/replica_trace.h"

namespace lemark {
namespace {

// Bounds the memory that a sender of random stamps can take.
constexpr size_t max_unknown_incarnation_count = 1024;

}  // namespace

void ReplicaTrace::add_lost_tail() {
  mark_tail_lost(/*is_bounded=*/false);
  has_lost_tail = true;
  owed_cosignatures = {};
  extend_gap();
  if (lost_tails.empty() || lost_tails.back().next_signer) lost_tails.push_back({queue.get_received_count()});
}

void ReplicaTrace::add_bounded_tail() {
  // A process syncs its first event, so one without events has sent nothing.
  if (incarnations.empty() || incarnations.back().is_tail_lost) return;
  mark_tail_lost(/*is_bounded=*/true);
  const BoundedTail& tail = bounded_tails.emplace_back(queue.get_received_count(), checker.get_state());
  owed_cosignatures.remove_cosignatures(
      [&](EntryId checkpoint) { return tail.may_have_cosigned(checkpoint); });
}

void ReplicaTrace::mark_tail_lost(bool is_bounded) {
  if (incarnations.empty()) return;
  Incarnation& incarnation = incarnations.back();
  incarnation.is_tail_lost = true;
  incarnation.is_tail_bounded = is_bounded;
  if (incarnation.event_count > 0)
    incarnation.last_event_time = queue.get_event(queue.get_received_count() - 1).record.wall_time;
}

void ReplicaTrace::add_unconfirmed_tail() {
  has_unconfirmed_tail = true;
  extend_gap();
}

bool ReplicaTrace::is_after_unbounded_tail() const {
  const auto is_unbounded = [this](const PossibleRollback& rollback) {
    return rollback.is_assumed && !rollback.confirmed_signer &&
           rollback.start_event_number <= queue.get_replayed_count();
  };
  if (std::ranges::any_of(possible_rollbacks, is_unbounded)) return true;
  return !lost_tails.empty() && !lost_tails.back().next_signer &&
         lost_tails.back().next_event_number <= queue.get_replayed_count();
}

bool ReplicaTrace::has_open_gap() const {
  return is_after_unbounded_tail() || is_unordered() || is_charged ||
         (is_silent && queue.get_pending_count() == 0);
}

TraceRecord& ReplicaTrace::enqueue_record(const TraceRecord& record, uint64_t arrival_poll) {
  const Stamp& stamp = record.event.stamp;
  if (stamp.sequence == 1) {
    is_process_late = find_incarnation(stamp.incarnation) != nullptr ||
                      std::ranges::any_of(open_citations, [&](const OpenCitation& citation) {
                        return citation.event.record.event.cause.stamp.incarnation == stamp.incarnation;
                      });
    // A citation may have declared the process lost before its events arrived.
    std::erase_if(incarnations, [&](const Incarnation& other) { return other.id == stamp.incarnation; });
    incarnations.push_back({.id = stamp.incarnation, .first_event_number = queue.get_received_count()});
  }
  ++incarnations.back().event_count;
  last_order_time = std::max(last_order_time + 1, stamp.lamport_time);
  QueuedEvent& event = queue.push_event();
  event.record = record;
  event.order_time = last_order_time;
  event.arrival_poll = arrival_poll;
  if (expects_late_events() || is_process_late) late_end_number = queue.get_received_count();
  return event.record;
}

void ReplicaTrace::mark_events_late(uint64_t arrival_poll) {
  late_end_number = queue.get_received_count();
  late_end_poll = std::max(late_end_poll, arrival_poll + 1);
}

Incarnation* ReplicaTrace::find_incarnation(uint64_t incarnation_id) {
  if (!incarnations.empty() && incarnations.back().id == incarnation_id) return &incarnations.back();
  const auto found =
      std::ranges::find(incarnations.rbegin(), incarnations.rend(), incarnation_id, &Incarnation::id);
  return found == incarnations.rend() ? nullptr : &*found;
}

CitationStatus ReplicaTrace::match_citation(const Stamp& stamp) {
  Incarnation* incarnation = find_incarnation(stamp.incarnation);
  if (incarnation == nullptr || stamp.sequence == 0) return CitationStatus::missing;
  const bool has_arrived = stamp.sequence <= incarnation->event_count;
  if (!has_arrived && !incarnation->is_tail_lost) return CitationStatus::missing;
  const uint64_t end_number =
      incarnation->first_event_number + std::min(stamp.sequence, incarnation->event_count);
  // Compared before the replay: a false citation of a later event can form a cycle, which never replays.
  if (has_arrived && end_number > queue.get_first_retained_number() &&
      queue.get_event(end_number - 1).record.event.stamp.lamport_time != stamp.lamport_time) {
    return CitationStatus::altered;
  }
  if (queue.get_replayed_count() < end_number)
    return is_unordered() && end_number <= late_end_number ? CitationStatus::lost : CitationStatus::pending;
  if (has_arrived) return CitationStatus::replayed;
  incarnation->highest_cited_sequence = std::max(incarnation->highest_cited_sequence, stamp.sequence);
  return CitationStatus::lost;
}

bool ReplicaTrace::can_add_lost_incarnation(uint64_t incarnation_id) {
  const size_t unknown_count = std::ranges::count(incarnations, 0, &Incarnation::event_count);
  return has_lost_tail && !find_incarnation(incarnation_id) && unknown_count < max_unknown_incarnation_count;
}

bool ReplicaTrace::try_add_lost_incarnation(uint64_t incarnation_id) {
  if (!can_add_lost_incarnation(incarnation_id)) return false;
  add_unread_incarnation(incarnation_id);
  return true;
}

void ReplicaTrace::add_unread_incarnation(uint64_t incarnation_id) {
  if (!find_incarnation(incarnation_id))
    incarnations.insert(incarnations.begin(), {.id = incarnation_id, .is_tail_lost = true});
}

bool ReplicaTrace::has_unread_incarnation() const {
  return std::ranges::count(incarnations, 0, &Incarnation::event_count) > 0;
}

void ReplicaTrace::add_open_citation(ReplicaId receiver, const QueuedEvent& event) {
  const Stamp& stamp = event.record.event.cause.stamp;
  for (OpenCitation& citation : open_citations) {
    const Stamp& other_stamp = citation.event.record.event.cause.stamp;
    if (other_stamp.incarnation != stamp.incarnation) continue;
    if (other_stamp.sequence < stamp.sequence) citation = {receiver, event};
    return;
  }
  if (open_citations.size() < max_unknown_incarnation_count) open_citations.push_back({receiver, event});
}

void ReplicaTrace::count_refusal(const TraceRecord& record) {
  const ReplicaId sender = record.event.cause.sender;
  if (sender == no_replica) return;
  auto entry = std::ranges::find(refused_messages, sender, &RefusedMessages::sender);
  if (entry == refused_messages.end())
    entry =
        refused_messages.insert(entry, {.sender = sender, .receiver = id, .first_time = record.wall_time});
  ++entry->count;
  entry->last_time = record.wall_time;
}

std::vector<LostWindow> ReplicaTrace::list_awaited_windows() const {
  std::vector<LostWindow> windows;
  for (const OpenCitation& citation : open_citations) {
    const Stamp& stamp = citation.event.record.event.cause.stamp;
    const auto incarnation = std::ranges::find(incarnations, stamp.incarnation, &Incarnation::id);
    const uint64_t arrived_count = incarnation == incarnations.end() ? 0 : incarnation->event_count;
    if (stamp.sequence > arrived_count)
      windows.push_back({id, stamp.incarnation, arrived_count, stamp.sequence - arrived_count});
  }
  return windows;
}

}  // namespace lemark
