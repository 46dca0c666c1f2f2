
-- Gaps in traces. Only the trace validator appends this file to lemark.m.
--
-- A replica's trace has a gap where its tail was lost, and while its stream is silent. When a was_x guard
-- is false although all other events have been replayed, the validator calls assume_x. That function
-- returns whether a gap can hide the message, and if so adds the message to `history`. It never
-- contradicts what `history` already holds.
--
-- A bounded tail is a lost tail that follows the replica's last save of its signer state. It is no gap: it can
-- hide only the messages that the replica's checked state at its start permits.

var
  gaps: record
    open: ReplicaSet;       -- The replicas that may have sent anything.
    -- What each replica may have sent in gaps that have ended, from its signer state at the restart.
    ended: array [Replica] of record term: Term; signed_term: Term; signed_index: Index; end;
    -- The sender of the message being rebuilt, if that message cites an event in a lost tail.
    ended_replicas: ReplicaSet;
    -- The checkpoint through which a lost signer state was restored after a gap. It bounds the ballots of the
    -- gap's votes, but not their terms: an election may have begun that the restoring majority never saw.
    restored: array [Replica] of record term: Term; index: Index; end;
    -- The highest checkpoint with a rebuilt co-signature.
    rebuilt_term: Term;
    rebuilt_index: Index;
    -- Each replica's barrier that was replayed after the answers to it.
    late_barrier_nonces: array [Replica] of Nonce;
    terms: array [Term] of record is_base_guessed: boolean; end;
    is_suspended_barrier_late: array [Replica] of array [Nonce] of boolean;
    -- What each replica may have sent in bounded tails, by its term at their start.
    tails: array [Replica] of array [Term] of record
      candidates: ReplicaSet;  -- The one for which it had saved a vote, if any.
      commit_index: Index;     -- It may have co-signed the checkpoints after this one, through signed_index.
      signed_index: Index;
      may_lead: boolean;       -- It was the leader or a candidate, and may have appended after last_index.
      last_index: Index;
      checkpoint_term: Term;   -- As a candidate, it stood with the checkpoint at last_index.
      quorum: Quorum;
    end;
    highest_tail_terms: array [Replica] of Term;
    is_limited_to_tails: boolean;  -- Whether the message being rebuilt may come from no gap.
  end;

procedure set_gaps(open_replicas: ReplicaSet; ended_replicas: ReplicaSet; is_limited_to_tails: boolean);
begin
  gaps.is_limited_to_tails := is_limited_to_tails;
  gaps.open := open_replicas;
  gaps.ended_replicas := ended_replicas;
end;

procedure end_gap(replica: Replica; term: Term; signed_term: Term; signed_index: Index);
begin
  if term > gaps.ended[replica].term then
    gaps.ended[replica].term := term;
  end;
  if is_at_least(signed_term, signed_index, gaps.ended[replica].signed_term,
                 gaps.ended[replica].signed_index) then
    gaps.ended[replica].signed_term := signed_term;
    gaps.ended[replica].signed_index := signed_index;
  end;
end;

procedure add_bounded_tail(replica: Replica; term: Term; vote: OptionalReplica; commit_index: Index;
                           signed_index: Index);
begin
  if vote != NO_REPLICA then
    gaps.tails[replica][term].candidates := 1 << vote;
  end;
  if gaps.tails[replica][term].signed_index = 0 | commit_index < gaps.tails[replica][term].commit_index then
    gaps.tails[replica][term].commit_index := commit_index;
  end;
  if signed_index > gaps.tails[replica][term].signed_index then
    gaps.tails[replica][term].signed_index := signed_index;
  end;
  if term > gaps.highest_tail_terms[replica] then
    gaps.highest_tail_terms[replica] := term;
  end;
end;

procedure add_leader_tail(replica: Replica; term: Term; checkpoint_term: Term; last_index: Index;
                          voters: ReplicaSet; next_voters: ReplicaSet);
begin
  gaps.tails[replica][term].may_lead := true;
  gaps.tails[replica][term].checkpoint_term := checkpoint_term;
  gaps.tails[replica][term].last_index := last_index;
  gaps.tails[replica][term].quorum.voters := voters;
  gaps.tails[replica][term].quorum.next_voters := next_voters;
end;

procedure restore_after_gap(replica: Replica; term: Term; index: Index);
begin
  gaps.restored[replica].term := term;
  gaps.restored[replica].index := index;
end;

-- The barrier's reads are then not compared with what was certified at its start.
procedure forget_barrier_start(replica: Replica);
begin
  history.barriers[replica].certified_term := 0;
  history.barriers[replica].certified_index := 0;
end;

-- A rebuilt co-signature can enter the history earlier than it was sent, and so before a barrier that it
-- really followed.
procedure mark_barrier_start(replica: Replica);
begin
  if is_at_least(gaps.rebuilt_term, gaps.rebuilt_index, history.barriers[replica].certified_term,
                 history.barriers[replica].certified_index) then
    forget_barrier_start(replica);
  end;
end;

-- The replica's latest step was replayed after steps that followed it. If that step started a barrier, the
-- answers to the barrier are missing and its certified checkpoint is too recent.
procedure mark_late_step(replica: Replica);
begin
  gaps.late_barrier_nonces[replica] := history.barriers[replica].nonce;
  forget_barrier_start(replica);
end;

-- The grants for a late candidacy may have been replayed before the start of the candidate's process, which erased
-- them. The votes themselves are still required.
procedure mark_late_candidacy(candidate: Replica; term: Term);
begin
  for voter: Replica do
    record_grant(voter, term, candidate);
  end;
end;

procedure mark_barrier_suspension(replica: Replica; nonce: Nonce);
begin
  if gaps.late_barrier_nonces[replica] = nonce then
    gaps.is_suspended_barrier_late[replica][nonce] := true;
  end;
end;

procedure mark_barrier_resumption(replica: Replica; nonce: Nonce);
begin
  if gaps.is_suspended_barrier_late[replica][nonce] then
    gaps.late_barrier_nonces[replica] := nonce;
    clear gaps.is_suspended_barrier_late[replica][nonce];
  end;
end;

-- The replica has forgotten its barriers, so it resumes none of them.
procedure drop_suspended_barriers(replica: Replica);
begin
  clear history.suspended_barriers[replica];
  clear gaps.is_suspended_barrier_late[replica];
end;

function has_gap_in_term(replica: Replica; term: Term): boolean;
begin
  return contains_replica(gaps.open, replica)
    | (!gaps.is_limited_to_tails & term > 0 & term <= gaps.ended[replica].term);
end;

function has_leader_gap(term: Term): boolean;
begin
  if history.terms[term].has_leader & history.terms[term].leader != NO_REPLICA then
    -- The frames of a bounded tail can have reached only replicas with gaps.
    return has_gap_in_term(history.terms[term].leader, term)
      | (gaps.tails[history.terms[term].leader][term].may_lead
         & exists replica: Replica do has_gap_in_term(replica, term) end);
  end;
  return exists replica: Replica do has_gap_in_term(replica, term) end;
end;

procedure rebuild_term(term: Term; base_term: Term; base_index: Index);
begin
  if !history.terms[term].has_leader then
    history.terms[term].has_leader := true;
    history.terms[term].leader := NO_REPLICA;
  end;
  history.terms[term].base_term := base_term;
  history.terms[term].base_index := base_index;
  record_frame(term, base_index, false, 0);
end;

procedure rebuild_votes(term: Term; candidate: Replica; checkpoint_term: Term; checkpoint_index: Index;
                        voters: ReplicaSet);
begin
  for voter: Replica do
    if contains_replica(voters, voter)
       & (has_gap_in_term(voter, term) | contains_replica(gaps.tails[voter][term].candidates, candidate)
          | (!gaps.is_limited_to_tails
             & !is_at_least(checkpoint_term, checkpoint_index, gaps.restored[voter].term,
                            gaps.restored[voter].index))) then
      record_vote(voter, term, candidate, checkpoint_term, checkpoint_index);
      record_confirmed_vote(voter, term, candidate, checkpoint_index);
    end;
  end;
end;

function assume_voted(term: Term; candidate: Replica; checkpoint_term: Term; checkpoint_index: Index;
                      voters: ReplicaSet): boolean;
begin
  rebuild_votes(term, candidate, checkpoint_term, checkpoint_index, voters);
  return was_voted(term, candidate, checkpoint_term, checkpoint_index, voters);
end;

-- A gap can hide a voter's confirmation, and its grant of the vote.
function assume_election_tolerant(term: Term; candidate: Replica; checkpoint_term: Term; checkpoint_index: Index;
                                  voters: ReplicaSet): boolean;
begin
  rebuild_votes(term, candidate, checkpoint_term, checkpoint_index, voters);
  for voter: Replica do
    if voter != candidate & contains_replica(voters, voter) & has_gap_in_term(voter, term) then
      record_grant(voter, term, candidate);
    end;
  end;
  return was_election_tolerant(term, candidate, checkpoint_term, checkpoint_index, voters)
    | (checkpoint_term > 0 & history.proposals[checkpoint_term][checkpoint_index].quorum.voters = 0
       & has_leader_gap(checkpoint_term));
end;

-- Replays a become_leader in a bounded tail, if a quorum had saved its votes for the candidate.
procedure rebuild_election(candidate: Replica; term: Term; checkpoint_term: Term; checkpoint_index: Index);
begin
  rebuild_votes(term, candidate, checkpoint_term, checkpoint_index, ALL_REPLICAS);
  if was_vote_requested(term, candidate, checkpoint_term, checkpoint_index)
    & contains_quorum(history.ballots[term][candidate][checkpoint_index].voters,
                      gaps.tails[candidate][term].quorum) then
    record_leader(candidate, term, checkpoint_term, checkpoint_index);
  end;
end;

procedure rebuild_elections(term: Term);
begin
  for candidate: Replica do
    if gaps.tails[candidate][term].may_lead & !history.terms[term].has_leader then
      rebuild_election(candidate, term, gaps.tails[candidate][term].checkpoint_term,
                       gaps.tails[candidate][term].last_index);
    end;
  end;
end;

-- Whether the leader of `term` can have appended the entry at `index` in a gap or a bounded tail.
function assume_append_lost(term: Term; index: Index): boolean;
begin
  if has_leader_gap(term) then
    return true;
  end;
  rebuild_elections(term);
  return history.terms[term].has_leader
    & exists replica: Replica do
        gaps.tails[replica][term].may_lead & index > gaps.tails[replica][term].last_index
        & (history.terms[term].leader = replica | history.terms[term].leader = NO_REPLICA)
      end;
end;

function assume_vote_requested(term: Term; candidate: Replica; checkpoint_term: Term;
                               checkpoint_index: Index): boolean;
begin
  return assume_voted(term, candidate, checkpoint_term, checkpoint_index, 1 << candidate);
end;

function assume_ballot_requested(voter: Replica; term: Term; candidate: Replica; checkpoint_term: Term;
                                 checkpoint_index: Index): boolean;
begin
  return assume_vote_requested(term, candidate, checkpoint_term, checkpoint_index);
end;

function assume_appended(term: Term; previous_term: Term; first_index: Index; last_index: Index;
                         is_checkpoint: boolean; root: Root): boolean;
begin
  if !assume_append_lost(term, first_index) then
    return false;
  end;
  if previous_term != term & (!history.terms[term].has_leader | gaps.terms[term].is_base_guessed) then
    rebuild_term(term, previous_term, first_index - 1);
    gaps.terms[term].is_base_guessed := false;
  elsif !history.terms[term].has_leader & first_index <= history.first_known_index then
    -- The frame follows a snapshot that is older than the one with which the known history begins.
    rebuild_term(term, 0, 0);
    gaps.terms[term].is_base_guessed := true;
  end;
  if !history.proposals[term][last_index].is_proposed then
    record_frame(term, last_index, is_checkpoint, root);
  end;
  return was_appended(term, previous_term, first_index, last_index, is_checkpoint, root);
end;

function assume_proposed(term: Term; index: Index; root: Root): boolean;
begin
  if !has_leader_gap(term) | history.proposals[term][index].is_proposed then
    return false;
  end;
  -- Only a snapshot can show a term before its first frame does.
  if !history.terms[term].has_leader & term > history.certified_term then
    if index > history.first_known_index then
      history.first_known_index := index;
    end;
    rebuild_term(term, history.certified_term, history.certified_index);
    gaps.terms[term].is_base_guessed := true;
  end;
  record_frame(term, index, true, root);
  return true;
end;

function assume_quorum_proposed(replica: Replica; term: Term; index: Index; is_checkpoint: boolean): boolean;
begin
  if assume_append_lost(term, index) & history.proposals[term][index].quorum.voters = 0 then
    record_proposed_quorum(replica, term, index, is_checkpoint);
  end;
  return was_quorum_proposed(replica, term, index, is_checkpoint);
end;

function assume_cosigned(term: Term; index: Index; signers: ReplicaSet): boolean;
begin
  for signer: Replica do
    if contains_replica(signers, signer) & history.proposals[term][index].is_proposed
      & (contains_replica(gaps.open, signer)
         | (gaps.tails[signer][term].commit_index < index & index <= gaps.tails[signer][term].signed_index)
         | (!gaps.is_limited_to_tails
            & is_at_least(gaps.ended[signer].signed_term, gaps.ended[signer].signed_index, term, index))) then
      record_cosignature(signer, term, index, history.proposals[term][index].root);
      record_confirmed_cosignature(signer, term, index);
      if is_at_least(term, index, gaps.rebuilt_term, gaps.rebuilt_index) then
        gaps.rebuilt_term := term;
        gaps.rebuilt_index := index;
      end;
    end;
  end;
  return was_cosigned(term, index, signers);
end;

function assume_certified(term: Term; index: Index): boolean;
begin
  return (assume_cosigned(term, index, history.proposals[term][index].quorum.voters) & was_certified(term, index))
    | (assume_cosigned(term, index, history.proposals[term][index].quorum.next_voters) & was_certified(term, index))
    | was_certified(term, index)
    | (!history.proposals[term][index].is_proposed & has_leader_gap(term));
end;

function assume_committed(term: Term; index: Index): boolean;
begin
  return assume_certified(term, index) & was_committed(term, index);
end;

function assume_superseded(term: Term; index: Index; leader_term: Term): boolean;
begin
  if index < history.first_known_index
    | ((!history.terms[leader_term].has_leader | gaps.terms[leader_term].is_base_guessed)
       & has_leader_gap(leader_term)) then
    return true;
  end;
  rebuild_elections(leader_term);
  return was_superseded(term, index, leader_term);
end;

function assume_denied(term: Term; index: Index; witnesses: ReplicaSet): boolean;
begin
  return forall witness: Replica do
    !contains_replica(witnesses, witness) | was_denied(term, index, 1 << witness) | has_gap_in_term(witness, term)
    | term < gaps.highest_tail_terms[witness]
  end;
end;

function assume_nonce_appended(requester: Replica; nonce: Nonce; term: Term; index: Index): boolean;
begin
  return assume_append_lost(term, index);
end;

-- An answer can name a mark that was never saved, so the signer state at the restart does not bound it. But it
-- cites its own event, so an ended gap hides only the answers that cite the lost tail.
function assume_barrier_answered(requester: Replica; responder: Replica; nonce: Nonce; term: Term;
                                 index: Index): boolean;
begin
  if nonce != gaps.late_barrier_nonces[requester] & !contains_replica(gaps.open, responder)
    & !contains_replica(gaps.ended_replicas, responder) then
    return false;
  end;
  -- Without the answer, nothing orders the barrier's start before the responder's later co-signatures.
  forget_barrier_start(requester);
  return true;
end;

-- A checkpoint that was rebuilt from a certificate alone has no known quorum.
function assume_quorum_met(term: Term; index: Index; signers: ReplicaSet): boolean;
begin
  return history.proposals[term][index].quorum.voters = 0 & has_leader_gap(term);
end;

-- No missing event can make these guards true.
function assume_genesis_shared(voters: ReplicaSet): boolean; begin return false; end;
function assume_signer_current(replica: Replica): boolean; begin return false; end;
function assume_no_other_rolled_back(replica: Replica): boolean; begin return false; end;
function assume_recovery_shared(term: Term; index: Index): boolean; begin return false; end;
function assume_earlier_recovery_shared(later_term: Term; term: Term; index: Index): boolean; begin return false; end;
function assume_recovery_reached(index: Index): boolean; begin return false; end;
function assume_nonce_unused(requester: Replica; nonce: Nonce): boolean; begin return false; end;
function assume_status_in_snapshot(replica: Replica; term: Term; index: Index; status: Status): boolean;
begin
  return false;
end;
function assume_state_shared(index: Index; digest: Root): boolean; begin return false; end;
function assume_snapshot_shared(index: Index; digest: Root): boolean; begin return false; end;
function assume_barrier_finished(reader: Replica; needs_barrier: boolean; arrival_nonce: Nonce;
                                 barrier_index: Index): boolean;
begin
  return false;
end;
