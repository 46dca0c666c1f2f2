#include "unit/validator/scripted_run.h"

namespace lemark {

Consensus& ScriptedRun::operator[](ReplicaId replica) {
  if (!processes_.contains(replica)) restart_replica(replica, {});
  return processes_[replica]->consensus;
}

Consensus& ScriptedRun::start_process(ReplicaId replica) {
  processes_[replica] = std::make_unique<Process>(replica, ++process_count_, recording_);
  return processes_[replica]->consensus;
}

void ScriptedRun::restart_replica(ReplicaId replica, SignerState state, uint64_t nonce) {
  Consensus& consensus = start_process(replica);
  consensus.restart(state);
  if (nonce != 0) consensus.suspect_signer(nonce);
  consensus.load_configuration(genesis_voters_);
}

void ScriptedRun::restart_without_signer(ReplicaId replica, uint64_t nonce) {
  Consensus& consensus = start_process(replica);
  consensus.lose_signer(nonce, /*is_restart=*/true, {});
  consensus.load_configuration(genesis_voters_);
}

void ScriptedRun::cut_power(ReplicaId replica, size_t event_count, bool is_tail_bounded) {
  simulation::mark_last_events_lost(recording_, replica, event_count);
  recording_.push_back({replica, std::nullopt, is_tail_bounded});
  restart_replica(replica, (*this)[replica].get_saved_signer_state());
}

void ScriptedRun::observe_term(ReplicaId replica, Term term) {
  if ((*this)[replica].get_term() < term) (*this)[replica].observe_term(term, {});
}

void ScriptedRun::elect_leader(ReplicaId leader, Term term, const Replicas& other_voters) {
  Consensus& candidate = (*this)[leader];
  const EntryId checkpoint = candidate.get_last_checkpoint().id;
  observe_term(leader, term - 1);
  candidate.start_election();
  candidate.save_signer();
  candidate.send_vote({term, leader, {checkpoint}});
  ReplicaSet voters = to_replica_set(leader);
  for (const ReplicaId voter : other_voters) {
    observe_term(voter, term);
    (*this)[voter].grant_vote(leader, checkpoint, cite_latest_event(leader));
    (*this)[voter].save_signer();
    (*this)[voter].send_vote({term, leader, {checkpoint}});
    voters |= to_replica_set(voter);
  }
  candidate.become_leader(voters, {});
}

Checkpoint ScriptedRun::append_checkpoint(ReplicaId leader, const Replicas& followers,
                                          std::optional<Quorum> quorum) {
  Consensus& proposer = (*this)[leader];
  const EntryId previous_id = proposer.get_last_id();
  const Checkpoint checkpoint{.id = {proposer.get_term(), previous_id.index + 1}};
  if (quorum) proposer.stage_quorum(*quorum);
  proposer.append_frame(checkpoint);
  for (const ReplicaId follower : followers) {
    observe_term(follower, checkpoint.id.term);
    if (quorum) (*this)[follower].stage_quorum(*quorum);
    (*this)[follower].accept_frame(previous_id, checkpoint.id, &checkpoint, cite_latest_event(leader));
  }
  return checkpoint;
}

void ScriptedRun::cosign_checkpoint(const Checkpoint& checkpoint, const Replicas& signers) {
  for (const ReplicaId signer : signers) {
    Consensus& consensus = (*this)[signer];
    consensus.sync_log(checkpoint.id, checkpoint.id.index);
    consensus.raise_mark(checkpoint.id);
    consensus.save_signer();
    consensus.cosign_checkpoint(checkpoint);
  }
}

}  // namespace lemark
