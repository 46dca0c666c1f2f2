-- The inductive invariant: the conjunction of the invariant_* functions, each for all values of its parameters.
--
-- The solver instantiates a function where it has met the first reads of state that together use all parameters.
-- So the order of the operands matters for the search, though not for the meaning.

-- True. It makes `value` the first read.
function trigger_on(value: Index): boolean;
begin
  return value >= 0;
end;

function has_signed(self: Replica; term: Term; index: Index): boolean;
begin
  return contains_replica(history.proposals[term][index].signers, self);
end;

function has_denied(self: Replica; term: Term; index: Index): boolean;
begin
  return contains_replica(history.proposals[term][index].witnesses, self) & term > history.resume_term;
end;

function has_voted(self: Replica; term: Term; candidate: Replica; index: Index): boolean;
begin
  return contains_replica(history.ballots[term][candidate][index].voters, self)
    & !is_vote_ignored(self, term, candidate, index);
end;

function has_binding_vote(self: Replica; term: Term; candidate: Replica; index: Index): boolean;
begin
  return has_voted(self, term, candidate, index)
    & ghost.entries[history.ballots[term][candidate][index].checkpoint_term][index].blockers[term].term = 0;
end;

function has_decided_epoch(self: Replica; epoch: Epoch): boolean;
begin
  return contains_replica(ghost.entries[ghost.epochs[epoch].term][ghost.epochs[epoch].index].deciders, self)
    & epoch > 0;
end;

function is_quorum_of(members: ReplicaSet; term: Term; index: Index): boolean;
begin
  return contains_majority(members, get_voters(term, index)) & contains_majority(members, get_next_voters(term, index));
end;

-- The later checkpoint is decided, and one of its deciders is in each quorum of the earlier one.
function is_blocking(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return is_checkpoint_entry(term, index) & ghost.entries[later_term][other_index].is_decided
    & !is_at_least(term, index, later_term, other_index) & shares_voters(term, index, later_term, other_index);
end;

function get_epoch_voters(epoch: Epoch): ReplicaSet;
begin
  return epoch = 0 ? get_voters(history.resume_term, history.resume_index) : ghost.epochs[epoch].voters;
end;

----------------------------------------------------------------------------------------------------
-- The terms form a tree
----------------------------------------------------------------------------------------------------

function invariant_origin(): boolean;
begin
  return history.first_known_index = 0 & history.genesis_voters != 0
    & (history.resume_term = 0) = (history.resume_index = 0)
    & !is_joint(history.resume_term, history.resume_index)
    & ghost.epochs[0].term = 0 & ghost.epochs[0].index = 0;
end;

function invariant_unused_term(term: Term): boolean;
begin
  return trigger_on(history.terms[term].base_index) & !history.terms[term].has_leader ->
    history.terms[term].base_term = 0 & history.terms[term].base_index = 0 & history.terms[term].last_index = 0
    & ghost.terms[term].electors = 0;
end;

function invariant_term_base(term: Term): boolean;
begin
  return history.terms[term].has_leader ->
    history.terms[term].base_term < term & history.terms[term].base_term >= history.resume_term
    & history.terms[term].base_index <= history.terms[term].last_index
    & history.terms[term].base_index >= history.resume_index
    & (history.terms[term].base_term = 0) = (history.terms[term].base_index = 0)
    & history.terms[term].leader != NO_REPLICA
    & history.ballots[term][history.terms[term].leader][history.terms[term].base_index].voters != 0
    & get_epoch_voters(0) != 0;
end;

function invariant_proposal(term: Term; index: Index): boolean;
begin
  return history.proposals[term][index].is_proposed ->
    history.terms[term].has_leader & history.terms[term].base_index < index
    & index <= history.terms[term].last_index;
end;

function invariant_unused_proposal(term: Term; index: Index): boolean;
begin
  return history.proposals[term][index].quorum.voters != 0
    | history.proposals[term][index].quorum.next_voters != 0 ->
    term > 0 & is_checkpoint_entry(term, index);
end;

function invariant_run_end(later_term: Term; term: Term): boolean;
begin
  return ghost.terms[later_term].run_ends[term] <= history.terms[later_term].base_index
    & ghost.terms[later_term].run_ends[term] <= (term = history.resume_term ? history.resume_index
                                             : history.terms[term].last_index)
    & (term = history.terms[later_term].base_term ->
       ghost.terms[later_term].run_ends[term] = history.terms[later_term].base_index)
    & (term = history.resume_term & history.terms[later_term].has_leader ->
       ghost.terms[later_term].run_ends[term] = history.resume_index)
    & (ghost.terms[later_term].run_ends[term] > 0 ->
       term <= history.terms[later_term].base_term
       & is_checkpoint_entry(term, ghost.terms[later_term].run_ends[term]));
end;

function invariant_run_ends_are_inherited(last_term: Term; later_term: Term; term: Term): boolean;
begin
  return ghost.terms[last_term].run_ends[later_term] > 0 & term < later_term ->
    ghost.terms[last_term].run_ends[term] = ghost.terms[later_term].run_ends[term];
end;

----------------------------------------------------------------------------------------------------
-- Each log is a path in that tree
----------------------------------------------------------------------------------------------------

function invariant_log_end(self: Replica): boolean;
begin
  return replicas[self].last_term <= replicas[self].signer.term
    & holds_entry(self, replicas[self].last_term, replicas[self].last_index)
    & replicas[self].runs[replicas[self].last_term].last_index = replicas[self].last_index
    & replicas[self].runs[0].last_index = 0
    & holds_entry(self, replicas[self].durable_term, replicas[self].durable_index);
end;

function invariant_run(self: Replica; term: Term): boolean;
begin
  return replicas[self].runs[term].last_index = 0
    ? replicas[self].runs[term].first_index = 0
    : term <= replicas[self].last_term & replicas[self].runs[term].first_index > 0
      & replicas[self].base_index <= replicas[self].runs[term].first_index
      & replicas[self].runs[term].first_index <= replicas[self].runs[term].last_index;
end;

function invariant_run_order(self: Replica; term: Term; later_term: Term): boolean;
begin
  return trigger_on(replicas[self].runs[term].last_index) & term < later_term
    & replicas[self].runs[later_term].last_index > 0 ->
    replicas[self].runs[term].last_index < replicas[self].runs[later_term].first_index;
end;

function invariant_run_link(self: Replica; term: Term): boolean;
begin
  return trigger_on(replicas[self].runs[term].previous_term)
    & replicas[self].runs[term].first_index <= replicas[self].base_index
    ? replicas[self].runs[term].previous_term = 0
    : replicas[self].runs[term].previous_term < term
      & holds_entry(self, replicas[self].runs[term].previous_term, replicas[self].runs[term].first_index - 1);
end;

function invariant_run_is_in_tree(self: Replica; term: Term): boolean;
begin
  return replicas[self].runs[term].last_index > 0 ->
    (precedes_recovery(term)
     ? is_vouched_for(term, replicas[self].runs[term].last_index, true)
     : history.terms[term].has_leader & replicas[self].runs[term].last_index <= history.terms[term].last_index
       & replicas[self].runs[term].first_index = (history.terms[term].base_index < replicas[self].base_index
                                                  ? replicas[self].base_index : history.terms[term].base_index + 1));
end;

function invariant_runs_follow_tree(self: Replica; later_term: Term; term: Term): boolean;
begin
  return trigger_on(ghost.terms[later_term].run_ends[term]) & replicas[self].runs[later_term].last_index > 0
    & history.resume_term <= term & term < later_term ->
    replicas[self].runs[term].last_index = (ghost.terms[later_term].run_ends[term] >= replicas[self].base_index
                                            ? ghost.terms[later_term].run_ends[term] : 0);
end;

function invariant_last_checkpoint(self: Replica): boolean;
begin
  return replicas[self].checkpoint_term = replicas[self].last_term
    & holds_checkpoint(self, replicas[self].checkpoint_term, replicas[self].checkpoint_index)
    & holds_checkpoint(self, replicas[self].commit_term, replicas[self].commit_index)
    & replicas[self].base_index <= replicas[self].commit_index
    & replicas[self].commit_index <= replicas[self].checkpoint_index
    & replicas[self].base_index <= history.snapshot_indexes[self];
end;

function invariant_held_checkpoint(self: Replica; index: Index): boolean;
begin
  return replicas[self].checkpoints[index].term > 0 ->
    index <= replicas[self].checkpoint_index & holds_entry(self, replicas[self].checkpoints[index].term, index)
    & was_proposed(replicas[self].checkpoints[index].term, index, replicas[self].checkpoints[index].root);
end;

function invariant_held_proposal(self: Replica; term: Term; index: Index): boolean;
begin
  return is_checkpoint_entry(term, index) & holds_entry(self, term, index) ->
    replicas[self].checkpoints[index].term = term;
end;

function invariant_checkpoint_link(self: Replica; index: Index): boolean;
begin
  return replicas[self].checkpoints[index].previous_index > 0 ->
    replicas[self].checkpoints[index].term > 0 & replicas[self].checkpoints[index].previous_index < index
    & replicas[self].checkpoints[replicas[self].checkpoints[index].previous_index].term > 0;
end;

function invariant_checkpoint_order(self: Replica; index: Index; other_index: Index): boolean;
begin
  return replicas[self].checkpoints[index].previous_index < other_index & other_index < index ->
    replicas[self].checkpoints[other_index].term = 0 | replicas[self].checkpoints[index].term = 0;
end;

function invariant_unused_checkpoint(self: Replica; index: Index): boolean;
begin
  return replicas[self].checkpoints[index].term = 0 & index > 0 ->
    replicas[self].checkpoints[index].root = 0 & replicas[self].checkpoints[index].quorum.voters = 0
    & replicas[self].checkpoints[index].quorum.next_voters = 0;
end;

function invariant_own_quorum(self: Replica): boolean;
begin
  return replicas[self].genesis_voters = history.genesis_voters
    & replicas[self].staged_quorum.voters != 0
    & is_same_quorum(replicas[self].staged_quorum, history.staged_quorums[self])
    & is_same_quorum(replicas[self].quorum, replicas[self].checkpoints[replicas[self].checkpoint_index].quorum);
end;

function invariant_resume_index(self: Replica; term: Term): boolean;
begin
  return replicas[self].resume_indexes[term] > 0 -> precedes_recovery(term);
end;

function invariant_held_quorum(self: Replica; index: Index): boolean;
begin
  return (replicas[self].checkpoints[index].term > 0 & index >= history.resume_index)
    | (index = 0 & replicas[self].base_index = 0) ->
    replicas[self].checkpoints[index].quorum.voters != 0
    & replicas[self].checkpoints[index].quorum.voters = get_voters(replicas[self].checkpoints[index].term, index)
    & replicas[self].checkpoints[index].quorum.next_voters
      = get_next_voters(replicas[self].checkpoints[index].term, index);
end;

-- The invariants of the two loops of cut_log, on the state before the loop.
function is_checkpoint_cursor(self: Replica; term: Term; index: Index; cursor: Index): boolean;
begin
  return cursor >= index & (cursor = 0 | replicas[self].checkpoints[cursor].term > 0);
end;

function is_run_cursor(self: Replica; term: Term; index: Index; cursor: Term): boolean;
begin
  return cursor >= term & (cursor = 0 | replicas[self].runs[cursor].last_index > 0);
end;

----------------------------------------------------------------------------------------------------
-- A replica keeps its promises in every signer state that it can restart with
----------------------------------------------------------------------------------------------------

-- The vote of the term is spent on `candidate`, on the replica itself by restore_signer, or by a mark in that term.
function is_vote_spent(signer: SignerState; self: Replica; term: Term; candidate: OptionalReplica): boolean;
begin
  return signer.term > term
    | (signer.term = term & (signer.vote = candidate | signer.vote = self | signer.signed_term = term));
end;

function saves_vote(self: Replica; term: Term; candidate: OptionalReplica): boolean;
begin
  return (replicas[self].is_loss_pending | is_vote_spent(replicas[self].saved_signer, self, term, candidate))
    & (replicas[self].is_loss_pending & !replicas[self].is_signer_lost ->
       is_vote_spent(replicas[self].restored_signer, self, term, candidate))
    & (replicas[self].has_discarded_signer ->
       is_vote_spent(replicas[self].discarded_saved_signer, self, term, candidate));
end;

function keeps_vote(self: Replica; term: Term; candidate: OptionalReplica): boolean;
begin
  return saves_vote(self, term, candidate) | is_signer_stale(self);
end;

function is_standing(self: Replica; term: Term): boolean;
begin
  return replicas[self].role = CANDIDATE & replicas[self].signer.term = term;
end;

function has_left_term(self: Replica; term: Term): boolean;
begin
  return (replicas[self].is_loss_pending | replicas[self].saved_signer.term > term)
    & (replicas[self].is_loss_pending & !replicas[self].is_signer_lost -> replicas[self].restored_signer.term > term)
    & (replicas[self].has_discarded_signer -> replicas[self].discarded_saved_signer.term > term);
end;

function covers_cosignature(signer: SignerState; term: Term; index: Index): boolean;
begin
  return is_at_least(signer.signed_term, signer.signed_index, term, index)
    & (is_viable(term, index) -> is_at_least(signer.mark_term, signer.mark_index, term, index));
end;

function is_signer_successor(oldest: SignerState; newest: SignerState): boolean;
begin
  return oldest.term <= newest.term
    & (oldest.term = newest.term & oldest.vote != NO_REPLICA -> newest.vote = oldest.vote)
    & is_at_least(newest.signed_term, newest.signed_index, oldest.signed_term, oldest.signed_index)
    & is_at_least(oldest.signed_term, oldest.signed_index, oldest.mark_term, oldest.mark_index)
    & is_at_least(newest.signed_term, newest.signed_index, newest.mark_term, newest.mark_index)
    & newest.signed_term <= newest.term & oldest.signed_term <= oldest.term
    & (oldest.mark_term >= newest.term ->
       is_at_least(newest.mark_term, newest.mark_index, oldest.mark_term, oldest.mark_index));
end;

function invariant_signer_order(self: Replica): boolean;
begin
  return is_signer_successor(replicas[self].saved_signer, replicas[self].signer)
    & (replicas[self].is_loss_pending & !replicas[self].is_signer_lost ->
       is_signer_successor(replicas[self].restored_signer, replicas[self].signer));
end;

function invariant_pending_loss(self: Replica): boolean;
begin
  return (replicas[self].is_signer_lost | replicas[self].has_discarded_signer -> replicas[self].is_loss_pending)
    & (replicas[self].is_signer_lost -> replicas[self].role = FOLLOWER)
    & (replicas[self].is_loss_pending ->
       replicas[self].saved_signer.term = 0 & replicas[self].saved_signer.vote = NO_REPLICA
       & replicas[self].saved_signer.mark_term = 0 & replicas[self].saved_signer.mark_index = 0);
end;

function invariant_unconfirmed(self: Replica): boolean;
begin
  return replicas[self].is_unconfirmed = history.is_unconfirmed[self];
end;

function invariant_rollback(): boolean;
begin
  return history.is_rollback_pending ->
    history.has_rollback & history.is_unconfirmed[history.rolled_back_replica]
    & replicas[history.rolled_back_replica].is_unconfirmed;
end;

function invariant_unconfirmed_signer(self: Replica; term: Term; index: Index): boolean;
begin
  return contains_replica(history.proposals[term][index].unconfirmed_signers, self) ->
    has_signed(self, term, index) | was_ever_rolled_back(self);
end;

function invariant_cosignature_is_proposed(self: Replica; term: Term; index: Index): boolean;
begin
  return has_signed(self, term, index) -> history.proposals[term][index].is_proposed;
end;

function invariant_cosignature_is_kept(self: Replica; term: Term; index: Index): boolean;
begin
  return has_signed(self, term, index) & !is_signer_stale(self) ->
    history.proposals[term][index].is_proposed
    & (replicas[self].is_signer_lost | covers_cosignature(replicas[self].signer, term, index))
    & (replicas[self].is_loss_pending | covers_cosignature(replicas[self].saved_signer, term, index))
    & (replicas[self].is_loss_pending & !replicas[self].is_signer_lost ->
       covers_cosignature(replicas[self].restored_signer, term, index))
    & (replicas[self].has_discarded_signer ->
       covers_cosignature(replicas[self].discarded_signer, term, index)
       & covers_cosignature(replicas[self].discarded_saved_signer, term, index));
end;

function invariant_vote_is_kept(self: Replica; term: Term; candidate: Replica; index: Index): boolean;
begin
  return has_binding_vote(self, term, candidate, index) ->
    keeps_vote(self, term, candidate) & ghost.choices[self][term] = candidate
    & (is_standing(self, term) -> candidate = self | is_signer_stale(self));
end;

function invariant_denial_is_kept(self: Replica; term: Term; index: Index): boolean;
begin
  return has_denied(self, term, index) ->
    history.proposals[term][index].is_proposed
    & (index > ghost.terms[term].decided_index -> has_left_term(self, term) | is_signer_stale(self));
end;

----------------------------------------------------------------------------------------------------
-- A term has one leader
----------------------------------------------------------------------------------------------------

function invariant_leader(self: Replica): boolean;
begin
  return replicas[self].role = LEADER ->
    history.terms[replicas[self].signer.term].has_leader & history.terms[replicas[self].signer.term].leader = self
    & replicas[self].last_index = history.terms[replicas[self].signer.term].last_index
    & (replicas[self].last_term = replicas[self].signer.term
       | (replicas[self].last_term = history.terms[replicas[self].signer.term].base_term
          & replicas[self].last_index = history.terms[replicas[self].signer.term].base_index
          & replicas[self].last_index = replicas[self].checkpoint_index));
end;

function invariant_candidate(self: Replica): boolean;
begin
  return replicas[self].role = CANDIDATE ->
    replicas[self].signer.vote = self & replicas[self].last_term < replicas[self].signer.term;
end;

function invariant_election(term: Term): boolean;
begin
  return ghost.terms[term].electors != 0 | history.terms[term].has_leader ->
    history.terms[term].has_leader
    & ghost.terms[term].electors != 0
    & is_checkpoint_entry(history.terms[term].base_term, history.terms[term].base_index)
    & is_quorum_of(ghost.terms[term].electors, history.terms[term].base_term, history.terms[term].base_index)
    & reaches_own_epoch(history.terms[term].base_term, history.terms[term].base_index);
end;

function invariant_elector(self: Replica; term: Term): boolean;
begin
  return contains_replica(ghost.terms[term].electors, self) ->
    keeps_vote(self, term, history.terms[term].leader) & ghost.choices[self][term] = history.terms[term].leader
    & (!is_standing(self, term) | is_signer_stale(self));
end;

function invariant_term_is_led_once(self: Replica; term: Term): boolean;
begin
  return history.terms[term].has_leader & trigger_on(replicas[self].signer.term) & history.terms[term].leader = self ->
    keeps_vote(self, term, self) & (!is_standing(self, term) | is_signer_stale(self));
end;

-- An elector that has granted its vote to the current process of a stale leader has elected that process.
function invariant_fresh_voter(self: Replica; term: Term; responder: Replica): boolean;
begin
  return contains_replica(history.fresh_voters[self][term], responder) ->
    responder != self
    & (is_signer_stale(self) & contains_replica(ghost.terms[term].electors, responder)
       & history.terms[term].leader = self ->
       replicas[self].signer.term >= term & !is_standing(self, term));
end;

function invariant_ballot(self: Replica; term: Term; candidate: Replica; index: Index): boolean;
begin
  return contains_replica(history.ballots[term][candidate][index].voters, self) ->
    is_checkpoint_entry(history.ballots[term][candidate][index].checkpoint_term, index);
end;

function invariant_blocker(term: Term; index: Index; later_term: Term): boolean;
begin
  return ghost.entries[term][index].blockers[later_term].term > 0 ->
    is_blocking(term, index, ghost.entries[term][index].blockers[later_term].term,
                ghost.entries[term][index].blockers[later_term].index);
end;

function invariant_void_ballot(self: Replica; later_term: Term; candidate: Replica; index: Index;
                               term: Term): boolean;
begin
  return has_voted(self, later_term, candidate, index) & ghost.entries[term][index].blockers[later_term].term > 0
    & term = history.ballots[later_term][candidate][index].checkpoint_term ->
    !contains_replica(ghost.entries[ghost.entries[term][index].blockers[later_term].term]
                                   [ghost.entries[term][index].blockers[later_term].index].deciders, self);
end;

----------------------------------------------------------------------------------------------------
-- A decided checkpoint stays viable, and every later leader holds the viable entries
----------------------------------------------------------------------------------------------------

function invariant_ballot_covers_viable(self: Replica; later_term: Term; candidate: Replica; other_index: Index;
                                        term: Term; index: Index): boolean;
begin
  return has_binding_vote(self, later_term, candidate, other_index) & has_signed(self, term, index)
    & term < later_term & is_viable(term, index) ->
    is_at_least(history.ballots[later_term][candidate][other_index].checkpoint_term, other_index, term, index);
end;

function invariant_leader_holds_viable(term: Term; index: Index; later_term: Term): boolean;
begin
  return is_viable(term, index) & history.terms[later_term].has_leader
    & history.resume_term < term & term < later_term ->
    index <= ghost.terms[later_term].run_ends[term];
end;

function invariant_superseded(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].superseding_term > 0 ->
    ghost.entries[term][index].superseding_term > term
    & history.terms[ghost.entries[term][index].superseding_term].has_leader
    & !is_at_least(history.terms[ghost.entries[term][index].superseding_term].base_term,
                   history.terms[ghost.entries[term][index].superseding_term].base_index, term, index);
end;

function invariant_elector_has_not_signed(self: Replica; term: Term; index: Index): boolean;
begin
  return has_signed(self, term, index) & ghost.entries[term][index].superseding_term > 0 ->
    !contains_replica(ghost.terms[ghost.entries[term][index].superseding_term].electors, self);
end;

function is_abandoned(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].denied_index > 0 & index > ghost.terms[term].decided_index;
end;

function invariant_abandoned(term: Term; index: Index): boolean;
begin
  return is_abandoned(term, index) ->
    history.proposals[term][index].is_proposed
    & ghost.entries[term][index].denied_index > ghost.terms[term].decided_index;
end;

function invariant_deniers_block_quorum(term: Term; index: Index): boolean;
begin
  return contains_quorum(ALL_REPLICAS - ghost.entries[term][index].deniers, history.proposals[term][index].quorum) ->
    !is_abandoned(term, index);
end;

function invariant_abandoned_range(term: Term; index: Index; other_index: Index): boolean;
begin
  return is_abandoned(term, index) & history.proposals[term][other_index].is_proposed
    & ghost.entries[term][index].denied_index <= other_index & other_index <= index ->
    !is_viable(term, other_index);
end;

function invariant_denier_has_not_signed(self: Replica; term: Term; index: Index): boolean;
begin
  return contains_replica(ghost.entries[term][index].deniers, self) & is_abandoned(term, index) ->
    has_denied(self, term, ghost.entries[term][index].denied_index) & !has_signed(self, term, index);
end;

function invariant_denial_excludes_viable(self: Replica; term: Term; index: Index; other_index: Index): boolean;
begin
  return has_denied(self, term, index) & has_signed(self, term, other_index)
    & ghost.terms[term].decided_index < index & index <= other_index ->
    !is_viable(term, other_index);
end;

function invariant_decider_has_not_denied(self: Replica; term: Term; index: Index): boolean;
begin
  return has_denied(self, term, index) & index <= ghost.terms[term].decided_index ->
    !contains_replica(ghost.entries[term][ghost.entries[term][index].deciding_index].deciders, self);
end;

function invariant_deciding_index(term: Term; index: Index): boolean;
begin
  return trigger_on(ghost.entries[term][index].deciding_index) & 0 < index & index <= ghost.terms[term].decided_index ->
    index <= ghost.entries[term][index].deciding_index
    & ghost.entries[term][ghost.entries[term][index].deciding_index].is_decided;
end;

function invariant_deciding_index_is_first(term: Term; index: Index; other_index: Index): boolean;
begin
  return ghost.entries[term][index].deciding_index > other_index & other_index >= index ->
    !ghost.entries[term][other_index].is_decided & other_index < ghost.terms[term].decided_index;
end;

function invariant_decided(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].is_decided ->
    history.proposals[term][index].is_proposed & is_viable(term, index) & index <= ghost.terms[term].decided_index
    & is_at_least(history.certified_term, history.certified_index, term, index);
end;

function invariant_deciders_are_quorum(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].deciders != 0 | ghost.entries[term][index].is_decided ->
    ghost.entries[term][index].is_decided & is_quorum_of(ghost.entries[term][index].deciders, term, index);
end;

function invariant_decider_has_signed(self: Replica; term: Term; index: Index): boolean;
begin
  return contains_replica(ghost.entries[term][index].deciders, self) ->
    has_signed(self, term, index) & ghost.entries[term][index].is_decided;
end;

function invariant_decided_index(term: Term): boolean;
begin
  return ghost.terms[term].decided_index > 0 -> ghost.entries[term][ghost.terms[term].decided_index].is_decided;
end;

function invariant_certified_is_covered(term: Term; index: Index): boolean;
begin
  return contains_quorum(history.proposals[term][index].signers, history.proposals[term][index].quorum) ->
    index <= ghost.terms[term].decided_index;
end;

function invariant_latest_is_decided(): boolean;
begin
  return is_origin(history.certified_term, history.certified_index)
    | ghost.entries[history.certified_term][history.certified_index].is_decided;
end;

function invariant_commit(self: Replica): boolean;
begin
  return was_committed(replicas[self].commit_term, replicas[self].commit_index);
end;

----------------------------------------------------------------------------------------------------
-- The voters change through one sequence of epochs
----------------------------------------------------------------------------------------------------

function invariant_epoch(epoch: Epoch): boolean;
begin
  return trigger_on(ghost.epochs[epoch].term) & 0 < epoch & epoch <= ghost.last_epoch ->
    ghost.entries[ghost.epochs[epoch].term][ghost.epochs[epoch].index].is_decided
    & get_voters(ghost.epochs[epoch].term, ghost.epochs[epoch].index) = get_epoch_voters(epoch - 1)
    & get_next_voters(ghost.epochs[epoch].term, ghost.epochs[epoch].index) = get_epoch_voters(epoch)
    & get_epoch_voters(epoch - 1) != get_epoch_voters(epoch);
end;

function invariant_epoch_number(epoch: Epoch): boolean;
begin
  return ghost.entries[ghost.epochs[epoch].term][ghost.epochs[epoch].index].epoch + 1 = epoch
    | epoch = 0 | epoch > ghost.last_epoch;
end;

function invariant_epoch_order(epoch: Epoch; later_epoch: Epoch): boolean;
begin
  return reaches_epoch(ghost.epochs[later_epoch].term, ghost.epochs[later_epoch].index, epoch)
    | later_epoch < epoch | later_epoch > ghost.last_epoch;
end;

function invariant_checkpoint_epoch(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].epoch <= ghost.last_epoch
    & (ghost.entries[term][index].epoch > 0 -> history.proposals[term][index].is_proposed)
    & (is_checkpoint_entry(term, index) -> get_voters(term, index) = get_epoch_voters(ghost.entries[term][index].epoch))
    & (reaches_own_epoch(term, index) | term < ghost.epochs[ghost.entries[term][index].epoch].term);
end;

function invariant_decided_reaches_epoch(term: Term; index: Index): boolean;
begin
  return trigger_on(ghost.entries[term][index].epoch) & ghost.entries[term][index].is_decided ->
    reaches_own_epoch(term, index);
end;

function invariant_cosignature_reaches_epoch(self: Replica; term: Term; index: Index): boolean;
begin
  return has_decided_epoch(self, ghost.entries[term][index].epoch) & has_signed(self, term, index) ->
    reaches_own_epoch(term, index);
end;

function invariant_ballot_reaches_epoch(self: Replica; term: Term; candidate: Replica; index: Index): boolean;
begin
  return has_voted(self, term, candidate, index)
    & has_decided_epoch(self, ghost.entries[history.ballots[term][candidate][index].checkpoint_term][index].epoch) ->
    reaches_own_epoch(history.ballots[term][candidate][index].checkpoint_term, index);
end;

function invariant_checkpoint_follows_epoch(term: Term; index: Index; epoch: Epoch): boolean;
begin
  return ghost.entries[term][index].epoch < epoch & reaches_epoch(term, index, epoch) & epoch <= ghost.last_epoch
    & is_checkpoint_entry(term, index) ->
    ghost.entries[term][index].epoch + 1 = epoch & get_next_voters(term, index) = get_epoch_voters(epoch);
end;

function invariant_epoch_grows_along_log(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return trigger_on(ghost.entries[term][index].epoch) & trigger_on(ghost.entries[later_term][other_index].epoch)
    & history.proposals[term][index].is_proposed & history.proposals[later_term][other_index].is_proposed
    & is_ancestor(term, index, later_term, other_index) ->
    ghost.entries[term][index].epoch <= ghost.entries[later_term][other_index].epoch
    & (ghost.entries[term][index].epoch = ghost.entries[later_term][other_index].epoch & is_joint(term, index) ->
       get_next_voters(term, index) = get_next_voters(later_term, other_index));
end;

function starts_epoch_of(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return history.proposals[term][index].is_proposed & !is_joint(term, index)
    & is_ancestor(term, index, later_term, other_index)
    & ghost.entries[term][index].epoch = ghost.entries[later_term][other_index].epoch;
end;

function invariant_epoch_start(term: Term; index: Index): boolean;
begin
  return trigger_on(ghost.entries[term][index].epoch_start_index) & ghost.entries[term][index].epoch > 0 ->
    starts_epoch_of(ghost.entries[term][index].epoch_start_term, ghost.entries[term][index].epoch_start_index,
                    term, index);
end;

function is_parent_of(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return is_checkpoint_entry(term, index) & history.terms[later_term].base_index <= index & index < other_index
    & (get_voters(term, index) = get_voters(later_term, other_index) ->
       ghost.entries[term][index].epoch = ghost.entries[later_term][other_index].epoch);
end;

function invariant_parent(term: Term; index: Index): boolean;
begin
  return trigger_on(ghost.entries[term][index].parent_index) & history.proposals[term][index].is_proposed ->
    is_parent_of(ghost.entries[term][index].parent_index > history.terms[term].base_index
                 ? term : history.terms[term].base_term, ghost.entries[term][index].parent_index, term, index);
end;

function invariant_parent_is_latest(term: Term; index: Index; other_index: Index): boolean;
begin
  return ghost.entries[term][index].parent_index < other_index & other_index < index ->
    !history.proposals[term][other_index].is_proposed | !history.proposals[term][index].is_proposed;
end;

function invariant_last_epoch(): boolean;
begin
  return ghost.entries[history.certified_term][history.certified_index].epoch = ghost.last_epoch ->
    !is_joint(history.certified_term, history.certified_index);
end;

----------------------------------------------------------------------------------------------------
-- What a replica promised before its signer state was lost or rolled back precedes its nonce
----------------------------------------------------------------------------------------------------

function precedes_loss(self: Replica; term: Term; index: Index): boolean;
begin
  return (replicas[self].is_signer_lost | is_signer_stale(self)) & term > history.resume_term ->
    index <= ghost.loss_indexes[self][term];
end;

function invariant_loss_index(self: Replica; term: Term): boolean;
begin
  return ghost.loss_indexes[self][term] <= history.terms[term].last_index
    & (ghost.loss_indexes[self][term] > 0 & trigger_on(history.terms[term].base_index) ->
       history.terms[term].has_leader);
end;

function invariant_loss_indexes_are_closed(self: Replica; later_term: Term; term: Term): boolean;
begin
  return ghost.loss_indexes[self][later_term] > 0 & term > history.resume_term ->
    ghost.terms[later_term].run_ends[term] <= ghost.loss_indexes[self][term];
end;

function invariant_nonce_follows_loss(self: Replica; term: Term; index: Index): boolean;
begin
  return was_nonce_appended(self, replicas[self].nonce, term, index)
    & (replicas[self].is_signer_lost | (is_signer_stale(self) & replicas[self].nonce != 0)) ->
    history.terms[term].has_leader & index > ghost.loss_indexes[self][term];
end;

function invariant_found_nonce_follows_loss(self: Replica): boolean;
begin
  return (replicas[self].is_signer_lost | is_signer_stale(self)) & replicas[self].nonce_index > 0 ->
    history.terms[replicas[self].nonce_term].has_leader
    & replicas[self].nonce_index > ghost.loss_indexes[self][replicas[self].nonce_term];
end;

function invariant_cosignature_precedes_loss(self: Replica; term: Term; index: Index): boolean;
begin
  return has_signed(self, term, index) -> precedes_loss(self, term, index);
end;

function invariant_denial_precedes_loss(self: Replica; term: Term; index: Index): boolean;
begin
  return has_denied(self, term, index) -> precedes_loss(self, term, index);
end;

function invariant_ballot_precedes_loss(self: Replica; term: Term; candidate: Replica; index: Index): boolean;
begin
  return has_voted(self, term, candidate, index) ->
    precedes_loss(self, history.ballots[term][candidate][index].checkpoint_term, index);
end;

function invariant_leadership_precedes_loss(self: Replica; term: Term): boolean;
begin
  return history.terms[term].has_leader & trigger_on(replicas[self].signer.term) & history.terms[term].leader = self
    & ghost.terms[term].electors != 0 ->
    precedes_loss(self, history.terms[term].base_term, history.terms[term].base_index)
    | (!replicas[self].is_signer_lost & replicas[self].signer.term >= term);
end;

function invariant_election_precedes_loss(self: Replica; term: Term): boolean;
begin
  return contains_replica(ghost.terms[term].electors, self) ->
    precedes_loss(self, history.terms[term].base_term, history.terms[term].base_index);
end;

----------------------------------------------------------------------------------------------------
-- A barrier reaches what was certified at its start
----------------------------------------------------------------------------------------------------

function is_answer_at_least(self: Replica; responder: Replica; term: Term; index: Index): boolean;
begin
  return contains_replica(history.barriers[self].responders, responder) ->
    is_at_least(history.barriers[self].answers[responder].term, history.barriers[self].answers[responder].index,
                term, index);
end;

function invariant_barrier_start(self: Replica): boolean;
begin
  return was_committed(history.barriers[self].certified_term, history.barriers[self].certified_index)
    & (is_origin(history.barriers[self].certified_term, history.barriers[self].certified_index)
       | (history.barriers[self].certified_term = 0 & history.barriers[self].certified_index = 0)
       | ghost.entries[history.barriers[self].certified_term][history.barriers[self].certified_index].is_decided);
end;

function invariant_decider_answer(self: Replica; responder: Replica): boolean;
begin
  return trigger_on(history.barriers[self].answers[responder].index)
    & contains_replica(
        ghost.entries[history.barriers[self].certified_term][history.barriers[self].certified_index].deciders,
        responder) ->
    is_answer_at_least(self, responder, history.barriers[self].certified_term, history.barriers[self].certified_index);
end;

function invariant_epoch_decider_answer(self: Replica; responder: Replica; epoch: Epoch): boolean;
begin
  return trigger_on(history.barriers[self].answers[responder].index) & trigger_on(ghost.epochs[epoch].index)
    & epoch <= ghost.last_epoch & has_decided_epoch(responder, epoch)
    & reaches_epoch(history.barriers[self].certified_term, history.barriers[self].certified_index, epoch) ->
    is_answer_at_least(self, responder, ghost.epochs[epoch].term, ghost.epochs[epoch].index);
end;

function invariant_confirmed_answer(self: Replica; responder: Replica): boolean;
begin
  return contains_replica(replicas[self].barrier_responders, responder) & replicas[self].barrier_phase = WAITING ->
    contains_replica(history.barriers[self].responders, responder)
    & (history.barriers[self].answers[responder].term > history.resume_term ->
       is_at_least(replicas[self].commit_term, replicas[self].commit_index,
                   history.barriers[self].answers[responder].term, history.barriers[self].answers[responder].index));
end;

function invariant_waiting_barrier(self: Replica): boolean;
begin
  return replicas[self].barrier_phase = WAITING
    & replicas[self].commit_index < history.barriers[self].certified_index ->
    reaches_epoch(history.barriers[self].certified_term, history.barriers[self].certified_index,
                  ghost.entries[replicas[self].checkpoint_term][replicas[self].checkpoint_index].epoch);
end;

function invariant_finished_barrier(self: Replica): boolean;
begin
  return replicas[self].barrier_phase = FINISHED ->
    replicas[self].commit_index >= history.barriers[self].certified_index;
end;

function invariant_barrier_index(self: Replica; index: Index): boolean;
begin
  return history.finished_barriers[self][index].certified_index <= index;
end;

-- The same holds for each suspended barrier.

function get_start_term(self: Replica; nonce: Nonce): Term;
begin
  return history.suspended_barriers[self][nonce].certified_term;
end;

function get_start_index(self: Replica; nonce: Nonce): Index;
begin
  return history.suspended_barriers[self][nonce].certified_index;
end;

function is_suspended_answer_at_least(self: Replica; nonce: Nonce; responder: Replica; term: Term;
                                      index: Index): boolean;
begin
  return contains_replica(history.suspended_barriers[self][nonce].responders, responder) ->
    is_at_least(history.suspended_barriers[self][nonce].answers[responder].term,
                history.suspended_barriers[self][nonce].answers[responder].index, term, index);
end;

function invariant_suspended_barrier_start(self: Replica; nonce: Nonce): boolean;
begin
  return was_committed(get_start_term(self, nonce), get_start_index(self, nonce))
    & (is_origin(get_start_term(self, nonce), get_start_index(self, nonce))
       | (get_start_term(self, nonce) = 0 & get_start_index(self, nonce) = 0)
       | ghost.entries[get_start_term(self, nonce)][get_start_index(self, nonce)].is_decided);
end;

function invariant_suspended_decider_answer(self: Replica; nonce: Nonce; responder: Replica): boolean;
begin
  return trigger_on(history.suspended_barriers[self][nonce].answers[responder].index)
    & contains_replica(ghost.entries[get_start_term(self, nonce)][get_start_index(self, nonce)].deciders,
                       responder) ->
    is_suspended_answer_at_least(self, nonce, responder, get_start_term(self, nonce), get_start_index(self, nonce));
end;

function invariant_suspended_epoch_decider_answer(self: Replica; nonce: Nonce; responder: Replica;
                                                  epoch: Epoch): boolean;
begin
  return trigger_on(history.suspended_barriers[self][nonce].answers[responder].index)
    & trigger_on(ghost.epochs[epoch].index) & epoch <= ghost.last_epoch & has_decided_epoch(responder, epoch)
    & reaches_epoch(get_start_term(self, nonce), get_start_index(self, nonce), epoch) ->
    is_suspended_answer_at_least(self, nonce, responder, ghost.epochs[epoch].term, ghost.epochs[epoch].index);
end;

function invariant_suspended_waiting_barrier(self: Replica; nonce: Nonce): boolean;
begin
  return replicas[self].is_barrier_suspended[nonce] & replicas[self].commit_index < get_start_index(self, nonce) ->
    reaches_epoch(get_start_term(self, nonce), get_start_index(self, nonce),
                  ghost.entries[replicas[self].checkpoint_term][replicas[self].checkpoint_index].epoch);
end;
