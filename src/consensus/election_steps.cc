#include "consensus/consensus.h"

namespace lemark {

void Consensus::observe_term(Term term, const Cause& cause) {
  role_ = Role::follower;
  signer_.term = term;
  signer_.vote = no_replica;
  record_step(Step::observe_term, {term}, cause);
}

void Consensus::step_down() {
  role_ = Role::follower;
  record_step(Step::step_down, {});
}

void Consensus::start_election() {
  role_ = Role::candidate;
  ++signer_.term;
  signer_.vote = self_;
  record_step(Step::start_election, {signer_.term});
}

bool Consensus::can_support_candidate(EntryId checkpoint) const {
  return !is_recovering() && checkpoint >= get_last_checkpoint().id;
}

bool Consensus::can_grant_vote(ReplicaId candidate, EntryId checkpoint) const {
  return signer_.vote == no_replica && candidate != self_ && can_support_candidate(checkpoint);
}

void Consensus::grant_vote(ReplicaId candidate, EntryId checkpoint, const Cause& cause) {
  signer_.vote = candidate;
  record_step(Step::grant_vote, {signer_.term, candidate, checkpoint.term, checkpoint.index}, cause);
}

bool Consensus::can_send_vote(ReplicaId candidate, EntryId checkpoint) const {
  return saved_signer_.term == signer_.term && saved_signer_.vote == candidate &&
         can_support_candidate(checkpoint);
}

VoteToken Consensus::send_vote(const Ballot& ballot) {
  record_step(Step::send_vote,
              {ballot.term, ballot.candidate, ballot.checkpoint.id.term, ballot.checkpoint.id.index});
  return VoteToken(ballot);
}

void Consensus::become_leader(ReplicaSet voters, const Cause& cause) {
  const EntryId checkpoint = get_last_checkpoint().id;
  role_ = Role::leader;
  cut_log(checkpoint);
  record_step(Step::become_leader, {signer_.term, checkpoint.term, checkpoint.index, voters}, cause);
}

}  // namespace lemark
