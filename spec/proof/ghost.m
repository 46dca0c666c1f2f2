-- Ghost state: facts about the past that the invariant needs and lemark.m does not keep.
--
-- track_X runs before the body of the rule X, with those of its parameters that it names. It writes only `ghost`,
-- which no rule reads, so it changes no behaviour. Each iteration of a `for` loop writes only its own elements.

type
  Epoch: 0 .. MAX_INDEX;  -- The number of completed changes of the voters.

var
  ghost: record
    terms: array [Term] of record
      electors: ReplicaSet;
      -- The last index of each earlier term in the log that this term's leader was elected with, or 0.
      run_ends: array [Term] of Index;
      decided_index: Index;     -- Of the term's highest certified checkpoint.
    end;
    entries: array [Term] of array [Index] of record
      -- An entry is *viable* until a leader is elected with a lower checkpoint, or a replica abandons it.
      superseding_term: Term;
      denied_index: Index;      -- The checkpoint whose denial by `deniers` let a replica abandon this one.
      deniers: ReplicaSet;
      -- A checkpoint is *decided* if it was certified before any higher one of its term.
      is_decided: boolean;
      deciders: ReplicaSet;
      deciding_index: Index;    -- Of the first decided checkpoint at or after this entry, in its term.
      parent_index: Index;      -- Of the previous checkpoint in its log.
      epoch: Epoch;
      epoch_start_term: Term;   -- The first checkpoint with that epoch in its log, unless the epoch is 0.
      epoch_start_index: Index;
      -- By election term: a decided checkpoint whose deciders keep a ballot for this checkpoint from winning. The
      -- ballot is then *void*, and a replica may forget its vote for it.
      blockers: array [Term] of record term: Term; index: Index; end;
    end;
    -- For each epoch from 1 to last_epoch: its voters, and the first decided joint checkpoint that leads to it.
    epochs: array [Epoch] of record term: Term; index: Index; voters: ReplicaSet; end;
    last_epoch: Epoch;
    choices: array [Replica] of array [Term] of OptionalReplica;  -- The candidate of the latest vote sent.
    loss_indexes: array [Replica] of array [Term] of Index;       -- Each term's last index when the nonce was set.
  end;

----------------------------------------------------------------------------------------------------
-- Definitions
----------------------------------------------------------------------------------------------------

-- The prover uses this closed form for was_entry_in_log. theorems_lemma_closed_form shows that they are equal.
function is_ancestor(term: Term; index: Index; last_term: Term; last_index: Index): boolean;
begin
  return (term = last_term ? index <= last_index : term < last_term & index <= ghost.terms[last_term].run_ends[term])
    & (term = 0 | index > history.terms[term].base_index);
end;

-- The *origin* is the root of the tree of logs: the resume checkpoint, or (0, 0) without a disaster recovery.
function is_origin(term: Term; index: Index): boolean;
begin
  return term = history.resume_term & index = history.resume_index;
end;

function is_checkpoint_entry(term: Term; index: Index): boolean;
begin
  return history.proposals[term][index].is_proposed | is_origin(term, index);
end;

function is_viable(term: Term; index: Index): boolean;
begin
  return ghost.entries[term][index].superseding_term = 0 & ghost.entries[term][index].denied_index = 0;
end;

function get_voters(term: Term; index: Index): ReplicaSet;
begin
  return term = 0 ? history.genesis_voters : history.proposals[term][index].quorum.voters;
end;

function get_next_voters(term: Term; index: Index): ReplicaSet;
begin
  return term = 0 ? history.genesis_voters : history.proposals[term][index].quorum.next_voters;
end;

function is_joint(term: Term; index: Index): boolean;
begin
  return get_voters(term, index) != get_next_voters(term, index);
end;

function has_voters(term: Term; index: Index; voters: ReplicaSet): boolean;
begin
  return get_voters(term, index) = voters | get_next_voters(term, index) = voters;
end;

-- Then each quorum of one checkpoint intersects each quorum of the other.
function shares_voters(term: Term; index: Index; other_term: Term; other_index: Index): boolean;
begin
  return has_voters(term, index, get_voters(other_term, other_index))
    | has_voters(term, index, get_next_voters(other_term, other_index));
end;

function reaches_epoch(term: Term; index: Index; epoch: Epoch): boolean;
begin
  return is_at_least(term, index, ghost.epochs[epoch].term, ghost.epochs[epoch].index);
end;

-- False only if a deposed leader has ended a change of the voters that a later term decided.
function reaches_own_epoch(term: Term; index: Index): boolean;
begin
  return reaches_epoch(term, index, ghost.entries[term][index].epoch);
end;

-- The first epoch whose joint checkpoint is above the given checkpoint. The two checkpoints share voters.
function get_blocking_epoch(term: Term; index: Index): Epoch;
begin
  if !reaches_own_epoch(term, index) then
    return ghost.entries[term][index].epoch;
  elsif !reaches_epoch(term, index, ghost.entries[term][index].epoch + 1) then
    return ghost.entries[term][index].epoch + 1;
  end;
  return ghost.entries[term][index].epoch + 2;
end;

function is_deciding_cosignature(signer: Replica; term: Term; index: Index): boolean;
begin
  return index > ghost.terms[term].decided_index & !is_signer_stale(signer)
    & contains_quorum(add_replica(history.proposals[term][index].signers, signer),
                      history.proposals[term][index].quorum);
end;

function was_ever_rolled_back(replica: Replica): boolean;
begin
  return history.has_rollback & history.rolled_back_replica = replica;
end;

-- The proof ignores the votes that the rolled-back replica has sent only while it was unconfirmed.
function is_vote_ignored(voter: Replica; term: Term; candidate: Replica; index: Index): boolean;
begin
  return was_ever_rolled_back(voter)
    & contains_replica(history.ballots[term][candidate][index].unconfirmed_voters, voter);
end;

function get_electors(self: Replica; term: Term; checkpoint_index: Index; voters: ReplicaSet): ReplicaSet;
begin
  if is_signer_stale(self) then
    return intersect_sets(history.fresh_voters[self][term], voters);
  elsif is_vote_ignored(history.rolled_back_replica, term, self, checkpoint_index)
    & contains_replica(voters, history.rolled_back_replica) then
    return remove_replica(voters, history.rolled_back_replica);
  end;
  return voters;
end;

function is_ending_change(self: Replica; is_checkpoint: boolean): boolean;
begin
  return is_checkpoint & replicas[self].staged_quorum.voters != replicas[self].quorum.voters;
end;

----------------------------------------------------------------------------------------------------
-- Updates
----------------------------------------------------------------------------------------------------

procedure track_lose_signer(self: Replica);
begin
  for term: Term do
    ghost.loss_indexes[self][term] := history.terms[term].last_index;
  end;
end;

procedure track_roll_back_signer(self: Replica);
begin
  track_lose_signer(self);
end;

procedure track_suspect_signer(self: Replica);
begin
  track_lose_signer(self);
end;

-- The certificate voids every ballot of a later term for a lower checkpoint.
procedure track_restore_signer(term: Term);
var
  index: Index;
  epoch: Epoch;
begin
  index := ghost.terms[term].decided_index;
  for old_term: Term do for old_index: Index do for election_term: Term do
    if election_term > term & is_checkpoint_entry(old_term, old_index)
      & !is_at_least(old_term, old_index, term, index)
      & ghost.entries[old_term][old_index].blockers[election_term].term = 0 then
      if shares_voters(old_term, old_index, term, index) then
        ghost.entries[old_term][old_index].blockers[election_term].term := term;
        ghost.entries[old_term][old_index].blockers[election_term].index := index;
      else
        epoch := get_blocking_epoch(old_term, old_index);
        ghost.entries[old_term][old_index].blockers[election_term].term := ghost.epochs[epoch].term;
        ghost.entries[old_term][old_index].blockers[election_term].index := ghost.epochs[epoch].index;
      end;
    end;
  end; end; end;
end;

procedure track_confirm_signer(self: Replica; term: Term);
begin
  if is_signer_stale(self) then
    track_restore_signer(term);
  end;
end;

procedure track_send_vote(self: Replica; term: Term; candidate: Replica);
begin
  if !is_signer_stale(self) then
    ghost.choices[self][term] := candidate;
  end;
end;

procedure track_become_leader(self: Replica; term: Term; checkpoint_term: Term; checkpoint_index: Index;
                              voters: ReplicaSet);
begin
  ghost.terms[term].electors := get_electors(self, term, checkpoint_index, voters);
  ghost.terms[term].run_ends := ghost.terms[checkpoint_term].run_ends;
  ghost.terms[term].run_ends[checkpoint_term] := checkpoint_index;
  for old_term: Term do for old_index: Index do
    if old_term < term & !is_at_least(checkpoint_term, checkpoint_index, old_term, old_index)
      & is_viable(old_term, old_index) then
      ghost.entries[old_term][old_index].superseding_term := term;
    end;
  end; end;
end;

procedure track_append_frame(self: Replica; term: Term; last_index: Index; is_checkpoint: boolean);
var
  parent_term: Term;
  parent_index: Index;
begin
  parent_term := replicas[self].checkpoint_term;
  parent_index := replicas[self].checkpoint_index;
  if is_checkpoint then
    ghost.entries[term][last_index].parent_index := parent_index;
  end;
  if is_ending_change(self, is_checkpoint) then
    ghost.entries[term][last_index].epoch := ghost.entries[parent_term][parent_index].epoch + 1;
    ghost.entries[term][last_index].epoch_start_term := term;
    ghost.entries[term][last_index].epoch_start_index := last_index;
  elsif is_checkpoint then
    ghost.entries[term][last_index].epoch := ghost.entries[parent_term][parent_index].epoch;
    ghost.entries[term][last_index].epoch_start_term := ghost.entries[parent_term][parent_index].epoch_start_term;
    ghost.entries[term][last_index].epoch_start_index := ghost.entries[parent_term][parent_index].epoch_start_index;
  end;
end;

procedure track_abandon_checkpoints(self: Replica; next_term: Term; next_index: Index; witnesses: ReplicaSet);
begin
  for index: Index do
    if next_index <= index & index <= replicas[self].checkpoint_index
      & history.proposals[next_term][index].is_proposed & is_viable(next_term, index) then
      ghost.entries[next_term][index].denied_index := next_index;
      ghost.entries[next_term][index].deniers := witnesses;
    end;
  end;
end;

procedure track_cosign_checkpoint(self: Replica; term: Term; index: Index);
begin
  if is_deciding_cosignature(self, term, index) then
    for covered_index: Index do
      if ghost.terms[term].decided_index < covered_index & covered_index <= index then
        ghost.entries[term][covered_index].deciding_index := index;
      end;
    end;
    ghost.terms[term].decided_index := index;
    ghost.entries[term][index].is_decided := true;
    ghost.entries[term][index].deciders := add_replica(history.proposals[term][index].signers, self);
    if is_at_least(term, index, history.certified_term, history.certified_index) & is_joint(term, index)
      & ghost.entries[term][index].epoch = ghost.last_epoch then
      ghost.last_epoch := ghost.last_epoch + 1;
      ghost.epochs[ghost.last_epoch].term := term;
      ghost.epochs[ghost.last_epoch].index := index;
      ghost.epochs[ghost.last_epoch].voters := get_next_voters(term, index);
    end;
  end;
end;

-- These two assertions follow from local guards, so traces need not check them.

procedure track_answer_query(state_index: Index);
begin
  assert state_index <= history.certified_index "P2: an answer reflects only certified entries";
end;

procedure track_send_receipts(last_index: Index);
begin
  assert last_index <= history.certified_index "P1: the last entry of a range of receipts is certified";
end;
