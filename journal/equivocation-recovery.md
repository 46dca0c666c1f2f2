# Recovering from a leader that sends several logs

## Problem

A vote needs a consistency proof from the voter's checkpoint, if both have one term. So a leader that split the six correct replicas 2/2/2,
3/2/1 or 1/1/1/1/1/1 halted the ledger for good. The hard case is 3/2/1: the three and the leader are a majority, so their log may have receipts
whose certificates nobody else has seen, and it need not be the longest. That log must survive, and the other two must go.

## Options

| Option | Verdict |
|---|---|
| Vote across conflicting logs, for the highest checkpoint | Loses the receipts of the three whenever another log is longer |
| Signed statements of each replica's checkpoint, with Merkle proofs of conflict, inside vote requests | Not built. A replica with no log of that term conflicts with nobody, yet must count. A proof needs tree nodes that the peer may have pruned. And a replica that can vote still cannot follow the winner |
| Denials from five of six peers, without knowing who is bad | Safe against one liar, but 2/2/2 has only four |
| **Unsigned denials from four peers other than a leader that two peers accuse** | Chosen |

The design assumes one bad replica. Two reports of a conflict between one leader's proposals include a true one, so that leader is the bad replica,
and every other peer's word over TLS is then as good as a signature. No proof travels at all. The reports must name the same leader for the term:
a bad voter can give one term two correct leaders, and would otherwise get one of them blamed and its own denial counted.

In the spec the step is sound under crash faults alone, so the model checker covers it: a checkpoint whose deniers leave no quorum is never certified.
A denial needs a saved later term, or a restart lets the witness co-sign after all. The mutant `denial_before_the_term_is_saved` shows that.

A log can have thousands of uncommitted checkpoints. A request names those at distances 1, 2, 4 and so on from the end, so each round halves the rest.

## What the attacks and the spec showed

- Replicas with short logs never left the bad term. Every vote request failed its proof before its term was read, and their own pre-votes yielded
  before the refusals counted. A request for denials now ends that term.
- Winning is not enough. If the three have committed, a peer cannot compare checkpoints below its commit, and only a certificate of a later term released
  the others, which three replicas cannot make. A certificate of the mark's own term now suffices once the replica has saved a later term. The old rule
  was there to keep it from co-signing both logs, and the saved term does the same.
- The spec kept the records of truncated checkpoints. They were harmless while one term had one log, but would have halted a replica that denies
  a checkpoint which it once held. A truncation now clears them, along a chain of predecessors.
- With `deny_certified_branch`, seed 54, the simulator's rule that a co-signer always holds its receipts failed. A replica that cannot tell where its log differs
  drops everything above its commit, and recovers to a certificate that a majority holds. That path is older than this change. The checker now accepts
  it from a recovering replica that has refused a message, while a majority of correct replicas has committed the index.

The attacks `split_into_pairs`, `split_unevenly`, `split_completely` and `deny_certified_branch` end each peer's log at a random frame, and pass with 300 seeds each.

## Limits

All six correct replicas must be up for 2/2/2: with one down, a pair cannot rule out that it was their third. Most of the outage is the 7.5 s that followers
wait for a commit.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### A leader that sends several logs

Replicas with conflicting logs of one term neither vote for nor follow each other. If a majority shares one log, it elects a
leader, and the others drop theirs. Otherwise, as with a split of 2/2/2 or 3/2/1:

1. Followers give up on the leader after 25 election timeouts without a commit, and the term ends.
2. A replica whose checkpoints stay uncommitted for 2 more sends a sample of them to its peers. A peer denies those that it lacks,
   once it has saved a later term and so can never co-sign them.
3. When two peers report conflicting proposals of one leader, one of the two is correct, so that leader is the bad replica. The
   replica logs its name and counts `leader_equivocated`. Operators should then stop and replace it.
4. The replica drops a checkpoint that a quorum cannot have co-signed: of seven, four replicas other than that leader must deny it
   (`branch_abandoned`). A log that three correct replicas hold may have receipts, so it stays, and one of them is elected.
