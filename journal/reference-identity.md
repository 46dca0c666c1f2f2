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

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Exactly once

A transfer's identity is `(member, reference)`. Submitting the same fields again, from any process, returns
the original receipt. The same reference with any other field, `created_at` included, is rejected with AM05.
If `created_at` precedes the duplicate window, there is no entry, and an `invalid_argument` error names the original.
Store `created_at` with the payment, or call `submit_by_reference`, which recovers it on a retry.

An answer has `is_replay` if an earlier call executed the transfer, so that this one moved no money. The library's own retry
after a lost connection is no replay; it tells the two apart by the batch signature that the entry commits to.

| Request without `created_at` | Result |
|---|---|
| The reference is new | It executes with the current time |
| The reference's latest use is inside the duplicate window | A replay, or AM05 if the content differs |
| That use precedes the window | `invalid_argument`, which names it. Send its `created_at` to get its receipt. To pay again, send a new reference or, unless it is a UUID, the current time |

A reference is normalised on every interface: surrounding white space and zero-width characters are removed, and a UUID, such
as a UETR, is put in lower case (`normalize_reference`). Other letter case is significant.

Replicas store whatever is signed, so another client can have stored a reference with spaces or in upper case. The libraries' retries and status queries find that transfer
in [any spelling](../docs/history.md#spellings), and its receipt has the stored one. If several spellings have a use, the caller's own takes precedence inside the duplicate window, and otherwise the latest.

A UUID names one payment at any age. The same content with any `created_at` is a replay. Other content gets AM05 or, once the original
has left the window, `invalid_argument`. The libraries send such a duplicate with no later `created_at` than the original's, so that it cannot settle
whatever the client's clock, the duplicate window or a reset of ledger time. Its AM05 receipt has that time.

A new payment takes one round trip. One with a UUID, with an identity or without `created_at` is *checked*: [execution](../docs/execution.md) skips it if its reference has ever been used,
and only then does the library read the original. Checked transfers need format version 4. Before it is active they wait, with the client's later transfers behind them, and the timeout's error says so.

`overloaded` means that the call never sent the transfer. After an `unavailable` error the outcome is unknown. Submit the same transfer again, or query its reference.
A `permission_denied` error refers to the last attempt: if the key was suspended or replaced during the retries, an earlier
attempt may have committed.

### GetBalance, GetStatus and Read

A reference also finds a transfer that is stored in another spelling. Below `format_version` 4, set `any_spelling` for that.
If an uncommitted use in one spelling would supersede a committed one in another, the replica waits for its commit, or answers `UNAVAILABLE`.
