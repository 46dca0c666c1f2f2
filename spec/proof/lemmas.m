-- Intermediate results for the solver. Each is proved from the invariant and the lemmas before it.
--
-- lemma_* holds in every state that meets the invariant. X_lemma_* holds before each step of the rule X: a parameter
-- with the name of one of the rule's has its value, and the others have any value.

----------------------------------------------------------------------------------------------------
-- Consequences of the invariant
----------------------------------------------------------------------------------------------------

function lemma_log_holds_viable(self: Replica; term: Term; index: Index): boolean;
begin
  return has_signed(self, term, index) & is_viable(term, index) & !is_recovering(self) & !is_signer_stale(self) ->
    is_ancestor(term, index, replicas[self].durable_term, replicas[self].durable_index)
    & is_at_least(replicas[self].checkpoint_term, replicas[self].checkpoint_index, term, index)
    & (holds_checkpoint(self, term, index) | (index < replicas[self].base_index & term <= replicas[self].commit_term));
end;

function lemma_decided_is_committed(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].is_decided -> was_committed(term, index);
end;

function lemma_commit_is_certified(self: Replica): boolean;
begin
  return replicas[self].commit_index <= history.certified_index & replicas[self].commit_term <= history.certified_term;
end;

-- Between two checkpoints whose quorums need not intersect, there is a decided one that shares voters with the lower.
function is_separated(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return trigger_on(ghost.entries[term][index].epoch) & trigger_on(ghost.entries[later_term][other_index].epoch)
    & is_checkpoint_entry(term, index) & is_checkpoint_entry(later_term, other_index)
    & reaches_own_epoch(later_term, other_index) & !is_at_least(term, index, later_term, other_index)
    & !shares_voters(term, index, later_term, other_index) ->
    0 < get_blocking_epoch(term, index) & get_blocking_epoch(term, index) <= ghost.last_epoch
    & is_blocking(term, index, ghost.epochs[get_blocking_epoch(term, index)].term,
                  ghost.epochs[get_blocking_epoch(term, index)].index)
    & (reaches_own_epoch(term, index) -> reaches_epoch(later_term, other_index, get_blocking_epoch(term, index)));
end;

function lemma_separation(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return is_separated(term, index, later_term, other_index);
end;

-- Holds for any set that is a quorum of the checkpoint (term, index).
function meets_deciders(members: ReplicaSet; term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return ghost.entries[later_term][other_index].is_decided & shares_voters(term, index, later_term, other_index) ->
    intersect_sets(members, ghost.entries[later_term][other_index].deciders) != 0;
end;

function meets_epoch_deciders(members: ReplicaSet; term: Term; index: Index; epoch: Epoch): boolean;
begin
  return meets_deciders(members, term, index, ghost.epochs[epoch].term, ghost.epochs[epoch].index);
end;

----------------------------------------------------------------------------------------------------
-- Steps
----------------------------------------------------------------------------------------------------

-- is_ancestor meets the recurrence of the loop in was_entry_in_log, and that loop ends.
function theorems_lemma_closed_form(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return later_term > term & trigger_on(ghost.terms[later_term].run_ends[history.terms[later_term].base_term]) ->
    history.terms[later_term].base_term < later_term
    & is_ancestor(term, index, later_term, other_index)
      = is_ancestor(term, index, history.terms[later_term].base_term, history.terms[later_term].base_index);
end;

function theorems_lemma_leader_base(term: Term): boolean;
begin
  return history.terms[term].has_leader & term > history.certified_term ->
    ghost.terms[term].run_ends[history.terms[term].base_term] = history.terms[term].base_index
    & is_ancestor(history.certified_term, history.certified_index,
                  history.terms[term].base_term, history.terms[term].base_index);
end;

function lower_mark_lemma_superseded(next_term: Term; next_index: Index; leader_term: Term): boolean;
begin
  return ghost.terms[leader_term].run_ends[history.terms[leader_term].base_term] = history.terms[leader_term].base_index
    & (next_term < leader_term -> ghost.terms[leader_term].run_ends[next_term] < next_index);
end;

function load_recovery_lemma_no_leader(term: Term; later_term: Term): boolean;
begin
  return history.terms[later_term].has_leader -> history.resume_term = term;
end;

function load_recovery_lemma_no_entry(term: Term; replica: Replica): boolean;
begin
  return replicas[replica].last_term > 0 | replicas[replica].last_index > 0 -> history.resume_term = term;
end;

function restore_signer_lemma_is_decided(self: Replica; term: Term; index: Index; signers: ReplicaSet): boolean;
begin
  return history.proposals[term][index].is_proposed & is_quorum_of(signers, term, index) & was_certified(term, index)
    & index <= ghost.terms[term].decided_index;
end;

function restore_signer_lemma_follows_loss(self: Replica; term: Term; index: Index): boolean;
begin
  return trigger_on(ghost.terms[term].run_ends[replicas[self].nonce_term]) & index > ghost.loss_indexes[self][term];
end;

function restore_signer_lemma_no_later_term(self: Replica; term: Term; later_term: Term): boolean;
begin
  return ghost.loss_indexes[self][later_term] > 0 -> later_term <= term;
end;

function restore_signer_lemma_separation(term: Term; old_term: Term; old_index: Index): boolean;
begin
  return is_separated(old_term, old_index, term, ghost.terms[term].decided_index);
end;

function confirm_signer_lemma_follows_loss(self: Replica; term: Term): boolean;
begin
  return trigger_on(ghost.terms[term].run_ends[replicas[self].nonce_term]) & is_signer_stale(self) ->
    term > history.resume_term & replicas[self].nonce_index > ghost.loss_indexes[self][term];
end;

function confirm_signer_lemma_is_decided(self: Replica; term: Term; index: Index): boolean;
begin
  return is_signer_stale(self) ->
    index <= ghost.terms[term].decided_index & ghost.entries[term][ghost.terms[term].decided_index].is_decided;
end;

function confirm_signer_lemma_no_later_term(self: Replica; term: Term; later_term: Term): boolean;
begin
  return ghost.loss_indexes[self][later_term] > 0 & is_signer_stale(self) -> later_term <= term;
end;

function confirm_signer_lemma_separation(self: Replica; term: Term; old_term: Term; old_index: Index): boolean;
begin
  return is_separated(old_term, old_index, term, ghost.terms[term].decided_index) | !is_signer_stale(self);
end;

function become_leader_lemma_quorum(self: Replica; term: Term; checkpoint_term: Term; checkpoint_index: Index;
                                    voters: ReplicaSet): boolean;
begin
  return is_checkpoint_entry(checkpoint_term, checkpoint_index)
    & is_quorum_of(get_electors(self, term, checkpoint_index, voters), checkpoint_term, checkpoint_index);
end;

function become_leader_lemma_elector(self: Replica; term: Term; checkpoint_index: Index; voters: ReplicaSet;
                                     replica: Replica): boolean;
begin
  return contains_replica(voters, replica)
    & contains_replica(get_electors(self, term, checkpoint_index, voters), replica) ->
    has_voted(replica, term, self, checkpoint_index) & (replica != self | !is_signer_stale(self));
end;

function become_leader_lemma_not_void(self: Replica; term: Term; checkpoint_term: Term; checkpoint_index: Index;
                                      voters: ReplicaSet): boolean;
begin
  return meets_deciders(get_electors(self, term, checkpoint_index, voters), checkpoint_term, checkpoint_index,
                        ghost.entries[checkpoint_term][checkpoint_index].blockers[term].term,
                        ghost.entries[checkpoint_term][checkpoint_index].blockers[term].index)
    & ghost.entries[checkpoint_term][checkpoint_index].blockers[term].term = 0;
end;

function become_leader_lemma_own_epoch(self: Replica; term: Term; checkpoint_term: Term; checkpoint_index: Index;
                                       voters: ReplicaSet): boolean;
begin
  return meets_epoch_deciders(get_electors(self, term, checkpoint_index, voters), checkpoint_term, checkpoint_index,
                              ghost.entries[checkpoint_term][checkpoint_index].epoch)
    & reaches_own_epoch(checkpoint_term, checkpoint_index);
end;

function become_leader_lemma_not_blocked(self: Replica; term: Term; checkpoint_term: Term; checkpoint_index: Index;
                                         voters: ReplicaSet; old_term: Term; old_index: Index): boolean;
begin
  return ghost.entries[old_term][old_index].is_decided & old_term < term ->
    meets_deciders(get_electors(self, term, checkpoint_index, voters), checkpoint_term, checkpoint_index,
                   old_term, old_index)
    & !is_blocking(checkpoint_term, checkpoint_index, old_term, old_index);
end;

function become_leader_lemma_holds_decided(term: Term; checkpoint_term: Term; checkpoint_index: Index; old_term: Term;
                                           old_index: Index): boolean;
begin
  return ghost.entries[old_term][old_index].is_decided & old_term < term ->
    reaches_own_epoch(old_term, old_index) & is_at_least(checkpoint_term, checkpoint_index, old_term, old_index);
end;

function become_leader_lemma_shares_voters(term: Term; checkpoint_term: Term; checkpoint_index: Index): boolean;
begin
  return ghost.terms[term].electors != 0 & history.terms[term].has_leader ->
    shares_voters(checkpoint_term, checkpoint_index, history.terms[term].base_term, history.terms[term].base_index);
end;

function become_leader_lemma_is_first(term: Term): boolean;
begin
  return !history.terms[term].has_leader;
end;

function continues_log(self: Replica; term: Term): boolean;
begin
  return ghost.terms[term].run_ends[replicas[self].last_term] = replicas[self].last_index
    | replicas[self].last_term = term | precedes_recovery(term);
end;

function append_frame_lemma_parent(self: Replica; term: Term): boolean;
begin
  return is_checkpoint_entry(replicas[self].checkpoint_term, replicas[self].checkpoint_index)
    & replicas[self].checkpoint_index >= history.terms[term].base_index
    & continues_log(self, term)
    & replicas[self].quorum.voters = get_voters(replicas[self].checkpoint_term, replicas[self].checkpoint_index)
    & replicas[self].quorum.next_voters
      = get_next_voters(replicas[self].checkpoint_term, replicas[self].checkpoint_index);
end;

function append_frame_lemma_ancestors(self: Replica; term: Term; last_index: Index; old_term: Term;
                                      old_index: Index): boolean;
begin
  return history.proposals[old_term][old_index].is_proposed ->
    is_ancestor(old_term, old_index, term, last_index)
    = is_ancestor(old_term, old_index, replicas[self].checkpoint_term, replicas[self].checkpoint_index);
end;

function append_frame_lemma_holds_decided(self: Replica; term: Term; old_term: Term; old_index: Index): boolean;
begin
  return ghost.entries[old_term][old_index].is_decided & old_term <= term ->
    is_at_least(replicas[self].checkpoint_term, replicas[self].checkpoint_index, old_term, old_index);
end;

function append_frame_lemma_holds_origin(self: Replica): boolean;
begin
  return replicas[self].commit_index <= history.resume_index
    & trigger_on(ghost.terms[replicas[self].last_term].run_ends[history.resume_term]) ->
    !history.proposals[history.resume_term][history.resume_index].is_proposed
    & holds_checkpoint(self, history.resume_term, history.resume_index);
end;

function append_frame_lemma_joint_commit(self: Replica; is_checkpoint: boolean): boolean;
begin
  return is_ending_change(self, is_checkpoint) ->
    history.proposals[replicas[self].commit_term][replicas[self].commit_index].is_proposed
    & is_joint(replicas[self].commit_term, replicas[self].commit_index)
    & get_next_voters(replicas[self].commit_term, replicas[self].commit_index) = replicas[self].staged_quorum.voters;
end;

function append_frame_lemma_only_joint_after_commit(self: Replica; is_checkpoint: boolean; old_term: Term;
                                                    old_index: Index): boolean;
begin
  return history.proposals[old_term][old_index].is_proposed & is_ending_change(self, is_checkpoint)
    & !is_joint(old_term, old_index)
    & is_ancestor(old_term, old_index, replicas[self].checkpoint_term, replicas[self].checkpoint_index) ->
    is_ancestor(old_term, old_index, replicas[self].commit_term, replicas[self].commit_index);
end;

function append_frame_lemma_commit_epoch(self: Replica; is_checkpoint: boolean): boolean;
begin
  return is_ending_change(self, is_checkpoint)
    & trigger_on(ghost.entries[replicas[self].checkpoint_term][replicas[self].checkpoint_index].epoch_start_index) ->
    ghost.entries[replicas[self].commit_term][replicas[self].commit_index].epoch
    = ghost.entries[replicas[self].checkpoint_term][replicas[self].checkpoint_index].epoch;
end;

function is_in_one_log(term: Term; index: Index; later_term: Term; other_index: Index): boolean;
begin
  return is_ancestor(term, index, later_term, other_index) | is_ancestor(later_term, other_index, term, index);
end;

function has_next_epoch(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].epoch < ghost.last_epoch
    & ghost.entries[ghost.epochs[ghost.entries[term][index].epoch + 1].term]
                   [ghost.epochs[ghost.entries[term][index].epoch + 1].index].epoch = ghost.entries[term][index].epoch
    & is_in_one_log(term, index, ghost.epochs[ghost.entries[term][index].epoch + 1].term,
                    ghost.epochs[ghost.entries[term][index].epoch + 1].index);
end;

function append_frame_lemma_next_epoch(self: Replica; is_checkpoint: boolean): boolean;
begin
  return is_ending_change(self, is_checkpoint) ->
    has_next_epoch(replicas[self].commit_term, replicas[self].commit_index);
end;

function append_frame_lemma_next_voters(self: Replica; is_checkpoint: boolean): boolean;
begin
  return is_ending_change(self, is_checkpoint) ->
    ghost.epochs[ghost.entries[replicas[self].commit_term][replicas[self].commit_index].epoch + 1].voters
    = replicas[self].staged_quorum.voters;
end;

function accept_frame_lemma_base(self: Replica; term: Term): boolean;
begin
  return continues_log(self, term) & (ghost.terms[term].electors != 0 | precedes_recovery(term));
end;

function accept_frame_lemma_parent(self: Replica; term: Term; last_index: Index): boolean;
begin
  return history.proposals[term][last_index].is_proposed ->
    ghost.entries[term][last_index].parent_index = replicas[self].checkpoint_index
    & is_parent_of(replicas[self].checkpoint_term, replicas[self].checkpoint_index, term, last_index);
end;

function abandon_checkpoints_lemma_quorum(self: Replica; next_term: Term; next_index: Index;
                                          other_index: Index): boolean;
begin
  return history.proposals[next_term][other_index].is_proposed
    & next_index <= other_index & other_index <= replicas[self].checkpoint_index ->
    is_same_quorum(history.proposals[next_term][other_index].quorum, replicas[self].quorum);
end;

function abandon_checkpoints_lemma_undecided(self: Replica; next_term: Term; next_index: Index): boolean;
begin
  return next_index <= ghost.terms[next_term].decided_index ->
    !contains_quorum(ghost.entries[next_term][ghost.entries[next_term][next_index].deciding_index].deciders,
                     replicas[self].quorum)
    & ghost.entries[next_term][next_index].deciding_index > replicas[self].checkpoint_index;
end;

function cosign_checkpoint_lemma_proposed(self: Replica; term: Term; index: Index): boolean;
begin
  return history.proposals[term][index].is_proposed & !replicas[self].is_loss_pending;
end;

function cosign_checkpoint_lemma_own_epoch(self: Replica; term: Term; index: Index): boolean;
begin
  return is_deciding_cosignature(self, term, index) ->
    meets_epoch_deciders(add_replica(history.proposals[term][index].signers, self), term, index,
                         ghost.entries[term][index].epoch)
    & reaches_own_epoch(term, index);
end;

function cosign_checkpoint_lemma_shares_voters(self: Replica; term: Term; index: Index): boolean;
begin
  return is_deciding_cosignature(self, term, index) & ghost.entries[term][index].superseding_term > 0
    & ghost.terms[ghost.entries[term][index].superseding_term].electors != 0 ->
    shares_voters(term, index, history.terms[ghost.entries[term][index].superseding_term].base_term,
                  history.terms[ghost.entries[term][index].superseding_term].base_index);
end;

function cosign_checkpoint_lemma_not_superseded(self: Replica; term: Term; index: Index): boolean;
begin
  return is_deciding_cosignature(self, term, index) -> ghost.entries[term][index].superseding_term = 0;
end;

function cosign_checkpoint_lemma_not_abandoned(self: Replica; term: Term; index: Index): boolean;
begin
  return is_deciding_cosignature(self, term, index) & is_abandoned(term, index) ->
    contains_quorum(ALL_REPLICAS - ghost.entries[term][index].deniers, history.proposals[term][index].quorum);
end;

function cosign_checkpoint_lemma_viable(self: Replica; term: Term; index: Index): boolean;
begin
  return is_deciding_cosignature(self, term, index) -> is_viable(term, index);
end;

function cosign_checkpoint_lemma_extends_latest(term: Term; index: Index): boolean;
begin
  return is_at_least(term, index, history.certified_term, history.certified_index) ->
    is_ancestor(history.certified_term, history.certified_index, term, index);
end;

function install_snapshot_lemma_epoch(self: Replica; term: Term; index: Index): boolean;
begin
  return history.proposals[term][index].is_proposed & index < history.barriers[self].certified_index ->
    ghost.entries[term][index].epoch
    <= ghost.entries[history.barriers[self].certified_term][history.barriers[self].certified_index].epoch;
end;

function install_snapshot_lemma_suspended_epoch(self: Replica; nonce: Nonce; term: Term; index: Index): boolean;
begin
  return history.proposals[term][index].is_proposed & index < get_start_index(self, nonce) ->
    ghost.entries[term][index].epoch <= ghost.entries[get_start_term(self, nonce)][get_start_index(self, nonce)].epoch;
end;

function advance_commit_lemma_certified(term: Term; index: Index): boolean;
begin
  return was_certified(term, index);
end;

function is_barrier_behind(self: Replica): boolean;
begin
  return replicas[self].commit_index < history.barriers[self].certified_index;
end;

function finish_barrier_lemma_quorum(self: Replica): boolean;
begin
  return is_checkpoint_entry(replicas[self].checkpoint_term, replicas[self].checkpoint_index)
    & is_quorum_of(replicas[self].barrier_responders, replicas[self].checkpoint_term, replicas[self].checkpoint_index)
    & is_at_least(replicas[self].checkpoint_term, replicas[self].checkpoint_index,
                  replicas[self].commit_term, replicas[self].commit_index);
end;

function finish_barrier_lemma_order(self: Replica): boolean;
begin
  return is_barrier_behind(self) ->
    ghost.entries[history.barriers[self].certified_term][history.barriers[self].certified_index].is_decided
    & reaches_own_epoch(history.barriers[self].certified_term, history.barriers[self].certified_index)
    & !is_at_least(replicas[self].commit_term, replicas[self].commit_index,
                   history.barriers[self].certified_term, history.barriers[self].certified_index);
end;

function finish_barrier_lemma_other_voters(self: Replica): boolean;
begin
  return is_barrier_behind(self) ->
    meets_deciders(replicas[self].barrier_responders, replicas[self].checkpoint_term, replicas[self].checkpoint_index,
                   history.barriers[self].certified_term, history.barriers[self].certified_index)
    & !shares_voters(replicas[self].checkpoint_term, replicas[self].checkpoint_index,
                     history.barriers[self].certified_term, history.barriers[self].certified_index);
end;

function finish_barrier_lemma_log_is_behind(self: Replica): boolean;
begin
  return is_barrier_behind(self) ->
    !is_at_least(replicas[self].checkpoint_term, replicas[self].checkpoint_index,
                 history.barriers[self].certified_term, history.barriers[self].certified_index);
end;

function finish_barrier_lemma_meets_deciders(self: Replica): boolean;
begin
  return is_barrier_behind(self) ->
    meets_epoch_deciders(replicas[self].barrier_responders, replicas[self].checkpoint_term,
                         replicas[self].checkpoint_index,
                         get_blocking_epoch(replicas[self].checkpoint_term, replicas[self].checkpoint_index));
end;

function send_receipts_lemma_certified(term: Term; index: Index): boolean;
begin
  return precedes_recovery(term)
    | contains_quorum(history.proposals[term][index].signers, history.proposals[term][index].quorum);
end;
