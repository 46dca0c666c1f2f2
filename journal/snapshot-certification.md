# How a snapshot is taken and certified

## Problem

A snapshot's digest must be a ledger entry that followers recompute, or one bad leader could hand out false balances. Computing it
takes up to a second (sorting, a compaction, hashing and syncs), and must delay neither execution nor co-signatures.

## Who waits for the digest

| Option | Consequence |
|---|---|
| The leader appends its digest, and a follower co-signs only after computing the same | Commit waits for the median replica's disk at every snapshot |
| The same, but the leader delays the entry | Fewer stalls, with a timing parameter that is wrong under load |
| Followers co-sign at once, and stop later on a mismatch | A false digest can commit, and be installed before anyone stops |
| **Replicas sign the digest, and the entry carries a majority's signatures** | Chosen. Validating the entry needs only its signatures |

The snapshot point is set by a marker entry instead of an index rule. The interval is then the leader's local setting, and replicas
with different settings cannot disagree.

The leader's signature of the snapshot point is needed for later vote requests, but no leaf holds it, so a bad leader could give
followers different valid signatures. It therefore travels beside the manifest and is verified separately.

## Capturing the balances

| Option | Cost on the replica thread, with 1,000,000 accounts |
|---|---|
| Copy all balances | 16 MB at once, per snapshot |
| Copy-on-write chunks | The same bytes, nearly all in the next few frames, since traffic touches most chunks |
| **Hand over the list of movements** | Chosen. Moving one vector per frame; the builder applies them to its own 16 MB copy |

These are calculations; only the last was built. Names and balances are separate pieces, so the names are written once.

## Installing

The spec's `install_snapshot` step declares the snapshot durable, so the order is: store the pieces, replace `certified`, take the
step, and then cut the log. A crash before the cut leaves a stale tail below the snapshot. No marker file records that case: a
locally built snapshot is saved only once the log is durable beyond it, so a start that finds no frame after the snapshot knows that
the log must be cut.

## What went wrong

- The first real restart from a snapshot halted in the in-process check: `load_configuration` ran after `install_snapshot`, but the
  spec allows it only on an empty log.
- A replica that starts far behind subscribed to the log before any announcement had arrived, and replicated frames that the snapshot
  then replaced. It now waits for up to four election timeouts if a certificate shows that it is far behind.
- Found by reading the spec: it keeps no entry below a snapshot, so a nonce entry that a recovering signer had already found would
  have failed the guard of `restore_signer`. An installation now forgets it, and the replica asks for another.

## What the catch-up measurement showed

With 20 million transfers behind, on a host with a load average near 100: 0.5 s until a source was chosen, 6.1 s for 118 pieces,
and 4.8 s for the log after the snapshot. One thread hashes, writes and syncs the pieces, and the log's member signatures are all
verified. Two changes would shorten this, and neither was built or measured: hashing pieces on the pool, and fetching a second,
newer snapshot, which shares most of its pieces with the first.

## Faster transfers

Between machines, one connection carried 230 MB/s, so a snapshot of 2.1 GB took 14 s.

| Option | Outcome |
|---|---|
| **Pieces from up to four followers, verified and stored in parallel** | Chosen. Pieces are named by content, so any peer serves them without a lease. One sender supplies a whole piece, so a wrong digest identifies it. The leader is left out, since its uplink carries the live frames |
| Vote once the filters and accounts have arrived, 6% of the bytes | Not built. One key in 370 needs a block of records, which would become a remote read on the write path, and a replica would vote with a snapshot that it cannot restart from |

On an idle host with three replicas, and so one sender, a replica 20 million behind votes after 2.6 (3.1) s. The earlier 9.3 s came from a
saturated host, so the difference does not measure this change.
