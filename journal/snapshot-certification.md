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

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Taking a snapshot

1. The leader appends a `snapshot` entry, the **marker**. Its body is one byte, the format version of the log, or empty for version 1. That selects the version of the manifest. The next checkpoint is the snapshot point.
2. When that checkpoint commits, every replica builds the snapshot on a background thread, from the changes since the
   previous one, and sends the leader its signature of the digest. Each starts after a random delay of up to 2 s, so that
   they do not all load their disks at once.
3. The leader appends a `snapshot` entry with the digest and a majority's signatures, the **attestation**. A follower
   refuses the entry without them, so one bad replica cannot misstate a snapshot.
4. The commit of that entry **certifies** the snapshot. Each replica stores the entry's receipt and deletes older pieces.
   A replica whose own digest differs from a majority's [reloads](../docs/storage.md#corrupt-memory).

No frame or co-signature waits for these steps, unless a follower's disk is four snapshots behind.

### Catching up

Replicas announce their certified snapshot to each other. A replica fetches one that is at least
`snapshot_catch_up_entry_count` entries beyond its log, or any later one if its commit index has not moved for three
election timeouts in which no frame was arriving. It prefers a source in its own site, then one that does not lead.

It first fetches any links that it lacks, 256 KiB at a time. It verifies the manifest's configuration against them, the certificate that covers the attestation, and the
attestation's signatures. It then pauses replication and requests the pieces that it lacks, the key directory first, in chunks, from the source
and up to three other followers. Pieces are verified and stored in parallel as they arrive, so after a timeout, a corrupt piece or a restart, the transfer resumes from any peer.
A request is repeated only after two election timeouts [without bytes](../docs/architecture.md#slow-links) from that peer. If chunks begin to arrive and never end, the next transfer requests smaller ones, down to 16 KiB.
After the installation the replica replicates and votes again. It reports itself healthy once the
[history](../docs/history.md) below the snapshot is adopted or backfilled.

### Damage

| Found | Action |
|---|---|
| A corrupt or missing run, filter or key run, during a lookup, a compaction or the loading of filters | The replica fetches the piece from a peer while it runs, or a later snapshot if the peers have compacted the piece away. Meanwhile it is not healthy, frames that need the piece wait, and such reads get `UNAVAILABLE`. A leader resigns after two election timeouts |
| A corrupt run that the replay needs, for a frame or to build a snapshot | The replica renames the piece, leaves its log as it is, and executes itself again. That start finds a missing piece |
| A missing piece, a corrupt manifest, key directory or account piece, or an invalid `certified`, at a start | The replica replays its log from genesis, which rebuilds the snapshot. If the log does not reach back that far, the replica waits for the missing pieces or a later snapshot from a peer, and replays the log from there. It moves the log to `damaged/` only if none arrives within 20 election timeouts in which a leader, or a peer with all that this replica co-signed, is present |
| A corrupt key run, or piece of accounts, links or the key directory, while the replica runs. It verifies one key run and one other piece per `scrub_interval_ms` | It fetches the piece in the same way as a run |
| A corrupt piece from a peer | The replica continues with another source |
