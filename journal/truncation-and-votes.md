# Proving that a truncation or a vote is safe

## Problem

A replica with a valid key must not be able to erase a committed entry by itself. It has two ways to try: lead and tell
followers to truncate, or win an election by claiming a checkpoint that it does not have.

## Truncating below the mark

| Option | Result |
|---|---|
| Stage the replacement frames and hash them to the voted root (the starting design) | Needs a second ledger state, or execution without commit, for a tail of up to 100,000 entries. Not built |
| Never lower the mark; be `recovering` until the new log passes it | Safe, but if the leader dies first, nobody may hold a checkpoint beyond the mark, and a majority cannot resume |
| One inclusion proof (chosen, with the next) | The leader shows that the tree it was elected with has another leaf at the first divergent index. That tree holds every certified entry, so the follower's entries from there on can never commit |
| A certificate beyond the mark (chosen, with the previous) | A majority holds that checkpoint, so the follower can always recover to it, and it keeps its mark |

The two chosen cases complement each other. If the leader's commit is beyond the follower's mark, it has the certificate.
Otherwise the divergence lies in the leader's uncommitted entries, whose tree nodes are in memory. No proof needs old history.

## Vote requests

The starting design asks for a consistency proof only when the candidate's and the voter's checkpoints have the same term.
Working through the inclusion proof above gave a counterexample for different terms:

1. The bad replica is elected in term 5 with the checkpoint V, which extends the certified checkpoint C of term 4.
2. It signs a proposal for a made-up tree W in term 5, which lacks C, and sends no frames.
3. It stands in term 6 with W. The voters' checkpoints have term 4, so they vote.
4. It proves that W has another leaf at C, and the followers lower their marks and drop C.

Staging would have stopped step 4, because no valid frames hash to W. With the cheaper proof, step 3 must fail instead: a request
now always proves consistency from an anchor, here V (`replica/vote_evidence.h`).

A first version anchored at the start of the candidate's term in every case, which may be months old and needs archived tree
nodes. Choosing the anchor per voter (the latest certificate, the voter's checkpoint, or the term's base) keeps it at or after
the commit index. The price is a second request when the candidate guessed the voter's checkpoint wrongly; pre-vote replies
carry it, so that is rare.

## Terms without proof

A heartbeat or a frame proves its term with votes. A vote request or a refusal does not. Signed pre-votes would prove it, but
would have to be stored, or a restarted replica could not show why its term is higher. Instead an unproven claim moves the term
by at most 1,024, once per half election timeout and peer, and never on a follower whose leader is live. A leader that hears of a higher
term stands again at once, at most once per 20 election timeouts.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Elections

When no heartbeat arrives for three quarters of `election_timeout`, or the connection to the leader closes, the [best-placed](../docs/architecture.md#leader-placement) follower asks for
pre-votes and then stands. Each further one waits half a heartbeat interval longer, and later attempts wait a random time.
Voters compare last checkpoints. A vote signs the term, the candidate and the candidate's checkpoint,
and the request proves that this checkpoint is genuine and extends what the voter may have helped to commit.
The winner drops its unsigned tail and appends a term-start entry with its votes, then a checkpoint.

A leader steps down if no majority responds. It hands over on request, on SIGTERM, and when its disk stalls or fills: it stops
appending, waits for everything to commit, and tells the successor to stand. The successor queues batches, and the followers
subscribe to it, before its votes arrive. It also resigns if its thread pool stalls for 2.4 s, or if it cannot read the frames that a follower needs.
Followers also replace a leader that [does not serve clients](../docs/trust-model.md#a-leader-that-does-not-serve-clients).

A follower truncates below its mark only with one of three proofs:

- an inclusion proof that the tree which the leader was elected with has another entry there, after which it lowers the mark;
- a certificate beyond the mark, once the mark's term has ended, after which it is recovering until its log passes the mark; or
- its peers' denials of a [log that a bad leader sent to too few replicas](../docs/trust-model.md#a-leader-that-sends-several-logs), after which it lowers the mark.

### Unconfirmed replicas

A reverted virtual machine looks like one that has rebooted, but may have forgotten votes and co-signatures. So until a rebooted replica is confirmed:

- A pre-vote, election or certificate that counts it must remain a quorum without it: five of seven, or three of three. During a change of the voters, that applies to each set.
- It answers no read, read barrier or branch request, and is not healthy.
- As a candidate, it counts only votes that were granted to its current process, because it may have led that term before.

It has the leader append a fresh nonce. It is confirmed once that entry has committed and its saved mark covers it, or by
[an operator](../docs/operations.md#after-a-power-loss). This withstands the rollback of one replica's disks at a time.
