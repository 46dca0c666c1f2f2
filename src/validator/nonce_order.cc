// The part of Validator that orders append_nonce after the step that has drawn the nonce. The guard of that
// step, was_nonce_unused, becomes false if the entry is replayed first. Citations give this order, unless the
// nonce came through a follower whose forward_nonce event is lost or has not arrived.

#include "validator/validator.h"

namespace lemark {
namespace {

// The arguments of append_nonce.
constexpr size_t requester_index = 0;
constexpr size_t nonce_index = 1;

bool has_pending_nonce_draw(const EventQueue& queue, uint64_t nonce) {
  for (uint64_t number = queue.get_replayed_count(); number < queue.get_received_count(); ++number) {
    const TraceEvent& event = queue.get_event(number).record.event;
    if ((event.step == Step::suspect_signer || event.step == Step::lose_signer) &&
        event.arguments[0] == nonce)
      return true;
  }
  return false;
}

}  // namespace

const ReplicaTrace* Validator::find_uncited_requester(const TraceEvent& event) {
  if (event.step != Step::append_nonce || event.arguments[requester_index] >= max_replica_count)
    return nullptr;
  const auto requester = static_cast<ReplicaId>(event.arguments[requester_index]);
  if (requester == event.cause.sender) return nullptr;
  const CitationStatus status = match_cause(event);
  return status == CitationStatus::lost || status == CitationStatus::missing ? &get_cited_trace(requester)
                                                                             : nullptr;
}

bool Validator::may_precede_nonce_draw(const ReplicaTrace& trace) {
  const QueuedEvent& next = trace.queue.get_next_event();
  const ReplicaTrace* requester = find_uncited_requester(next.record.event);
  // A replica's own events are in their order already.
  if (requester == nullptr || requester == &trace) return false;
  return !requester->has_all_events_before(next.arrival_poll) ||
         has_pending_nonce_draw(requester->queue, next.record.event.arguments[nonce_index]);
}

}  // namespace lemark
