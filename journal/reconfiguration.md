# Reconfiguration and the configuration history

## Problem

Replicas must be replaceable for years, while a receipt stays verifiable from `genesis.toml` alone by small
verifiers in C++, Python, JavaScript and Go. Joint consensus gives some checkpoints a second majority. A verifier that
does not know this accepts too little.

The schedule that matters: the leader of term 1 appends the final entry, which reaches only one new voter. The leader
of term 2 lacks it, so it is still joint, and its checkpoint X gets the old voters' signatures only. In term 3, the
holder of the final entry wins with the new voters, and X is rolled back. Those old signatures look like a certificate.

## Options

| Option | Cost |
|---|---|
| The joint configuration gets its own number | Every verifier learns joint quorums. Until it commits, the number is ambiguous between branches, so a lagging replica cannot verify an election |
| One voter per change, no joint phase | A replacement passes through an even number of voters, and cannot move a site at once |
| One number per change, and no transfer between its two entries | Transfers wait for one commit |

Only the third was built; the others were rejected on paper. With no transfer in the joint phase, an old-only majority
can cover just entries that every later leader holds: any leader that does not need the old voters holds a final entry,
which embeds the joint certificate of the same governance entry. So `verify_commit_certificate` did not change at all.

Three smaller decisions followed from wanting that function unchanged:

- A replica joins and leaves as a learner, so each signer's key is in the configuration that the checkpoint names.
  A replacement therefore takes three changes. One proposal file holds all three, so governors sign once.
- A proposal is the complete next configuration, not a list of actions. Verifiers need no interpreter, and `sign`
  shows a diff. A link is about 9 KB with 40 members.
- A link of the history is an ordinary receipt, so verifiers reuse their receipt code.

## In the spec

Giving `append_frame` and `accept_frame` two more set parameters would have multiplied their instances by 64 with three
replicas, in every model-checking configuration. Instead the step `stage_quorum` precedes a checkpoint whose quorum
differs, and is disabled unless a configuration names `TARGET_VOTERS`.

## What the scenarios pin down

- A demoted replica must stay eligible until its demotion commits. If only old voters hold the final entry, they refuse
  the new voters' shorter logs, and nobody else can win (`demoted_replica_finishes_change`).
- A voter must not require the candidate to be a voter in its own log, which may lack the promotion.
- A learner's barrier answer from before its promotion says nothing, so a change of quorum voids the barrier.
  The first mutant for this was not caught: with all answers already counted, the mutated replica just timed out
  and took no illegal step. The scenario now delivers a late answer.

In 400 random seeds, 1,001 changes began, 83 were finished by a later leader, and 294 barriers were repeated.

Wrong guess: the first random runs reported stale reads, and the new barrier logic was the suspect. The same seeds
failed without any change of voters; the validator replayed a lost trace tail too early.

A real defect showed up on reading, not in a test: a follower that had not yet received an admission refused the new
member with a permanent error. Clients now send the configuration number that they know, and a replica that is behind
it answers `UNAVAILABLE`.

## A learner with the latest log

A candidate that holds a learner's uncommitted promotion needs that learner's vote, and the learner may hold a later term.

| Option | Result |
|---|---|
| A voter fetches the learner's log and stands (first fix) | Fails if every live voter's log diverges from it |
| The learner proves the divergence like a leader | Needs a second way to lower a mark, and a change of the spec |
| The learner drops its entries above its commit and mark (chosen) | It has promised nothing about them, so the existing `truncate_log` rule allows it |

Pre-votes now go only to the candidate's voters, so a learner drops entries only when its vote is needed.

## The stall of 2.5 s

One of three early runs that replaced all seven replicas under load had a stall of 2,534 ms. Its logs were not kept. Three
further runs, with 21 replacements at host loads of 39 to 67, had maxima of 134 ms (10,000/s), and 761 and 568 ms (25,000/s),
and no replica distrusted a leader or stepped down. So the cause is not proven. The likeliest is the disk, which all replicas
and other jobs shared: beside one buffered writer, a sync in place took up to 1,128 ms, and replacing a file up to 1,862 ms.
Each of the three changes of a replacement made every replica replace a file in front of its next mark. That now runs on another
lane; the last two runs include this.

## Disaster recovery

The first design resumed from the last checkpoint on any disk. That drops an unsigned tail, whose transfers can have
receipts: the lost majority may have certified a checkpoint that the surviving disk never got. The second treated the
last entry as a checkpoint, which needed special cases wherever a checkpoint has a frame with a proposal. The tool now
appends a real checkpoint entry without a signature, and governors sign its root. In the spec this is one step,
`load_recovery`, which exempts the earlier terms from the guards on history, because their traces are gone.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Changing the configuration

From format version 3 on, a member that governors have already suspended can freeze its key too. That creates no configuration: the ledger records the key, and `submit` refuses a resumption with it.

### How a change commits

Transfers wait between the two entries, for one commit. That keeps the rule for receipts simple: a majority of the
configuration that the checkpoint names. The leader begins a change only if the new voters can finish it at once.
A read barrier during which the voters change starts again.

A replica that replays old entries meets quorums whose IDs now belong to other replicas. It counts such an ID toward no election, read
barrier or co-signature until the removal of the earlier holder has committed in its own log.
