-- The Lemark consensus protocol.
--
-- Rumur model-checks this file, and the build generates the trace validator from it.
--
-- One rule is one trace event. A rule reads and writes only replicas[self], except that:
--   was_*          functions read `history` and say that a consumed message was really sent;
--   record_*       procedures write `history`, and assert the promises with constant work per event;
--   is_explored_*  functions bound the model checker's search and do not apply to traces. The ENABLE_*
--                  constants lift every one of these bounds, so safety never depends on them.
--
-- An entry is identified by (term, index), and entries compare in that order. Entry (0, 0) is the
-- genesis checkpoint. The data directory is untrusted, so a restart empties the log, and reading the
-- log back takes the same steps as receiving it from a peer.
--
-- Each checkpoint has a quorum: a majority of `voters` and a majority of `next_voters`. The two sets are
-- equal except during a change of the voters. A replica uses the quorum of its last checkpoint, committed
-- or not.
--
-- A process that cannot show that its signer state is the latest is *unconfirmed*. It answers no barrier, and a
-- quorum that counts its vote or co-signature must remain one without it. So one replica's disks may be rolled back.

const
  REPLICA_COUNT: 3;
  MAX_TERM: 2;
  MAX_INDEX: 2;
  MAX_ROOT: 0;
  MAX_NONCE: 1;
  MAX_REFERENCE: 0;
  MAX_TIME: 0;
  MAX_RESTART_COUNT: 0;
  ENABLE_SPLIT_VOTES: false;
  ENABLE_UNSIGNED_TAILS: false;
  ENABLE_SIGNER_LOSS: false;
  ENABLE_ROLLBACKS: false;
  ENABLE_SNAPSHOTS: false;
  ENABLE_READS: false;
  ENABLE_CONCURRENT_READS: false;
  ENABLE_RECOVERY: false;
  ENABLE_DENIALS: false;
  ENABLE_STATE_DIGESTS: false;
  ENABLE_ALL_QUORUMS: false;    -- Changes to any voters, not only to TARGET_VOTERS.
  ENABLE_ALL_ARGUMENTS: false;  -- Frames of any length, and terms, nonces and answers that nobody requested.
  ENABLE_SYMMETRY_BREAKING: false;

  NO_REPLICA: REPLICA_COUNT;
  ALL_REPLICAS: (1 << REPLICA_COUNT) - 1;
  GENESIS_VOTERS: ALL_REPLICAS;
  TARGET_VOTERS: GENESIS_VOTERS;  -- The search explores the change to these voters.

type
  Replica: 0 .. REPLICA_COUNT - 1;
  OptionalReplica: 0 .. NO_REPLICA;
  ReplicaSet: 0 .. ALL_REPLICAS;
  Term: 0 .. MAX_TERM;
  Index: 0 .. MAX_INDEX;
  Root: 0 .. MAX_ROOT;
  Nonce: 0 .. MAX_NONCE;
  Reference: 0 .. MAX_REFERENCE;  -- A hash of a transfer's member, reference and created_at, or 0 for none.
  Time: 0 .. MAX_TIME;
  Role: enum { FOLLOWER, CANDIDATE, LEADER };
  Status: enum { UNKNOWN, PENDING, COMMITTED, INVALID };
  BarrierPhase: enum { IDLE, WAITING, FINISHED };

  -- The promises in the signer directory.
  SignerState: record
    term: Term;
    vote: OptionalReplica;
    mark_term: Term;      -- The checkpoint that the replica must hold before it votes or answers.
    mark_index: Index;
    signed_term: Term;    -- The highest checkpoint that it may have co-signed. Never lowered.
    signed_index: Index;
  end;

  Quorum: record
    voters: ReplicaSet;
    next_voters: ReplicaSet;
  end;

  -- The entries of one term in a log. last_index is 0 if the log has none.
  TermRun: record
    first_index: Index;
    last_index: Index;
    previous_term: Term;
  end;

  -- A read barrier, and the lowest answer of each peer to it. A peer that restarts before its mark is saved
  -- can answer again, with a lower checkpoint.
  Barrier: record
    nonce: Nonce;
    certified_term: Term;
    certified_index: Index;
    responders: ReplicaSet;
    answers: array [Replica] of record term: Term; index: Index; end;
  end;

  -- A digest of the state at a committed index, and the replicas that have computed it.
  StateDigest: record
    reporters: ReplicaSet;
    digest: Root;
  end;

  ReplicaState: record
    role: Role;
    genesis_voters: ReplicaSet;
    quorum: Quorum;             -- Of the last checkpoint.
    staged_quorum: Quorum;      -- Of the next checkpoint that enters the log.
    signer: SignerState;        -- In memory.
    saved_signer: SignerState;  -- On disk.
    is_signer_lost: boolean;
    nonce: Nonce;               -- While the signer state is lost or unconfirmed: the nonce, and its entry once found.
    nonce_term: Term;
    nonce_index: Index;
    is_loss_pending: boolean;   -- From lose_signer until an intact state is known to be on disk.
    restored_signer: SignerState;  -- While the loss is pending: the state that restore_signer set.
    -- While the loss is pending: the state that a running process gave up, whose discard may not be durable.
    has_discarded_signer: boolean;
    discarded_signer: SignerState;
    discarded_saved_signer: SignerState;

    resume_index: Index;        -- The checkpoint from which the latest disaster recovery resumed, or 0.
    base_index: Index;          -- The log starts at this snapshot.
    runs: array [Term] of TermRun;
    checkpoints: array [Index] of record term: Term; root: Root; quorum: Quorum; previous_index: Index; end;
    last_term: Term;
    last_index: Index;
    checkpoint_term: Term;      -- The last checkpoint entry.
    checkpoint_index: Index;
    durable_term: Term;
    durable_index: Index;
    commit_term: Term;
    commit_index: Index;

    barrier_phase: BarrierPhase;
    barrier_nonce: Nonce;
    barrier_responders: ReplicaSet;
    is_barrier_suspended: array [Nonce] of boolean;
    absent_reference: Reference;  -- The latest that a search of the committed history did not find.
    finished_nonce: Nonce;      -- The highest nonce of a barrier that this process has finished.
    is_unconfirmed: boolean;
    resume_indexes: array [Term] of Index;  -- Of each disaster recovery's resume checkpoint, by its term.
  end;

  History: record
    genesis_voters: ReplicaSet;
    resume_term: Term;          -- The traces begin after this term's disaster recovery, unless it is 0.
    resume_index: Index;        -- Also 0 if the validator resumed from a checkpoint of state version 1.
    staged_quorums: array [Replica] of Quorum;
    snapshot_indexes: array [Replica] of Index;  -- Of the latest snapshot that each replica installed.
    -- Signed votes by term, candidate and the index of the candidate's last checkpoint.
    ballots: array [Term] of array [Replica] of array [Index] of record
      checkpoint_term: Term;
      voters: ReplicaSet;
      unconfirmed_voters: ReplicaSet;  -- Those that have sent the vote only while they were unconfirmed.
    end;
    -- Each term's entries follow its base, so these records form the tree of all logs.
    terms: array [Term] of record
      has_leader: boolean;
      leader: OptionalReplica;  -- NO_REPLICA only if gaps.m has rebuilt the term.
      base_term: Term;
      base_index: Index;
      last_index: Index;
    end;
    proposals: array [Term] of array [Index] of record
      is_proposed: boolean;
      root: Root;
      quorum: Quorum;
      signers: ReplicaSet;
      witnesses: ReplicaSet;    -- The replicas that have denied it.
      -- Those that have co-signed it only while they were unconfirmed. `signers` omits one whose state was stale.
      unconfirmed_signers: ReplicaSet;
    end;
    nonce_entries: array [Term] of array [Index] of record
      requesters: ReplicaSet;
      nonce: Nonce;
    end;
    -- The highest checkpoint that a majority has co-signed, whether or not any replica knows it.
    certified_term: Term;
    certified_index: Index;
    -- The terms of the entries below this index are unknown. Only gaps.m raises it above 0.
    first_known_index: Index;
    -- Each replica's current barrier, and the others that it has in flight.
    barriers: array [Replica] of Barrier;
    suspended_barriers: array [Replica] of array [Nonce] of Barrier;
    restart_count: 0 .. MAX_RESTART_COUNT;
    -- By commit index: the barrier with the highest nonce that each replica's current process finished there.
    finished_barriers: array [Replica] of array [Index] of record nonce: Nonce; certified_index: Index; end;
    state_digests: array [Index] of StateDigest;
    last_state_index: Index;
    snapshot_digests: array [Index] of StateDigest;
    is_unconfirmed: array [Replica] of boolean;
    -- By unconfirmed candidate and term: the replicas that have granted their vote since its process started.
    fresh_voters: array [Replica] of array [Term] of ReplicaSet;
    has_rollback: boolean;
    rolled_back_replica: Replica;
    is_rollback_pending: boolean;  -- Its signer state is *stale*: rolled back, and not confirmed or lost since.
    -- By the term of a resume checkpoint: that of the recovery before it, which is (0, 0) if there is none.
    earlier_recoveries: array [Term] of record is_known: boolean; term: Term; index: Index; end;
  end;

var
  replicas: array [Replica] of ReplicaState;
  history: History;

----------------------------------------------------------------------------------------------------
-- Pure functions
----------------------------------------------------------------------------------------------------

function is_at_least(term: Term; index: Index; other_term: Term; other_index: Index): boolean;
begin
  return term > other_term | (term = other_term & index >= other_index);
end;

-- Rumur reads & and | as bitwise only if the left operand's type is not a named range, hence "+ 0".
function intersect_sets(left: ReplicaSet; right: ReplicaSet): ReplicaSet;
begin
  return (left + 0) & right;
end;

function add_replica(members: ReplicaSet; replica: Replica): ReplicaSet;
begin
  return (members + 0) | (1 << replica);
end;

function remove_replica(members: ReplicaSet; replica: Replica): ReplicaSet;
begin
  return intersect_sets(ALL_REPLICAS - (1 << replica), members);
end;

function contains_replica(members: ReplicaSet; replica: Replica): boolean;
begin
  return intersect_sets(members, 1 << replica) != 0;
end;

function contains_all(members: ReplicaSet; subset: ReplicaSet): boolean;
begin
  return intersect_sets(members, subset) = subset;
end;

function count_replicas(members: ReplicaSet): OptionalReplica;
var
  count: OptionalReplica;
  remaining: ReplicaSet;
begin
  count := 0;
  remaining := members;
  while remaining != 0 do
    remaining := intersect_sets(remaining, remaining - 1);
    count := count + 1;
  end;
  return count;
end;

function contains_majority(members: ReplicaSet; voters: ReplicaSet): boolean;
begin
  return 2 * count_replicas(intersect_sets(members, voters)) > count_replicas(voters);
end;

function contains_quorum(members: ReplicaSet; quorum: Quorum): boolean;
begin
  return contains_majority(members, quorum.voters)
    & (quorum.next_voters = quorum.voters | contains_majority(members, quorum.next_voters));
end;

-- Whether `members` remain a quorum without any one of them that is in `unconfirmed`.
function tolerates_rollback(members: ReplicaSet; unconfirmed: ReplicaSet; quorum: Quorum): boolean;
begin
  return unconfirmed = 0
    | forall replica: Replica do
        contains_replica(unconfirmed, replica) & contains_replica(members, replica) ->
          contains_quorum(remove_replica(members, replica), quorum)
      end;
end;

function is_voter(replica: Replica; quorum: Quorum): boolean;
begin
  return contains_replica(quorum.voters, replica) | contains_replica(quorum.next_voters, replica);
end;

function is_same_quorum(left: Quorum; right: Quorum): boolean;
begin
  return left.voters = right.voters & left.next_voters = right.next_voters;
end;

-- Whether a signer can have had the given state on its way from `oldest` to `newest`.
function is_signer_between(oldest: SignerState; newest: SignerState; term: Term; vote: OptionalReplica;
                           mark_term: Term; mark_index: Index; signed_term: Term; signed_index: Index): boolean;
begin
  return oldest.term <= term & term <= newest.term
    & (term > oldest.term | oldest.vote = NO_REPLICA | vote = oldest.vote)
    & (term < newest.term | vote = NO_REPLICA | vote = newest.vote)
    & (is_at_least(mark_term, mark_index, oldest.mark_term, oldest.mark_index)
       | (term > oldest.mark_term & is_at_least(mark_term, mark_index, newest.mark_term, newest.mark_index)))
    & is_at_least(signed_term, signed_index, oldest.signed_term, oldest.signed_index)
    & is_at_least(newest.signed_term, newest.signed_index, signed_term, signed_index)
    & is_at_least(signed_term, signed_index, mark_term, mark_index)
    & signed_term <= term
    & (mark_term = 0) = (mark_index = 0)
    & (signed_term = 0) = (signed_index = 0);
end;

----------------------------------------------------------------------------------------------------
-- The state of one replica
----------------------------------------------------------------------------------------------------

function holds_entry(self: Replica; term: Term; index: Index): boolean;
begin
  return (term = 0) = (index = 0)
    & replicas[self].runs[term].first_index <= index
    & index <= replicas[self].runs[term].last_index;
end;

function holds_checkpoint(self: Replica; term: Term; index: Index): boolean;
begin
  return holds_entry(self, term, index) & replicas[self].checkpoints[index].term = term;
end;

-- The log keeps no term for the entries that its snapshot has replaced.
function covers_entry(self: Replica; term: Term; index: Index): boolean;
begin
  return index < replicas[self].base_index | holds_entry(self, term, index);
end;

function reaches_mark(self: Replica; term: Term; index: Index): boolean;
begin
  return is_at_least(term, index, replicas[self].signer.mark_term, replicas[self].signer.mark_index);
end;

-- A recovering replica does not vote, stand, co-sign or answer.
function is_recovering(self: Replica): boolean;
begin
  return replicas[self].is_signer_lost
    | !reaches_mark(self, replicas[self].durable_term, replicas[self].durable_index)
    | replicas[self].durable_index < replicas[self].resume_index;
end;

-- An entry is invalid once the committed log has another term at its index, or a later term before it.
function get_entry_status(self: Replica; term: Term; index: Index): Status;
begin
  if index <= replicas[self].commit_index then
    return holds_entry(self, term, index) ? COMMITTED : INVALID;
  elsif replicas[self].commit_term > term then
    return INVALID;
  end;
  return holds_entry(self, term, index) ? PENDING : UNKNOWN;
end;

-- Whether the checkpoints from the one at first_index on all have the quorum of the last.
function has_one_quorum_from(self: Replica; first_index: Index): boolean;
begin
  return is_same_quorum(replicas[self].checkpoints[first_index].quorum, replicas[self].quorum)
    & forall index: Index do
        first_index <= index & index < replicas[self].checkpoint_index ->
          replicas[self].checkpoints[index].term = 0
          | is_same_quorum(replicas[self].checkpoints[index].quorum, replicas[self].quorum)
      end;
end;

-- A change of the voters begins with a joint quorum, and ends only once one of its own joint checkpoints has
-- committed.
function can_change_quorum(self: Replica; voters: ReplicaSet; next_voters: ReplicaSet): boolean;
begin
  if replicas[self].quorum.voters = replicas[self].quorum.next_voters then
    return voters = replicas[self].quorum.voters;
  end;
  return voters = replicas[self].quorum.next_voters & next_voters = voters
    & has_one_quorum_from(self, replicas[self].commit_index);
end;

-- A learner's answer from before its promotion proves nothing, so a change of quorum voids every barrier.
procedure adopt_quorum(self: Replica; index: Index);
begin
  if replicas[self].barrier_phase = WAITING
    & !is_same_quorum(replicas[self].quorum, replicas[self].checkpoints[index].quorum) then
    replicas[self].barrier_phase := IDLE;
    replicas[self].barrier_responders := 0;
  end;
  if !is_same_quorum(replicas[self].quorum, replicas[self].checkpoints[index].quorum) then
    clear replicas[self].is_barrier_suspended;
  end;
  replicas[self].quorum := replicas[self].checkpoints[index].quorum;
end;

procedure adopt_genesis_quorum(self: Replica);
begin
  replicas[self].checkpoints[0].quorum.voters := replicas[self].genesis_voters;
  replicas[self].checkpoints[0].quorum.next_voters := replicas[self].genesis_voters;
  adopt_quorum(self, 0);
end;

procedure extend_log(self: Replica; term: Term; last_index: Index; is_checkpoint: boolean; root: Root);
begin
  if term != replicas[self].last_term then
    replicas[self].runs[term].first_index := replicas[self].last_index + 1;
    replicas[self].runs[term].previous_term := replicas[self].last_term;
  end;
  replicas[self].runs[term].last_index := last_index;
  replicas[self].last_term := term;
  replicas[self].last_index := last_index;
  if is_checkpoint then
    replicas[self].checkpoints[last_index].term := term;
    replicas[self].checkpoints[last_index].root := root;
    replicas[self].checkpoints[last_index].previous_index := replicas[self].checkpoint_index;
    replicas[self].checkpoint_term := term;
    replicas[self].checkpoint_index := last_index;
    replicas[self].checkpoints[last_index].quorum := replicas[self].staged_quorum;
    adopt_quorum(self, last_index);
  end;
end;

-- Drops the entries after the checkpoint (term, index).
procedure cut_log(self: Replica; term: Term; index: Index);
var
  dropped_term: Term;
  dropped_index: Index;
begin
  while replicas[self].checkpoint_index > index do
    dropped_index := replicas[self].checkpoint_index;
    replicas[self].checkpoint_index := replicas[self].checkpoints[dropped_index].previous_index;
    clear replicas[self].checkpoints[dropped_index];
  end;
  while replicas[self].last_term != term do
    dropped_term := replicas[self].last_term;
    replicas[self].last_term := replicas[self].runs[dropped_term].previous_term;
    clear replicas[self].runs[dropped_term];
  end;
  replicas[self].runs[term].last_index := index;
  replicas[self].last_index := index;
  replicas[self].checkpoint_term := term;
  adopt_quorum(self, index);
  if replicas[self].durable_index > index then
    replicas[self].durable_term := term;
    replicas[self].durable_index := index;
  end;
end;

-- Replaces the log by the committed, durable checkpoint (term, index).
procedure reset_log(self: Replica; term: Term; index: Index; root: Root);
begin
  clear replicas[self].runs;
  clear replicas[self].checkpoints;
  replicas[self].base_index := index;
  replicas[self].runs[term].first_index := index;
  replicas[self].last_term := term;
  replicas[self].checkpoint_index := 0;
  extend_log(self, term, index, true, root);
  if index = 0 then
    adopt_genesis_quorum(self);
  end;
  replicas[self].durable_term := term;
  replicas[self].durable_index := index;
  replicas[self].commit_term := term;
  replicas[self].commit_index := index;
end;

procedure reset_volatile_state(self: Replica);
begin
  replicas[self].role := FOLLOWER;
  replicas[self].barrier_phase := IDLE;
  replicas[self].barrier_responders := 0;
  clear replicas[self].is_barrier_suspended;
  replicas[self].absent_reference := 0;
end;

procedure forget_discarded_signer(self: Replica);
begin
  replicas[self].has_discarded_signer := false;
  clear replicas[self].discarded_signer;
  clear replicas[self].discarded_saved_signer;
end;

procedure mark_signer_saved(self: Replica);
begin
  replicas[self].saved_signer := replicas[self].signer;
  replicas[self].is_loss_pending := false;
  clear replicas[self].restored_signer;
  forget_discarded_signer(self);
end;

procedure load_signer(self: Replica; term: Term; vote: OptionalReplica; mark_term: Term; mark_index: Index;
                      signed_term: Term; signed_index: Index);
begin
  reset_volatile_state(self);
  reset_log(self, 0, 0, 0);
  replicas[self].is_signer_lost := false;
  replicas[self].is_unconfirmed := false;
  replicas[self].signer.term := term;
  replicas[self].signer.vote := vote;
  replicas[self].signer.mark_term := mark_term;
  replicas[self].signer.mark_index := mark_index;
  replicas[self].signer.signed_term := signed_term;
  replicas[self].signer.signed_index := signed_index;
  replicas[self].finished_nonce := 0;
  mark_signer_saved(self);
end;

procedure set_nonce(self: Replica; nonce: Nonce);
begin
  replicas[self].nonce := nonce;
  replicas[self].nonce_term := 0;
  replicas[self].nonce_index := 0;
end;

procedure set_mark(self: Replica; term: Term; index: Index);
begin
  replicas[self].signer.mark_term := term;
  replicas[self].signer.mark_index := index;
  if is_at_least(term, index, replicas[self].signer.signed_term, replicas[self].signer.signed_index) then
    replicas[self].signer.signed_term := term;
    replicas[self].signer.signed_index := index;
  end;
end;

----------------------------------------------------------------------------------------------------
-- History: what was sent
----------------------------------------------------------------------------------------------------

-- Governors vouch for the terms before a disaster recovery, whose replicas and traces are gone.
function precedes_recovery(term: Term): boolean;
begin
  return term > 0 & term <= history.resume_term;
end;

-- The entries that governors vouch for end with the checkpoint from which they resumed.
function is_vouched_for(term: Term; index: Index; is_checkpoint: boolean): boolean;
begin
  return index < history.resume_index | history.resume_index = 0
    | (index = history.resume_index & term = history.resume_term & is_checkpoint);
end;

function is_signer_stale(replica: Replica): boolean;
begin
  return history.is_rollback_pending & history.rolled_back_replica = replica;
end;

function was_signer_current(replica: Replica): boolean;
begin
  return !is_signer_stale(replica);
end;

-- The promises hold if the disks of only one replica are ever rolled back, any number of times.
function was_no_other_rolled_back(replica: Replica): boolean;
begin
  return !history.has_rollback | history.rolled_back_replica = replica;
end;

function was_genesis_shared(voters: ReplicaSet): boolean;
begin
  return history.genesis_voters = 0 | history.genesis_voters = voters;
end;

-- All replicas resume from one checkpoint, and the traces exclude those from before the recovery.
function was_recovery_shared(term: Term; index: Index): boolean;
begin
  if history.resume_term = term then
    return history.resume_index = index | history.resume_index = 0;
  end;
  return history.resume_term = 0
    & forall ballot_term: Term do forall candidate: Replica do forall checkpoint_index: Index do
        history.ballots[ballot_term][candidate][checkpoint_index].voters = 0
      end end end;
end;

function was_earlier_recovery_shared(later_term: Term; term: Term; index: Index): boolean;
begin
  return !history.earlier_recoveries[later_term].is_known
    | (history.earlier_recoveries[later_term].term = term & history.earlier_recoveries[later_term].index = index);
end;

function was_recovery_reached(index: Index): boolean;
begin
  return index >= history.resume_index;
end;

-- Whether the log that ends with (last_term, last_index) contains the entry (term, index).
function was_entry_in_log(term: Term; index: Index; last_term: Term; last_index: Index): boolean;
var
  run_term: Term;
  run_last_index: Index;
begin
  run_term := last_term;
  run_last_index := last_index;
  while run_term > term do
    run_last_index := history.terms[run_term].base_index;
    run_term := history.terms[run_term].base_term;
  end;
  return (run_term = term & index <= run_last_index & (term = 0 | index > history.terms[term].base_index))
    | index < history.first_known_index;
end;

function was_committed(term: Term; index: Index): boolean;
begin
  return precedes_recovery(term)
    | was_entry_in_log(term, index, history.certified_term, history.certified_index);
end;

function was_voted(term: Term; candidate: Replica; checkpoint_term: Term; checkpoint_index: Index;
                   voters: ReplicaSet): boolean;
begin
  return history.ballots[term][candidate][checkpoint_index].checkpoint_term = checkpoint_term
    & intersect_sets(history.ballots[term][candidate][checkpoint_index].voters, voters) = voters;
end;

function is_checkpoint_quorum(members: ReplicaSet; term: Term; index: Index): boolean;
begin
  return term = 0 ? contains_majority(members, history.genesis_voters)
                  : contains_quorum(members, history.proposals[term][index].quorum);
end;

-- The voters remain a quorum without any one that is unconfirmed. An unconfirmed candidate may have forgotten that it
-- has led this term, so it needs a quorum of votes that were granted to its current process.
function was_election_tolerant(term: Term; candidate: Replica; checkpoint_term: Term; checkpoint_index: Index;
                               voters: ReplicaSet): boolean;
begin
  return forall voter: Replica do
      contains_replica(history.ballots[term][candidate][checkpoint_index].unconfirmed_voters, voter)
      & contains_replica(voters, voter) ->
        is_checkpoint_quorum(remove_replica(voters, voter), checkpoint_term, checkpoint_index)
    end
    & (history.is_unconfirmed[candidate] ->
       is_checkpoint_quorum(intersect_sets(history.fresh_voters[candidate][term], voters), checkpoint_term,
                            checkpoint_index));
end;

-- A candidate's own vote is its request.
function was_vote_requested(term: Term; candidate: Replica; checkpoint_term: Term;
                            checkpoint_index: Index): boolean;
begin
  return was_voted(term, candidate, checkpoint_term, checkpoint_index, 1 << candidate);
end;

function was_ballot_requested(voter: Replica; term: Term; candidate: Replica; checkpoint_term: Term;
                              checkpoint_index: Index): boolean;
begin
  return voter = candidate | was_vote_requested(term, candidate, checkpoint_term, checkpoint_index);
end;

function was_proposed(term: Term; index: Index; root: Root): boolean;
begin
  if precedes_recovery(term) then
    return is_vouched_for(term, index, true);
  end;
  return history.proposals[term][index].is_proposed & history.proposals[term][index].root = root;
end;

-- Only the last entry of a frame can be a checkpoint.
function was_appended(term: Term; previous_term: Term; first_index: Index; last_index: Index;
                      is_checkpoint: boolean; root: Root): boolean;
begin
  if precedes_recovery(term) then
    return is_vouched_for(term, last_index, is_checkpoint);
  end;
  return history.terms[term].has_leader
    & first_index > history.terms[term].base_index
    & last_index <= history.terms[term].last_index
    & previous_term = (first_index = history.terms[term].base_index + 1 ? history.terms[term].base_term : term)
    & (is_checkpoint ? was_proposed(term, last_index, root) : !history.proposals[term][last_index].is_proposed)
    & forall index: Index do
        first_index <= index & index < last_index -> !history.proposals[term][index].is_proposed
      end;
end;

-- Whether the leader gave the checkpoint the quorum that `replica` has staged.
function was_quorum_proposed(replica: Replica; term: Term; index: Index; is_checkpoint: boolean): boolean;
begin
  if !is_checkpoint | (precedes_recovery(term) & index != history.resume_index) then
    return true;
  elsif precedes_recovery(term) & history.proposals[term][index].quorum.voters = 0 then
    return history.staged_quorums[replica].voters = history.staged_quorums[replica].next_voters;
  end;
  return is_same_quorum(history.proposals[term][index].quorum, history.staged_quorums[replica]);
end;

function was_cosigned(term: Term; index: Index; signers: ReplicaSet): boolean;
begin
  return precedes_recovery(term)
    | (contains_all(history.proposals[term][index].signers,
                    intersect_sets(ALL_REPLICAS - history.proposals[term][index].unconfirmed_signers, signers))
       & tolerates_rollback(signers, history.proposals[term][index].unconfirmed_signers,
                            history.proposals[term][index].quorum));
end;

function was_certified(term: Term; index: Index): boolean;
begin
  return (term = 0 & index = 0) | precedes_recovery(term)
    | contains_quorum(history.proposals[term][index].signers, history.proposals[term][index].quorum);
end;

function was_quorum_met(term: Term; index: Index; signers: ReplicaSet): boolean;
begin
  return precedes_recovery(term) | contains_quorum(signers, history.proposals[term][index].quorum);
end;

-- Whether the leader of leader_term was elected with a log that lacks the entry (term, index).
function was_superseded(term: Term; index: Index; leader_term: Term): boolean;
begin
  return history.terms[leader_term].has_leader & !precedes_recovery(term)
    & !was_entry_in_log(term, index, history.terms[leader_term].base_term, history.terms[leader_term].base_index);
end;

function was_denied(term: Term; index: Index; witnesses: ReplicaSet): boolean;
begin
  return intersect_sets(history.proposals[term][index].witnesses, witnesses) = witnesses;
end;

function was_nonce_appended(requester: Replica; nonce: Nonce; term: Term; index: Index): boolean;
begin
  return contains_replica(history.nonce_entries[term][index].requesters, requester)
    & history.nonce_entries[term][index].nonce = nonce;
end;

-- A nonce is random, so no entry holds it before it is drawn.
function was_nonce_unused(requester: Replica; nonce: Nonce): boolean;
begin
  return forall term: Term do forall index: Index do
    !contains_replica(history.nonce_entries[term][index].requesters, requester)
    | history.nonce_entries[term][index].nonce != nonce
  end end;
end;

-- A snapshot lists the terms of the committed entries that it replaces.
function was_status_in_snapshot(replica: Replica; term: Term; index: Index; status: Status): boolean;
begin
  return index >= history.snapshot_indexes[replica] | precedes_recovery(term)
    | index < history.first_known_index | (status = COMMITTED) = was_committed(term, index);
end;

function was_barrier_answered(requester: Replica; responder: Replica; nonce: Nonce; term: Term;
                              index: Index): boolean;
begin
  return history.barriers[requester].nonce = nonce
    & contains_replica(history.barriers[requester].responders, responder)
    & is_at_least(term, index, history.barriers[requester].answers[responder].term,
                  history.barriers[requester].answers[responder].index);
end;

function was_barrier_finished(reader: Replica; needs_barrier: boolean; arrival_nonce: Nonce;
                              barrier_index: Index): boolean;
begin
  return !needs_barrier | arrival_nonce < history.finished_barriers[reader][barrier_index].nonce;
end;

-- Execution is deterministic, so all replicas have the same state at a committed index.
function was_state_shared(index: Index; digest: Root): boolean;
begin
  return history.state_digests[index].reporters = 0 | history.state_digests[index].digest = digest;
end;

function was_snapshot_shared(index: Index; digest: Root): boolean;
begin
  return history.snapshot_digests[index].reporters = 0 | history.snapshot_digests[index].digest = digest;
end;

----------------------------------------------------------------------------------------------------
-- History: recording, with the promises in incremental form
----------------------------------------------------------------------------------------------------

procedure record_staged_quorum(replica: Replica; voters: ReplicaSet; next_voters: ReplicaSet);
begin
  history.staged_quorums[replica].voters := voters;
  history.staged_quorums[replica].next_voters := next_voters;
end;

procedure record_configuration(replica: Replica; voters: ReplicaSet);
begin
  history.genesis_voters := voters;
  record_staged_quorum(replica, voters, voters);
end;

procedure record_proposed_quorum(replica: Replica; term: Term; index: Index; is_checkpoint: boolean);
begin
  if is_checkpoint then
    history.proposals[term][index].quorum := history.staged_quorums[replica];
  end;
end;

procedure record_recovery(term: Term; index: Index);
begin
  if history.resume_term != term then
    history.resume_term := term;
    history.resume_index := index;
    history.certified_term := term;
    history.certified_index := index;
  end;
end;

procedure record_earlier_recovery(later_term: Term; term: Term; index: Index);
begin
  history.earlier_recoveries[later_term].is_known := true;
  history.earlier_recoveries[later_term].term := term;
  history.earlier_recoveries[later_term].index := index;
end;

-- The first replica that takes the resume checkpoint shows which voters the governors chose.
procedure record_resume_quorum(replica: Replica; term: Term; index: Index);
begin
  if precedes_recovery(term) & index = history.resume_index then
    record_proposed_quorum(replica, term, index, true);
  end;
end;

procedure record_snapshot(replica: Replica; index: Index);
begin
  history.snapshot_indexes[replica] := index;
end;

procedure clear_suspicion(replica: Replica);
begin
  history.is_unconfirmed[replica] := false;
  clear history.fresh_voters[replica];
  if is_signer_stale(replica) then
    history.is_rollback_pending := false;
  end;
end;

procedure record_confirmation(replica: Replica);
begin
  clear_suspicion(replica);
end;

procedure record_suspicion(replica: Replica);
begin
  history.is_unconfirmed[replica] := true;
  clear history.fresh_voters[replica];
end;

procedure record_rollback(replica: Replica);
begin
  history.is_unconfirmed[replica] := true;
  history.has_rollback := true;
  history.rolled_back_replica := replica;
  history.is_rollback_pending := true;
end;

procedure record_restart(replica: Replica; is_new_process: boolean);
begin
  if is_new_process then
    clear history.finished_barriers[replica];
    clear_suspicion(replica);
  end;
  clear history.fresh_voters[replica];
  if history.restart_count < MAX_RESTART_COUNT then
    history.restart_count := history.restart_count + 1;
  end;
end;

procedure record_grant(voter: Replica; term: Term; candidate: Replica);
begin
  if history.is_unconfirmed[candidate] then
    history.fresh_voters[candidate][term] := add_replica(history.fresh_voters[candidate][term], voter);
  end;
end;

procedure record_confirmed_vote(voter: Replica; term: Term; candidate: Replica; checkpoint_index: Index);
begin
  history.ballots[term][candidate][checkpoint_index].unconfirmed_voters :=
    remove_replica(history.ballots[term][candidate][checkpoint_index].unconfirmed_voters, voter);
end;

procedure record_vote(voter: Replica; term: Term; candidate: Replica; checkpoint_term: Term;
                      checkpoint_index: Index);
begin
  if history.ballots[term][candidate][checkpoint_index].checkpoint_term != checkpoint_term then
    history.ballots[term][candidate][checkpoint_index].checkpoint_term := checkpoint_term;
    history.ballots[term][candidate][checkpoint_index].voters := 0;
    history.ballots[term][candidate][checkpoint_index].unconfirmed_voters := 0;
  end;
  if !history.is_unconfirmed[voter] then
    record_confirmed_vote(voter, term, candidate, checkpoint_index);
  elsif !contains_replica(history.ballots[term][candidate][checkpoint_index].voters, voter) then
    history.ballots[term][candidate][checkpoint_index].unconfirmed_voters :=
      add_replica(history.ballots[term][candidate][checkpoint_index].unconfirmed_voters, voter);
  end;
  history.ballots[term][candidate][checkpoint_index].voters :=
    add_replica(history.ballots[term][candidate][checkpoint_index].voters, voter);
end;

procedure record_frame(term: Term; last_index: Index; is_checkpoint: boolean; root: Root);
begin
  if last_index > history.terms[term].last_index then
    history.terms[term].last_index := last_index;
  end;
  if is_checkpoint then
    history.proposals[term][last_index].is_proposed := true;
    history.proposals[term][last_index].root := root;
  end;
end;

procedure record_leader(leader: Replica; term: Term; base_term: Term; base_index: Index);
begin
  assert !history.terms[term].has_leader | history.terms[term].leader = NO_REPLICA "P2: a term has one leader";
  assert history.certified_term >= term
    | was_entry_in_log(history.certified_term, history.certified_index, base_term, base_index)
    "P1: a new leader holds every certified entry";
  history.terms[term].has_leader := true;
  history.terms[term].leader := leader;
  history.terms[term].base_term := base_term;
  history.terms[term].base_index := base_index;
  record_frame(term, base_index, false, 0);
end;

procedure record_nonce(requester: Replica; nonce: Nonce; term: Term; index: Index);
begin
  history.nonce_entries[term][index].requesters := 1 << requester;
  history.nonce_entries[term][index].nonce := nonce;
end;

procedure record_confirmed_cosignature(signer: Replica; term: Term; index: Index);
begin
  history.proposals[term][index].unconfirmed_signers :=
    remove_replica(history.proposals[term][index].unconfirmed_signers, signer);
end;

-- Commit is the existence of a certificate, so it is derived here from the emitted co-signatures. No certificate
-- rests on that of a stale signer.
procedure record_cosignature(signer: Replica; term: Term; index: Index; root: Root);
begin
  assert was_proposed(term, index, root) "P5: a co-signed root is the one that the leader proposed";
  if !history.is_unconfirmed[signer] then
    record_confirmed_cosignature(signer, term, index);
  elsif !contains_replica(history.proposals[term][index].signers, signer) then
    history.proposals[term][index].unconfirmed_signers :=
      add_replica(history.proposals[term][index].unconfirmed_signers, signer);
  end;
  if !is_signer_stale(signer) then
    history.proposals[term][index].signers := add_replica(history.proposals[term][index].signers, signer);
  end;
  if !is_signer_stale(signer) & was_certified(term, index) then
    if is_at_least(term, index, history.certified_term, history.certified_index) then
      assert was_entry_in_log(history.certified_term, history.certified_index, term, index)
        "P2: a certified checkpoint extends the previous one";
      history.certified_term := term;
      history.certified_index := index;
    else
      assert was_committed(term, index) "P2: a late certificate is a prefix of the latest one";
    end;
  end;
end;

procedure record_denial(witness: Replica; term: Term; index: Index; root: Root);
begin
  if was_proposed(term, index, root) then
    history.proposals[term][index].witnesses := add_replica(history.proposals[term][index].witnesses, witness);
  end;
end;

procedure record_barrier(requester: Replica; nonce: Nonce);
begin
  clear history.barriers[requester];
  history.barriers[requester].nonce := nonce;
  history.barriers[requester].certified_term := history.certified_term;
  history.barriers[requester].certified_index := history.certified_index;
end;

procedure record_barrier_answer(responder: Replica; requester: Replica; nonce: Nonce; term: Term; index: Index);
begin
  if history.barriers[requester].nonce = nonce
    & !was_barrier_answered(requester, responder, nonce, term, index) then
    history.barriers[requester].responders := add_replica(history.barriers[requester].responders, responder);
    history.barriers[requester].answers[responder].term := term;
    history.barriers[requester].answers[responder].index := index;
  end;
  if nonce != 0 & history.suspended_barriers[requester][nonce].nonce = nonce
    & !(contains_replica(history.suspended_barriers[requester][nonce].responders, responder)
        & is_at_least(term, index, history.suspended_barriers[requester][nonce].answers[responder].term,
                      history.suspended_barriers[requester][nonce].answers[responder].index)) then
    history.suspended_barriers[requester][nonce].responders :=
      add_replica(history.suspended_barriers[requester][nonce].responders, responder);
    history.suspended_barriers[requester][nonce].answers[responder].term := term;
    history.suspended_barriers[requester][nonce].answers[responder].index := index;
  end;
end;

procedure record_barrier_suspension(requester: Replica; nonce: Nonce);
begin
  history.suspended_barriers[requester][nonce] := history.barriers[requester];
end;

procedure record_barrier_resumption(requester: Replica; nonce: Nonce);
begin
  history.barriers[requester] := history.suspended_barriers[requester][nonce];
  clear history.suspended_barriers[requester][nonce];
end;

procedure record_read(reader: Replica; commit_index: Index);
begin
  assert commit_index >= history.barriers[reader].certified_index
    "P3: a read sees every entry that was certified before its barrier started";
end;

procedure record_finished_barrier(reader: Replica; commit_index: Index);
begin
  if history.barriers[reader].nonce > history.finished_barriers[reader][commit_index].nonce then
    history.finished_barriers[reader][commit_index].nonce := history.barriers[reader].nonce;
    history.finished_barriers[reader][commit_index].certified_index := history.barriers[reader].certified_index;
  end;
end;

-- A read arrived before the start of each barrier with a higher nonce. Without one, it may have arrived just now.
procedure record_answer(reader: Replica; needs_barrier: boolean; arrival_nonce: Nonce; barrier_index: Index;
                        state_index: Index);
begin
  assert !needs_barrier
    | state_index >= (arrival_nonce < history.finished_barriers[reader][barrier_index].nonce
                      ? history.finished_barriers[reader][barrier_index].certified_index : history.certified_index)
    "P3: an answer reflects every entry that was certified before its read arrived";
end;

-- Only a new highest index adds an element, which keeps the work per event constant.
procedure record_state(replica: Replica; index: Index; digest: Root);
begin
  if index >= history.last_state_index then
    history.last_state_index := index;
    history.state_digests[index].digest := digest;
    history.state_digests[index].reporters := add_replica(history.state_digests[index].reporters, replica);
  end;
end;

procedure record_attestation(replica: Replica; term: Term; index: Index; digest: Root);
begin
  assert was_committed(term, index) "P2: an attested snapshot is of the certified history";
  history.snapshot_digests[index].digest := digest;
  history.snapshot_digests[index].reporters := add_replica(history.snapshot_digests[index].reporters, replica);
end;

procedure record_status(term: Term; index: Index; status: Status);
begin
  assert status != COMMITTED | was_committed(term, index) "P4: an entry reported committed is committed";
  assert status != INVALID | precedes_recovery(term) | index < history.first_known_index
    | (!was_committed(term, index) & (index <= history.certified_index | term < history.certified_term))
    "P4: an entry reported invalid can never commit";
end;

-- A snapshot's checkpoint can be committed by the certificate of a later one alone.
procedure record_receipt(term: Term; index: Index; root: Root);
begin
  assert was_proposed(term, index, root) & was_committed(term, index)
    "P1: a receipt is for an entry of the certified history";
end;

----------------------------------------------------------------------------------------------------
-- Bounds of the model checker's search
----------------------------------------------------------------------------------------------------

function is_explored_feature(is_enabled: boolean): boolean;
begin
  return is_enabled;
end;

function is_explored_restart(): boolean;
begin
  return history.restart_count < MAX_RESTART_COUNT;
end;

-- Whether the search tries these arguments although no other replica's step prompts them.
function is_explored_argument(is_prompted: boolean): boolean;
begin
  return ENABLE_ALL_ARGUMENTS | is_prompted;
end;

-- A term spreads once a candidate has asked for votes in it.
function is_term_announced(term: Term): boolean;
begin
  return precedes_recovery(term)
    | exists candidate: Replica do exists index: Index do
        history.ballots[term][candidate][index].voters != 0
      end end;
end;

-- Without split votes, each term has one candidate, which wins before the next term starts.
function is_explored_election(term: Term): boolean;
begin
  return ENABLE_SPLIT_VOTES
    | (!is_term_announced(term) & (term <= history.resume_term + 1 | history.terms[term - 1].has_leader));
end;

function is_explored_vote(term: Term): boolean;
begin
  return ENABLE_SPLIT_VOTES | !history.terms[term].has_leader;
end;

-- Replicas that have not left term 0 are interchangeable, so they leave it in the order of their numbers.
function is_explored_order(self: Replica): boolean;
begin
  return !ENABLE_SYMMETRY_BREAKING | self = 0 | replicas[self].signer.term > 0 | replicas[self].nonce > 0
    | replicas[self - 1].signer.term > 0 | replicas[self - 1].nonce > 0;
end;

-- The search resumes a ledger from the checkpoint (1, 1), which each new replica loads before anything else.
function is_explored_recovery(self: Replica): boolean;
begin
  return is_explored_argument(!ENABLE_RECOVERY | replicas[self].resume_index > 0);
end;

-- A longer frame is a sequence of one-entry frames.
function is_explored_frame(first_index: Index; last_index: Index; is_checkpoint: boolean): boolean;
begin
  return is_explored_argument(first_index = last_index) & (is_checkpoint | ENABLE_UNSIGNED_TAILS);
end;

-- A leader moves toward TARGET_VOTERS. Any replica stages the quorum of a checkpoint that it can take next.
function is_explored_quorum(self: Replica; voters: ReplicaSet; next_voters: ReplicaSet): boolean;
begin
  if ENABLE_ALL_QUORUMS then
    return true;
  elsif TARGET_VOTERS = GENESIS_VOTERS then
    return false;
  elsif replicas[self].role = LEADER then
    return (voters = replicas[self].quorum.voters & next_voters = replicas[self].quorum.next_voters)
      | (next_voters = TARGET_VOTERS & can_change_quorum(self, voters, next_voters));
  end;
  return exists term: Term do exists index: Index do
    (index = replicas[self].last_index + 1 | (ENABLE_SNAPSHOTS & index > replicas[self].commit_index))
    & voters = history.proposals[term][index].quorum.voters
    & next_voters = history.proposals[term][index].quorum.next_voters
  end end;
end;

-- Nonces are random in the code. Here they count up.
function is_explored_nonce(nonce: Nonce; previous_nonce: Nonce): boolean;
begin
  return is_explored_argument(nonce = previous_nonce + 1);
end;

function is_explored_nonce_request(requester: Replica; nonce: Nonce): boolean;
begin
  return is_explored_argument(nonce > 0 & nonce <= replicas[requester].nonce);
end;

-- Barriers of different replicas do not interact, so only one replica reads.
function is_explored_reader(self: Replica): boolean;
begin
  return is_explored_argument(forall replica: Replica do replica = self | history.barriers[replica].nonce = 0 end);
end;

function is_explored_barrier_request(requester: Replica; nonce: Nonce): boolean;
begin
  return is_explored_argument(
    (replicas[requester].barrier_phase = WAITING & replicas[requester].barrier_nonce = nonce)
    | replicas[requester].is_barrier_suspended[nonce]);
end;

----------------------------------------------------------------------------------------------------
-- Start, restart and signer state
----------------------------------------------------------------------------------------------------

startstate begin
  clear replicas;
  clear history;
  for replica: Replica do
    replicas[replica].genesis_voters := GENESIS_VOTERS;
    adopt_genesis_quorum(replica);
    replicas[replica].staged_quorum := replicas[replica].quorum;
    record_configuration(replica, GENESIS_VOTERS);
    replicas[replica].signer.vote := NO_REPLICA;
    replicas[replica].saved_signer.vote := NO_REPLICA;
  end;
end;

-- A process starts with intact signer state. That is the saved state, or a later one if a save was in
-- progress. After a loss it is the restored state or a later one, or the state before the loss if the process
-- ended before it had discarded that.
ruleset self: Replica; term: Term; vote: OptionalReplica; mark_term: Term; mark_index: Index;
        signed_term: Term; signed_index: Index do
  rule "restart"
    is_explored_restart()
    & ((!replicas[self].is_loss_pending
        & is_signer_between(replicas[self].saved_signer, replicas[self].signer,
                            term, vote, mark_term, mark_index, signed_term, signed_index))
       | (replicas[self].is_loss_pending & !replicas[self].is_signer_lost
          & is_signer_between(replicas[self].restored_signer, replicas[self].signer,
                              term, vote, mark_term, mark_index, signed_term, signed_index))
       | (replicas[self].has_discarded_signer
          & is_signer_between(replicas[self].discarded_saved_signer, replicas[self].discarded_signer,
                              term, vote, mark_term, mark_index, signed_term, signed_index)))
    & was_signer_current(self)
  ==> begin
    load_signer(self, term, vote, mark_term, mark_index, signed_term, signed_index);
    record_restart(self, true);
  end;
end;

-- A process starts with any signer state, and without a volatile record. This replaces `restart` while the state is
-- stale. No replica can tell the two apart, so the validator infers this step from the signer state.
ruleset self: Replica; term: Term; vote: OptionalReplica; mark_term: Term; mark_index: Index;
        signed_term: Term; signed_index: Index do
  rule "roll_back_signer"
    is_explored_feature(ENABLE_ROLLBACKS)
    & is_explored_restart()
    & is_explored_argument(term <= replicas[self].saved_signer.term)
    & is_explored_argument(vote = NO_REPLICA)
    & is_explored_argument(mark_term = 0 | mark_term = replicas[self].saved_signer.mark_term)
    & (mark_term = 0) = (mark_index = 0)
    & is_explored_argument(mark_index <= replicas[self].saved_signer.mark_index)
    & is_explored_argument(signed_term = mark_term)
    & signed_term <= term
    & is_explored_argument(signed_index = mark_index)
    & is_at_least(signed_term, signed_index, mark_term, mark_index)
    & was_no_other_rolled_back(self)
  ==> begin
    load_signer(self, term, vote, mark_term, mark_index, signed_term, signed_index);
    replicas[self].is_unconfirmed := true;
    set_nonce(self, 0);
    record_restart(self, true);
    record_rollback(self);
  end;
end;

-- The process has started without a volatile record, so its signer state may be stale.
ruleset self: Replica; nonce: Nonce do
  rule "suspect_signer"
    is_explored_feature(ENABLE_ROLLBACKS)
    & is_explored_nonce(nonce, replicas[self].nonce)
    & nonce != 0
    & !replicas[self].is_signer_lost
    & replicas[self].last_index = 0
    & was_nonce_unused(self, nonce)
  ==> begin
    reset_volatile_state(self);
    replicas[self].is_unconfirmed := true;
    set_nonce(self, nonce);
    record_suspicion(self);
  end;
end;

-- The nonce has committed, in a certificate that does not rest on this replica. As after restore_signer, no forgotten
-- promise can still complete a majority against this log, and the saved mark covers those that already have.
ruleset self: Replica; term: Term; index: Index do
  rule "confirm_signer"
    replicas[self].is_unconfirmed
    & !replicas[self].is_loss_pending
    & term = replicas[self].commit_term
    & term = replicas[self].signer.term
    & index = replicas[self].commit_index
    & replicas[self].nonce_index > 0
    & replicas[self].nonce_index <= index
    & holds_entry(self, replicas[self].nonce_term, replicas[self].nonce_index)
    & is_at_least(replicas[self].saved_signer.mark_term, replicas[self].saved_signer.mark_index,
                  term, replicas[self].nonce_index)
    & was_certified(term, index)
  ==> begin
    replicas[self].is_unconfirmed := false;
    record_confirmation(self);
  end;
end;

-- An operator states that the replica's disks were not restored. The promises rest on that statement.
ruleset self: Replica do
  rule "vouch_for_signer"
    replicas[self].is_unconfirmed
    & !replicas[self].is_signer_lost
    & was_signer_current(self)
  ==> begin
    replicas[self].is_unconfirmed := false;
    record_confirmation(self);
  end;
end;

-- The signer state is missing or stale, found so at a process start or shown so by a peer. The replica
-- forgets its promises and stays silent until restore_signer.
ruleset self: Replica; nonce: Nonce; is_restart: boolean do
  rule "lose_signer"
    is_explored_feature(ENABLE_SIGNER_LOSS)
    & is_explored_restart()
    & is_explored_nonce(nonce, replicas[self].nonce)
    & nonce != replicas[self].nonce
    & was_nonce_unused(self, nonce)
  ==> begin
    reset_volatile_state(self);
    if is_restart then
      reset_log(self, 0, 0, 0);
      forget_discarded_signer(self);
      replicas[self].finished_nonce := 0;
      replicas[self].is_unconfirmed := false;
    elsif !replicas[self].is_loss_pending then
      replicas[self].has_discarded_signer := true;
      replicas[self].discarded_signer := replicas[self].signer;
      replicas[self].discarded_saved_signer := replicas[self].saved_signer;
    end;
    replicas[self].is_loss_pending := true;
    clear replicas[self].restored_signer;
    clear replicas[self].signer;
    replicas[self].signer.vote := NO_REPLICA;
    replicas[self].saved_signer := replicas[self].signer;
    replicas[self].signer.term := replicas[self].last_term;
    replicas[self].is_signer_lost := true;
    set_nonce(self, nonce);
    record_restart(self, is_restart);
  end;
end;

-- The replica reads its voters from the genesis configuration.
ruleset self: Replica; voters: ReplicaSet do
  rule "load_configuration"
    voters != 0
    & replicas[self].last_index = 0
    & was_genesis_shared(voters)
  ==> begin
    replicas[self].genesis_voters := voters;
    adopt_genesis_quorum(self);
    replicas[self].staged_quorum := replicas[self].quorum;
    record_configuration(self, voters);
  end;
end;

-- Governors have resumed the ledger from the checkpoint (term, index) with new replicas, of which this is
-- one. That decision may discard committed entries, so the promises hold only from it on.
ruleset self: Replica; term: Term; index: Index do
  rule "load_recovery"
    is_explored_feature(ENABLE_RECOVERY)
    & is_explored_argument(term = 1 & index = 1)
    & (term = 0) = (index = 0)
    & replicas[self].last_index = 0
    & was_recovery_shared(term, index)
  ==> begin
    replicas[self].resume_index := index;
    replicas[self].resume_indexes[term] := index;
    record_recovery(term, index);
  end;
end;

-- The recovery before the one that resumed in later_term resumed from (term, index). That is (0, 0) if there is none.
ruleset self: Replica; later_term: Term; term: Term; index: Index do
  rule "load_earlier_recovery"
    term < later_term
    & index < replicas[self].resume_indexes[later_term]
    & (term = 0) = (index = 0)
    & replicas[self].last_index = 0
    & was_earlier_recovery_shared(later_term, term, index)
  ==> begin
    replicas[self].resume_indexes[term] := index;
    record_earlier_recovery(later_term, term, index);
  end;
end;

-- The replica has executed a frame or loaded a snapshot whose checkpoint has another quorum than the staged one.
ruleset self: Replica; voters: ReplicaSet; next_voters: ReplicaSet do
  rule "stage_quorum"
    is_explored_feature(ENABLE_ALL_QUORUMS | voters = GENESIS_VOTERS | voters = TARGET_VOTERS)
    & is_explored_feature(ENABLE_ALL_QUORUMS | next_voters = GENESIS_VOTERS | next_voters = TARGET_VOTERS)
    & is_explored_quorum(self, voters, next_voters)
    & voters != 0
    & next_voters != 0
    & (voters != replicas[self].staged_quorum.voters | next_voters != replicas[self].staged_quorum.next_voters)
  ==> begin
    replicas[self].staged_quorum.voters := voters;
    replicas[self].staged_quorum.next_voters := next_voters;
    record_staged_quorum(self, voters, next_voters);
  end;
end;

-- The signer state in memory has become durable.
ruleset self: Replica do
  rule "save_signer"
    !replicas[self].is_signer_lost
  ==> begin
    mark_signer_saved(self);
  end;
end;

-- The leader's entry at `index` holds the nonce of a replica whose signer state is lost or unconfirmed.
ruleset self: Replica; requester: Replica; nonce: Nonce; term: Term; index: Index do
  rule "append_nonce"
    is_explored_feature(ENABLE_SIGNER_LOSS | ENABLE_ROLLBACKS)
    & is_explored_nonce_request(requester, nonce)
    & replicas[self].role = LEADER
    & term = replicas[self].signer.term
    & index > replicas[self].last_index
  ==> begin
    record_nonce(requester, nonce, term, index);
  end;
end;

-- A follower takes a peer's nonce in order to pass it to the leader. Nothing changes, but the event cites the
-- request, so that a replay orders append_nonce after the step that has drawn the nonce.
ruleset self: Replica do
  rule "forward_nonce"
    true
  ==> begin
  end;
end;

-- The replica finds its current nonce in its log.
ruleset self: Replica; nonce: Nonce; term: Term; index: Index do
  rule "find_nonce"
    (replicas[self].is_signer_lost | (replicas[self].is_unconfirmed & replicas[self].nonce != 0))
    & nonce = replicas[self].nonce
    & holds_entry(self, term, index)
    & was_nonce_appended(self, nonce, term, index)
  ==> begin
    replicas[self].nonce_term := term;
    replicas[self].nonce_index := index;
  end;
end;

-- The others have certified the nonce, so no forgotten vote or co-signature can still complete a
-- majority against this log. The replica resumes with its vote spent.
ruleset self: Replica; term: Term; index: Index; signers: ReplicaSet do
  rule "restore_signer"
    replicas[self].is_signer_lost
    & replicas[self].nonce_index > 0
    & replicas[self].nonce_index <= index
    & holds_entry(self, replicas[self].nonce_term, replicas[self].nonce_index)
    & holds_checkpoint(self, term, index)
    & index <= replicas[self].durable_index
    & contains_quorum(signers, replicas[self].checkpoints[index].quorum)
    & !contains_replica(signers, self)
    & was_cosigned(term, index, signers)
  ==> begin
    replicas[self].is_signer_lost := false;
    replicas[self].signer.vote := self;
    set_mark(self, term, index);
    replicas[self].restored_signer := replicas[self].signer;
  end;
end;

----------------------------------------------------------------------------------------------------
-- Elections
----------------------------------------------------------------------------------------------------

-- The replica learns of a later term.
ruleset self: Replica; term: Term do
  rule "observe_term"
    is_explored_order(self)
    & is_explored_recovery(self)
    & is_explored_argument(is_term_announced(term))
    & term > replicas[self].signer.term
  ==> begin
    replicas[self].role := FOLLOWER;
    replicas[self].signer.term := term;
    replicas[self].signer.vote := NO_REPLICA;
  end;
end;

-- A leader or candidate becomes a follower within its term, and keeps its vote.
ruleset self: Replica do
  rule "step_down"
    replicas[self].role != FOLLOWER
  ==> begin
    replicas[self].role := FOLLOWER;
  end;
end;

-- The replica stands in the next term. An old voter may still have to finish the change that demotes it.
ruleset self: Replica; term: Term do
  rule "start_election"
    is_explored_order(self)
    & is_explored_recovery(self)
    & is_explored_election(term)
    & term = replicas[self].signer.term + 1
    & replicas[self].role != LEADER
    & !is_recovering(self)
    & (is_voter(self, replicas[self].quorum)
       | is_voter(self, replicas[self].checkpoints[replicas[self].commit_index].quorum))
  ==> begin
    replicas[self].role := CANDIDATE;
    replicas[self].signer.term := term;
    replicas[self].signer.vote := self;
  end;
end;

-- The replica gives its one vote of the term to a candidate whose last checkpoint is at least its own.
ruleset self: Replica; term: Term; candidate: Replica; checkpoint_term: Term; checkpoint_index: Index do
  rule "grant_vote"
    is_explored_vote(term)
    & term = replicas[self].signer.term
    & replicas[self].signer.vote = NO_REPLICA
    & replicas[self].signer.signed_term < term
    & candidate != self
    & !is_recovering(self)
    & is_at_least(checkpoint_term, checkpoint_index, replicas[self].checkpoint_term,
                  replicas[self].checkpoint_index)
    & was_vote_requested(term, candidate, checkpoint_term, checkpoint_index)
  ==> begin
    replicas[self].signer.vote := candidate;
    record_grant(self, term, candidate);
  end;
end;

-- The signed vote leaves, once it is durable. A candidate's vote for itself is its request.
ruleset self: Replica; term: Term; candidate: Replica; checkpoint_term: Term; checkpoint_index: Index do
  rule "send_vote"
    is_explored_vote(term)
    & term = replicas[self].signer.term
    & term = replicas[self].saved_signer.term
    & replicas[self].signer.signed_term < term
    & candidate = replicas[self].saved_signer.vote
    & !is_recovering(self)
    & is_at_least(checkpoint_term, checkpoint_index, replicas[self].checkpoint_term,
                  replicas[self].checkpoint_index)
    & (candidate != self
       | (replicas[self].role = CANDIDATE & checkpoint_term = replicas[self].checkpoint_term
          & checkpoint_index = replicas[self].checkpoint_index))
    & was_ballot_requested(self, term, candidate, checkpoint_term, checkpoint_index)
    & was_recovery_reached(checkpoint_index)
  ==> begin
    record_vote(self, term, candidate, checkpoint_term, checkpoint_index);
  end;
end;

-- A majority voted for the candidate's last checkpoint. It drops its unsigned tail and leads.
ruleset self: Replica; term: Term; checkpoint_term: Term; checkpoint_index: Index; voters: ReplicaSet do
  rule "become_leader"
    replicas[self].role = CANDIDATE
    & term = replicas[self].signer.term
    & term = replicas[self].saved_signer.term
    & replicas[self].saved_signer.vote = self
    & checkpoint_term = replicas[self].checkpoint_term
    & checkpoint_index = replicas[self].checkpoint_index
    & contains_replica(voters, self)
    & contains_quorum(voters, replicas[self].quorum)
    & was_voted(term, self, checkpoint_term, checkpoint_index, voters)
    & was_election_tolerant(term, self, checkpoint_term, checkpoint_index, voters)
  ==> begin
    replicas[self].role := LEADER;
    cut_log(self, checkpoint_term, checkpoint_index);
    record_leader(self, term, checkpoint_term, checkpoint_index);
  end;
end;

----------------------------------------------------------------------------------------------------
-- The log
----------------------------------------------------------------------------------------------------

-- The leader appends a frame. A term's first frame ends with a checkpoint. `root` is 0 without one.
ruleset self: Replica; term: Term; first_index: Index; last_index: Index; is_checkpoint: boolean;
        root: Root do
  rule "append_frame"
    is_explored_frame(first_index, last_index, is_checkpoint)
    & replicas[self].role = LEADER
    & term = replicas[self].signer.term
    & first_index = replicas[self].last_index + 1
    & last_index >= first_index
    & (is_checkpoint | (root = 0 & replicas[self].last_term = term))
    & (!is_checkpoint | is_same_quorum(replicas[self].staged_quorum, replicas[self].quorum)
       | can_change_quorum(self, replicas[self].staged_quorum.voters, replicas[self].staged_quorum.next_voters))
  ==> begin
    extend_log(self, term, last_index, is_checkpoint, root);
    record_frame(term, last_index, is_checkpoint, root);
    record_proposed_quorum(self, term, last_index, is_checkpoint);
  end;
end;

-- A follower appends a frame that continues its log, from any peer or from its own disk. `root` is the
-- root of its own tree.
ruleset self: Replica; term: Term; previous_term: Term; first_index: Index; last_index: Index;
        is_checkpoint: boolean; root: Root do
  rule "accept_frame"
    is_explored_recovery(self)
    & is_explored_frame(first_index, last_index, is_checkpoint)
    & replicas[self].role = FOLLOWER
    & term <= replicas[self].signer.term
    & previous_term = replicas[self].last_term
    & first_index = replicas[self].last_index + 1
    & last_index >= first_index
    & (is_checkpoint | root = 0)
    & (term = previous_term
       | (term > previous_term & is_checkpoint & replicas[self].last_index = replicas[self].checkpoint_index))
    & was_appended(term, previous_term, first_index, last_index, is_checkpoint, root)
    & was_quorum_proposed(self, term, last_index, is_checkpoint)
  ==> begin
    extend_log(self, term, last_index, is_checkpoint, root);
    record_resume_quorum(self, term, last_index);
  end;
end;

-- A follower has verified a member's signature in its last frame a second time, without the cache of verified ones.
ruleset self: Replica; last_index: Index; is_valid: boolean do
  rule "recheck_signature"
    is_explored_feature(ENABLE_STATE_DIGESTS)
    & last_index = replicas[self].last_index
    & is_valid
  ==> begin
  end;
end;

-- The log is on disk through (term, index). The log store itself reports stored_index, the last entry that its
-- latest sync covered.
ruleset self: Replica; term: Term; index: Index; stored_index: Index do
  rule "sync_log"
    is_explored_argument(stored_index = index)
    & index <= stored_index
    & index > replicas[self].durable_index
    & holds_entry(self, term, index)
  ==> begin
    replicas[self].durable_term := term;
    replicas[self].durable_index := index;
  end;
end;

-- The current leader's election proves that the entry after the checkpoint (term, index) never commits.
-- That releases the replica from holding it.
ruleset self: Replica; term: Term; index: Index; next_term: Term; next_index: Index; leader_term: Term do
  rule "lower_mark"
    next_index = index + 1
    & leader_term = replicas[self].signer.term
    & leader_term > replicas[self].signer.mark_term
    & replicas[self].role = FOLLOWER
    & !is_recovering(self)
    & !reaches_mark(self, term, index)
    & index >= replicas[self].commit_index
    & holds_checkpoint(self, term, index)
    & holds_entry(self, next_term, next_index)
    & was_superseded(next_term, next_index, leader_term)
  ==> begin
    set_mark(self, term, index);
  end;
end;

-- The replica lacks a peer's checkpoint, and has left that term for good. So it has no part in a certificate of
-- the checkpoint or of a successor in its term.
ruleset self: Replica; term: Term; index: Index; root: Root do
  rule "deny_checkpoint"
    is_explored_feature(ENABLE_DENIALS)
    & is_explored_argument(was_proposed(term, index, root))
    & term < replicas[self].saved_signer.term
    & index >= replicas[self].commit_index
    & !is_recovering(self)
    & !replicas[self].is_unconfirmed
    & !(holds_checkpoint(self, term, index) & root = replicas[self].checkpoints[index].root)
  ==> begin
    record_denial(self, term, index, root);
  end;
end;

-- So many replicas have denied the checkpoint after (term, index) that the others are no quorum. That releases
-- the replica from holding it and its successors. Only a leader that signs several logs makes this necessary.
ruleset self: Replica; term: Term; index: Index; next_term: Term; next_index: Index; witnesses: ReplicaSet do
  rule "abandon_checkpoints"
    is_explored_feature(ENABLE_DENIALS)
    & replicas[self].role = FOLLOWER
    & !is_recovering(self)
    & !reaches_mark(self, term, index)
    & index >= replicas[self].commit_index
    & holds_checkpoint(self, term, index)
    & next_term = replicas[self].checkpoint_term
    & next_term < replicas[self].signer.term
    & next_index > index
    & holds_checkpoint(self, next_term, next_index)
    & index = replicas[self].checkpoints[next_index].previous_index
    & has_one_quorum_from(self, next_index)
    & !contains_quorum(ALL_REPLICAS - witnesses, replicas[self].quorum)
    & was_denied(next_term, next_index, witnesses)
  ==> begin
    set_mark(self, term, index);
  end;
end;

-- A follower drops the entries after the checkpoint (term, index), never a committed one. It goes below
-- its mark only if it is recovering anyway, or has a certificate to recover to. That certificate has a later
-- term, or the replica has left the mark's term for good.
ruleset self: Replica; term: Term; index: Index; certified_term: Term; certified_index: Index do
  rule "truncate_log"
    replicas[self].role = FOLLOWER
    & index < replicas[self].last_index
    & index >= replicas[self].commit_index
    & holds_checkpoint(self, term, index)
    & ((reaches_mark(self, term, index)
        & is_at_least(term, index, replicas[self].saved_signer.mark_term, replicas[self].saved_signer.mark_index))
       | is_recovering(self)
       | (reaches_mark(self, certified_term, certified_index) & certified_index > replicas[self].commit_index
          & !holds_entry(self, certified_term, certified_index)
          & (certified_term > replicas[self].signer.mark_term
             | replicas[self].saved_signer.term > replicas[self].signer.mark_term)))
    & was_certified(certified_term, certified_index)
  ==> begin
    cut_log(self, term, index);
  end;
end;

-- A follower replaces its log by a snapshot of a committed checkpoint that it lacks, from a peer or
-- from its own disk.
ruleset self: Replica; term: Term; index: Index; root: Root do
  rule "install_snapshot"
    is_explored_feature(ENABLE_SNAPSHOTS)
    & replicas[self].role = FOLLOWER
    & term <= replicas[self].signer.term
    & index > replicas[self].commit_index
    & !holds_entry(self, term, index)
    & was_proposed(term, index, root)
    & was_quorum_proposed(self, term, index, true)
    & was_committed(term, index)
  ==> begin
    reset_log(self, term, index, root);
    record_resume_quorum(self, term, index);
    record_snapshot(self, index);
  end;
end;

----------------------------------------------------------------------------------------------------
-- Co-signatures and commit
----------------------------------------------------------------------------------------------------

-- The replica promises to hold a durable checkpoint of its current term.
ruleset self: Replica; term: Term; index: Index do
  rule "raise_mark"
    term = replicas[self].signer.term
    & index > replicas[self].resume_index
    & !is_recovering(self)
    & holds_checkpoint(self, term, index)
    & index <= replicas[self].durable_index
    & !is_at_least(replicas[self].signer.mark_term, replicas[self].signer.mark_index, term, index)
  ==> begin
    set_mark(self, term, index);
  end;
end;

-- The co-signature leaves, after the log and then the mark are durable.
ruleset self: Replica; term: Term; index: Index; root: Root do
  rule "cosign_checkpoint"
    term = replicas[self].signer.term
    & term > 0
    & !is_recovering(self)
    & index > replicas[self].commit_index
    & holds_checkpoint(self, term, index)
    & root = replicas[self].checkpoints[index].root
    & index <= replicas[self].durable_index
    & is_at_least(replicas[self].saved_signer.mark_term, replicas[self].saved_signer.mark_index, term, index)
    & was_recovery_reached(index - 1)
  ==> begin
    record_cosignature(self, term, index, root);
  end;
end;

-- The replica has a certificate for a checkpoint of its own log.
ruleset self: Replica; term: Term; index: Index; root: Root; signers: ReplicaSet do
  rule "advance_commit"
    index > replicas[self].commit_index
    & holds_checkpoint(self, term, index)
    & root = replicas[self].checkpoints[index].root
    & contains_quorum(signers, replicas[self].checkpoints[index].quorum)
    & was_proposed(term, index, root)
    & was_cosigned(term, index, signers)
  ==> begin
    replicas[self].commit_term := term;
    replicas[self].commit_index := index;
    if replicas[self].barrier_phase = FINISHED then
      replicas[self].barrier_phase := IDLE;
    end;
  end;
end;

-- The ledger has committed through `index`. The digests cover the same sample of its state: executed_digest as
-- execution left it, and `digest` as reads now see it.
ruleset self: Replica; index: Index; executed_digest: Root; digest: Root do
  rule "report_state"
    is_explored_feature(ENABLE_STATE_DIGESTS)
    & index = replicas[self].commit_index
    & digest = executed_digest
    & was_state_shared(index, digest)
  ==> begin
    record_state(self, index, digest);
  end;
end;

-- The replica signs the digest of the snapshot that it has built at the committed entry (term, index).
ruleset self: Replica; term: Term; index: Index; digest: Root do
  rule "attest_snapshot"
    is_explored_feature(ENABLE_STATE_DIGESTS)
    & index <= replicas[self].commit_index
    & holds_entry(self, term, index)
    & was_snapshot_shared(index, digest)
  ==> begin
    record_attestation(self, term, index, digest);
  end;
end;

-- The replica signs the digest of a catalog of the archived entries through last_index.
ruleset self: Replica; last_index: Index; digest: Root do
  rule "attest_catalog"
    is_explored_feature(ENABLE_STATE_DIGESTS)
    & last_index <= replicas[self].commit_index
  ==> begin
  end;
end;

----------------------------------------------------------------------------------------------------
-- Reads and answers to clients
----------------------------------------------------------------------------------------------------

-- The replica asks its peers, with a fresh nonce, for the highest checkpoint that each has co-signed.
ruleset self: Replica; nonce: Nonce do
  rule "start_barrier"
    is_explored_feature(ENABLE_READS)
    & is_explored_reader(self)
    & is_explored_nonce(nonce, replicas[self].barrier_nonce)
    & nonce != replicas[self].barrier_nonce
    & replicas[self].commit_index >= replicas[self].resume_index
    & !is_recovering(self)
  ==> begin
    replicas[self].barrier_phase := WAITING;
    replicas[self].barrier_nonce := nonce;
    replicas[self].barrier_responders := 0;
    record_barrier(self, nonce);
  end;
end;

-- The current barrier stays in flight and collects answers, while the replica starts or resumes another.
ruleset self: Replica; nonce: Nonce do
  rule "suspend_barrier"
    is_explored_feature(ENABLE_CONCURRENT_READS)
    & replicas[self].barrier_phase = WAITING
    & nonce = replicas[self].barrier_nonce
    & nonce != 0
  ==> begin
    replicas[self].barrier_phase := IDLE;
    replicas[self].barrier_responders := 0;
    replicas[self].is_barrier_suspended[nonce] := true;
    record_barrier_suspension(self, nonce);
  end;
end;

-- A suspended barrier replaces the current one.
ruleset self: Replica; nonce: Nonce do
  rule "resume_barrier"
    replicas[self].is_barrier_suspended[nonce]
  ==> begin
    replicas[self].barrier_phase := WAITING;
    replicas[self].barrier_nonce := nonce;
    replicas[self].barrier_responders := 0;
    clear replicas[self].is_barrier_suspended[nonce];
    record_barrier_resumption(self, nonce);
  end;
end;

-- A replica, the requester included, answers a barrier.
ruleset self: Replica; requester: Replica; nonce: Nonce; term: Term; index: Index do
  rule "answer_barrier"
    is_explored_barrier_request(requester, nonce)
    & !is_recovering(self)
    & !replicas[self].is_unconfirmed
    & term = replicas[self].signer.signed_term
    & index = replicas[self].signer.signed_index
  ==> begin
    record_barrier_answer(self, requester, nonce, term, index);
  end;
end;

-- The requester's commit has reached a responder's answer.
ruleset self: Replica; responder: Replica; nonce: Nonce; term: Term; index: Index do
  rule "confirm_barrier"
    replicas[self].barrier_phase = WAITING
    & nonce = replicas[self].barrier_nonce
    & !contains_replica(replicas[self].barrier_responders, responder)
    & is_at_least(replicas[self].commit_term, replicas[self].commit_index, term, index)
    & was_barrier_answered(self, responder, nonce, term, index)
  ==> begin
    replicas[self].barrier_responders := add_replica(replicas[self].barrier_responders, responder);
  end;
end;

-- A majority has confirmed the barrier, so the committed state is fresh enough for its reads.
ruleset self: Replica; commit_index: Index do
  rule "finish_barrier"
    replicas[self].barrier_phase = WAITING
    & commit_index = replicas[self].commit_index
    & contains_quorum(replicas[self].barrier_responders, replicas[self].quorum)
    & was_recovery_reached(commit_index)
  ==> begin
    replicas[self].barrier_phase := FINISHED;
    replicas[self].barrier_responders := 0;
    if replicas[self].barrier_nonce > replicas[self].finished_nonce then
      replicas[self].finished_nonce := replicas[self].barrier_nonce;
    end;
    record_read(self, commit_index);
    record_finished_barrier(self, commit_index);
  end;
end;

-- The answer to a read leaves, and states that it reflects the entries through state_index. The client asked for
-- min_index at least. When the read arrived, arrival_nonce was the highest nonce of a started barrier. Unless the
-- answer is final, a later barrier has finished, at the commit index barrier_index.
ruleset self: Replica; needs_barrier: boolean; arrival_nonce: Nonce; barrier_index: Index; state_index: Index;
        min_index: Index; matches_ledger: boolean do
  rule "answer_query"
    is_explored_feature(ENABLE_READS)
    & is_explored_argument(needs_barrier)
    & is_explored_argument(min_index = 0)
    & !is_recovering(self)
    & (!needs_barrier | arrival_nonce < replicas[self].finished_nonce)
    & (!needs_barrier | state_index >= barrier_index)
    & state_index <= replicas[self].commit_index
    & state_index >= min_index
    & matches_ledger
    & was_barrier_finished(self, needs_barrier, arrival_nonce, barrier_index)
  ==> begin
    record_answer(self, needs_barrier, arrival_nonce, barrier_index, state_index);
  end;
end;

-- Answers leave that report entries of `term` from first_index to last_index as pending. A relay can forge an
-- unsigned tail, so a follower reports only what a checkpoint covers.
ruleset self: Replica; term: Term; first_index: Index; last_index: Index; matches_request: boolean do
  rule "answer_pending"
    is_explored_feature(ENABLE_READS)
    & is_explored_argument(first_index = replicas[self].last_index)
    & !is_recovering(self)
    & first_index > 0
    & covers_entry(self, term, first_index)
    & last_index >= first_index
    & covers_entry(self, term, last_index)
    & (replicas[self].role = LEADER | last_index <= replicas[self].checkpoint_index)
    & matches_request
  ==> begin
  end;
end;

-- The replica reports the status of a transaction ID. Only a final status needs no barrier. A transfer that a
-- disaster recovery discarded can have had the ID of the resume checkpoint, so that ID is INVALID.
ruleset self: Replica; term: Term; index: Index; status: Status do
  rule "answer_status"
    is_explored_feature(ENABLE_READS)
    & !is_recovering(self)
    & (index < replicas[self].base_index
       ? (status = COMMITTED | status = INVALID)
       : (status = get_entry_status(self, term, index)
          | (status = INVALID & index > 0 & index = replicas[self].resume_indexes[term])))
    & (status = COMMITTED | status = INVALID | replicas[self].barrier_phase = FINISHED)
    & was_status_in_snapshot(self, term, index, status)
  ==> begin
    record_status(term, index, status);
  end;
end;

-- A search of the committed history has not found a transfer that was created before `horizon`, the committed
-- final horizon, which no reset of ledger time lowers. Such a transfer can no longer execute.
ruleset self: Replica; reference: Reference; created_at: Time; horizon: Time do
  rule "confirm_absence"
    reference != 0
    & created_at < horizon
  ==> begin
    replicas[self].absent_reference := reference;
  end;
end;

-- The replica answers `expired`, which is final, for the transfer that it has just failed to find.
ruleset self: Replica; reference: Reference do
  rule "answer_expired"
    reference != 0
    & reference = replicas[self].absent_reference
  ==> begin
    replicas[self].absent_reference := 0;
  end;
end;

-- Receipts for entries through last_index leave. Their certificate is that of `signers` for the checkpoint
-- (term, index, root), and proves_root says that their leaves, proofs and signatures verify against it.
ruleset self: Replica; term: Term; index: Index; root: Root; signers: ReplicaSet; last_index: Index;
        proves_root: boolean; matches_request: boolean do
  rule "send_receipts"
    is_explored_feature(ENABLE_READS)
    & is_explored_argument(last_index = index)
    & !is_recovering(self)
    & index <= replicas[self].commit_index
    & covers_entry(self, term, index)
    & (replicas[self].checkpoints[index].term = 0 | root = replicas[self].checkpoints[index].root)
    & (replicas[self].checkpoints[index].term = 0 | index <= replicas[self].resume_index
       | contains_quorum(signers, replicas[self].checkpoints[index].quorum))
    & last_index <= index
    & proves_root
    & matches_request
    & was_proposed(term, index, root)
    & was_cosigned(term, index, signers)
    & was_quorum_met(term, index, signers)
  ==> begin
    record_receipt(term, index, root);
  end;
end;

-- The replica refuses a peer's message. Nothing changes.
ruleset self: Replica do
  rule "reject_message"
    true
  ==> begin
  end;
end;

----------------------------------------------------------------------------------------------------
-- Steps that only the traces of release 1.0 hold, in place of answer_query and send_receipts
----------------------------------------------------------------------------------------------------

-- The replica answers a read from its committed state.
ruleset self: Replica; commit_index: Index do
  rule "answer_read"
    replicas[self].barrier_phase = FINISHED
    & commit_index = replicas[self].commit_index
    & !is_recovering(self)
  ==> begin
    record_read(self, commit_index);
  end;
end;

-- The replica issues receipts for entries through last_index, which its committed checkpoint covers.
ruleset self: Replica; last_index: Index; term: Term; index: Index; root: Root do
  rule "issue_receipts"
    !is_recovering(self)
    & index > 0
    & last_index <= index
    & term = replicas[self].commit_term
    & index = replicas[self].commit_index
    & root = replicas[self].checkpoints[index].root
  ==> begin
    record_receipt(term, index, root);
  end;
end;

----------------------------------------------------------------------------------------------------
-- Invariants
----------------------------------------------------------------------------------------------------

invariant "P1: every leader holds the certified entries of earlier terms"
  forall term: Term do
    history.terms[term].has_leader & term > history.certified_term ->
      was_entry_in_log(history.certified_term, history.certified_index, history.terms[term].base_term,
                       history.terms[term].base_index)
  end;

invariant "P1, P8: a signer of the latest certificate holds it on disk, or is recovering"
  forall replica: Replica do
    contains_replica(history.proposals[history.certified_term][history.certified_index].signers, replica) ->
      is_recovering(replica) | is_signer_stale(replica)
      | was_entry_in_log(history.certified_term, history.certified_index, replicas[replica].durable_term,
                         replicas[replica].durable_index)
  end;

invariant "P2: every committed log is a prefix of the certified history"
  forall replica: Replica do
    was_committed(replicas[replica].commit_term, replicas[replica].commit_index)
    & holds_entry(replica, replicas[replica].commit_term, replicas[replica].commit_index)
  end;
