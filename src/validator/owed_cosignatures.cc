// The part of Validator that compares the co-signatures which it assumed of a silent replica with its trace.

#include "validator/validator.h"

namespace lemark {

void Validator::record_owed_cosignatures(const ReplicaTrace& trace) {
  const QueuedEvent& next = trace.queue.get_next_event();
  const TraceEvent& event = next.record.event;
  if (event.step != Step::advance_commit && event.step != Step::restore_signer) return;
  const EntryId checkpoint{Term(event.arguments[0]), event.arguments[1]};
  const ReplicaSet recorded_signers =
      global_state_.history.proposals.read_element(checkpoint.term.get_number(), global_state_)
          .read_element(checkpoint.index, global_state_)
          .signers;
  const ReplicaSet missing_signers = event.arguments[event.argument_count - 1] & ~recorded_signers;
  // As find_sender_to_charge would decide with every trace present.
  ReplicaId charged_replica = event.cause.sender;
  if (charged_replica == no_replica) {
    charged_replica = trace.id;
  } else if (std::has_single_bit(missing_signers)) {
    charged_replica = static_cast<ReplicaId>(std::countr_zero(missing_signers));
  }
  for (ReplicaTrace* signer : traces_) {
    if (!signer->is_silent || !contains_replica(missing_signers, signer->id)) continue;
    const auto& ended_gaps = global_state_.gaps.ended[signer->id];
    const auto& tail =
        global_state_.gaps.tails[signer->id].read_element(checkpoint.term.get_number(), global_state_);
    const bool may_be_lost = !signer->lost_tails.empty() || !signer->bounded_tails.empty() ||
                             checkpoint.index <= tail.signed_index ||
                             checkpoint <= EntryId{Term(ended_gaps.signed_term), ended_gaps.signed_index};
    if (may_be_lost) continue;
    signer->owed_cosignatures.add_cosignature({checkpoint, {trace.id, next.record}, charged_replica});
    signer->mark_events_late(next.arrival_poll);
  }
}

void Validator::check_owed_cosignatures(ReplicaTrace& signer) {
  if (signer.owed_cosignatures.is_empty() || signer.is_silent ||
      signer.complete_poll < signer.late_end_poll || signer.is_next_event_late()) {
    return;
  }
  const OwedCosignature* missing = signer.owed_cosignatures.find_missing();
  if (std::exchange(signer.has_inherited_cosignatures, false)) {
    signer.has_unconfirmed_tail |= missing != nullptr;
  } else if (missing != nullptr && !has_violation() && !try_open_copied_tail(signer) &&
             !signer.try_assume_rollback(missing->checkpoint)) {
    add_violation(missing->counting_step.replica, missing->charged_replica, missing->counting_step.record,
                  {"the signer's trace has the co-signature that was counted while it was silent",
                   "",
                   {fmt::format("signer = r{}", signer.id)}});
  }
  signer.owed_cosignatures = {};
}

}  // namespace lemark
