# Retries, reuse and the status of a reference

A reference is unique only inside the duplicate window. Three faults of 1.0.0 came from treating it as unique for good.

## Two attempts without `created_at`

Both look the reference up, find nothing, and choose the times t1 < t2. If the first executes, and the second reaches the leader between
t1 + window and t2 + window, it executes too. With a window of 20 s and a client paused for 5 s, 100.00 was paid twice.

| Option | Result |
|---|---|
| Repeat the lookup before each send | Not built. The batch can still wait in a socket or in the leader's queue |
| Round the time down to a multiple of half the window | Not built. Attempts on both sides of a boundary still differ |
| Retain references for two windows | Not built. It doubles the window's storage, and needs a new rules version |
| Send the lookup's commit index, and let the leader check it | Chosen. It involves no clock and changes no stored format |

The tables in memory keep expired records, so the check is one probe per transfer. A lookup from before the oldest table is refused
outright, and repeated. The check compares `created_at` and not the horizon, so that a forwarding follower reaches the same result
from its own log and does not take the refusal for censorship. The index is not signed: a bad leader can ignore it.

## Status with a time that no entry has

1.0.0 answered `committed` with the original inside the window, and `expired` afterwards.

The first fix matched only the exact time (the commit "Keep statuses by reference final, flag replays and guard late retries").
It gives `unknown` and then `expired`. That meets P4, but tells a bank whose stored time lost its microseconds that a settled payment
never executed. Matching any earlier use is worse: next month's unpaid rent would show last month's receipt.

Now a use matches if the time is at most a window after its `created_at`, and had not expired when the use executed. Both bounds come from
the leaf and from the shortest window up to its index, so no later entry or governance change alters the answer. The price is a search of
history, over two windows, before `unknown`, `pending` or `expired`. Its cost on a large ledger was not measured.

## Status by reference alone

It names the latest use, so `committed` is final but the entry is not, and it always needs a barrier. While a reuse is pending, the answer
is the earlier use. The simulator's checker had missed both faults, because it exempted final statuses from P3 and compared no two answers.

## Wrong guesses

- The replay flag was first set on pending runs only. Every existing test passed, since none read it.
- The gateway's accept loop already retried after EMFILE, but the new test lost its connection: an `io_context` opens its descriptors
  on first use. Each now opens them at startup.

## A UUID with a new `created_at`

Payment files looked a UETR up at any age, but the command line, the gateway's JSON and both libraries paid it again after the window.
The lookup is now in the libraries. It adds a linearizable read to each UUID's latency, and searches the archives of an old ledger.
A check by the replica would avoid the round trip and cover old clients too; it was not built. Skipping the lookup while the ledger is
younger than its window was rejected, since it would speed up only benchmarks.

[reference-check.md](reference-check.md) has since replaced this lookup.

## A spelling that an older client stored

1.0.0 stored `RENT ` or an upper-case UETR as it was. A retry as `RENT` had another key, and paid again.

| Option | Result |
|---|---|
| Normalise the key during execution | Not built. It needs a new rules version, leaves the stored keys as they are, and gives an old client a receipt that it refuses |
| Probe a fixed list of variants | Not built. Every transfer of every member would pay for five probes for good, and padding has too many widths |
| Learn each member's patterns from the leaves, and probe only those | Chosen. A member without such references pays one map lookup per batch |

The client takes the replica's spelling only as a hint, and needs its receipt. Otherwise a bad origin could have one payment executed under two spellings.

Not closed: mixed-case UUIDs, a member's 17th pattern, a pattern that occurs only in segments which this replica never held since the upgrade, and a retry that
overtakes the original's replication. A status query still needs the stored spelling.

## Two originals

Ed25519 is deterministic, so two callers who sent the same transfer to two replicas signed the same bytes. Each replica found its
batch in the log, and neither said `is_replay`. The libraries now salt every batch with a random seed, even one of a single transfer.
That costs 16 bytes and two hashes per such batch, and a replica can no longer join a newly signed retry to the open original.
The signature commitment in the leaf then also tells a library whether its own lost attempt executed, which a clock had to guess before.

## Reuse after an unnormalised use

An older client stored `RENT `, and after the window a new payment used `RENT`. Its retry as `RENT ` found the old transfer, was sent in that spelling without
a check, and paid again. An exact spelling now loses its precedence when its use leaves the window, and a status returns the later of both uses.

The spelling patterns also missed segments that 1.0.0 had evicted before the upgrade. Each replica now reads the leaves of 1.0.0's segments once, in the
background, which delays its reference filter; that cost was not measured. Sampling them would miss a rare spelling.
