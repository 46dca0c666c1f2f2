#include "validator/bounded_tail.h"

#include "trace/event.h"

namespace lemark {

BoundedTail::BoundedTail(uint64_t next_event_number, const model::ReplicaState& state)
    : next_event_number_(next_event_number),
      term_(state.signer.term),
      signer_(state.signer),
      commit_index_(state.commit_index),
      may_lead_(static_cast<Role>(state.role) != Role::follower),
      checkpoint_term_(state.checkpoint_term),
      last_index_(static_cast<Role>(state.role) == Role::leader ? state.last_index : state.checkpoint_index),
      quorum_(state.quorum) {}

void BoundedTail::limit_promises(const model::SignerState& saved_signer) { signer_ = saved_signer; }

bool BoundedTail::may_have_cosigned(EntryId checkpoint) const {
  return checkpoint.term == Term(term_) && checkpoint.index > commit_index_ &&
         checkpoint.index <= get_signed_index();
}

void BoundedTail::add_to_model(model::GlobalState& state, ReplicaId replica) const {
  // A replica that has left its saved term can only deny checkpoints of earlier ones.
  if (signer_.term != term_)
    return model::add_bounded_tail(state, replica, signer_.term, no_replica, commit_index_, 0);
  model::add_bounded_tail(state, replica, term_, signer_.vote, commit_index_, get_signed_index());
  if (may_lead_) {
    model::add_leader_tail(state, replica, term_, checkpoint_term_, last_index_, quorum_.voters,
                           quorum_.next_voters);
  }
}

}  // namespace lemark
