# The client libraries on format version 4

**Problem.** In 1.2.0 each library decided whether a reference was new: two replicas checked it, and the batch signed their `check_time`. That cost every real payment a second round trip and two more
connections per client, and caused seven known issues. Format version 4 moves the decision into execution, and adds a signed stream position. This file records what that leaves to the libraries.

## A reference without `created_at`

It is sent with `is_checked` and the current time. The permanent key set has every reference, so execution answers `reference_used` for a use of any age, and only then is the original read.
That gives 1.2.0's table (replay, AM05, or the error for a use before the window) with no further rule. A later transfer with an explicit `created_at` is unchecked, and can still reuse the reference.

A replay now gets the receipt from the lookup. 1.2.0 submitted the transfer again to get it.

## Which position an attempt signs

A stream advances only with an entry. So a refused batch, or one of only replays, makes all its successors in flight `out_of_order`.

| Option | Result |
|---|---|
| A batch keeps its sequence, and only `follows_previous` is cleared | Few signatures, but each batch of replays leaves a gap that costs a round trip. Alternating old and new batches are serial |
| Renumber the open batches without gaps | Unsafe. Two batches share a sequence, so a withheld old attempt can stand in for the predecessor of a new one |
| A new stream after each break | Safe, but it evicts other clients from the member's table of 4,096 streams, and old attempts stay executable |
| **Each attempt takes the next unused sequence** | Chosen. It is sent if it is the first open batch, or if its predecessor holds the latest sequence |

The chosen rule also covers new batches, so `StreamOrder` has no recovery mode. A batch is signed again only when its own answer arrives. Signing all successors at the first `out_of_order` would be quadratic,
because each replay among them breaks the new chain again. After a failover, the C++ client resends its attempts unchanged, so that the leader recognises copies.

## A false skip

The design says that a signature covers the order. That is not enough: the origin can claim `reference_used` or `expired` for a funding without ordering it. The client then signs the debit as the first of its stream.

| Option | Result |
|---|---|
| Hold the stream until the lookup has a receipt | Every payment of a gateway waits for one resend's archive read. It does not cover `search_required` |
| Hold it for at most a second | A bad leader can delay the lookup for that long |
| `CheckReferences` at a second replica | No archive, but it cannot confirm `search_required` |
| **Send the same batch to a second replica** | Chosen. One mechanism for all three claims, and a false one ends with the receipt |

It costs a second upload and commit, but only for a batch without any entry of its own: one verified entry proves that execution has passed the whole batch, and all earlier ones.
An exact retry gets its receipt at once, and needs none of this. The model answered `reference_used` for it, which would have cost a lookup per transfer in flight at each failover.

A batch that is wholly outside the duplicate window by the client's clock signs no position, since its answer can wait for an archive or for its time.

**Cost that remains.** A refused batch now holds up its successors until it succeeds or times out. That includes a batch of replays whose receipts are in an unreachable archive, which the client cannot tell from a refusal.

## Smaller decisions

- **`is_replay`** is true unless the leaf commits to one of the call's own signatures. Each attempt has a random salt, so the replica's flag and the record of unanswered attempts are unnecessary. The libraries therefore never sign version 1.
- **The format version** below 4 needs the reports of two voters, or an origin could remove the order by reporting 3. Such batches still ask for the check of spellings.
- **One deadline per call.** In Python, the time for other transfers' lookups does not count, or a long list of archived references could never be repeated. Its one retry after `expired` has a new timeout.
- **Unhealthy origins** are avoided only while a majority reports itself healthy, since an archive outage makes all replicas unhealthy.

## Measurements

**`bank` traffic has no figure from a quiet host yet.** These are single runs of 6 to 8 s at 5,000/s over 400 connections, on 32 cores with a load average of 75 to 185. Each is p50 and p99 in seconds.

| Build and traffic | Runs |
|---|---|
| 1.2.0 without UUIDs | 0.03, 0.16; 0.08, 0.43; 1.4, 5.5 |
| 1.2.0 with UUIDs | 5.9, 13; 3.5, 10 |
| This design, with UUIDs, identities and confirmed reads | 6.1, 16; 1.4, 9.7; 4.8, 12 |
| The same without confirmed reads | 2.6, 8.5 |
| The same without resubmission | 0.23, 0.92 |

So on a starved host, resubmission collapses this design more readily than 1.2.0 without UUIDs. The likely cause, which was not isolated: a resubmission goes to another connection, makes no entry there,
and so makes the batches behind it `out_of_order`. Their added round trips cause more resubmissions. [flow-control](flow-control.md) confirms and fixes that.

**Python on a slow link.** `test_large_list_settles_at_1_mbit_per_second` failed at times, and a cancelled upload was the suspect. In six traced runs none was cancelled, but the list took 12.5 to 13.7 s of its 14, for an upload of 9 s.
With compact receipts, and slower polls while a link is busy, it takes 10.0 to 10.8 s; the two were not measured apart. An observation of a busy link also counts for up to 1 s now, so that one late poll cancels no upload.

## Changed fault tests

| Test | Change and reason |
|---|---|
| The attacks `report_earlier_format`, `report_early_check_time`, `report_used_references` | Deleted: they falsified `CheckReferences`, which no library calls. `report_false_skips` replaces them in `test_repeated_payments.py`, and a unit test has the false format version |
| `test_retry_after_the_window_is_a_replay` | It shows that the attack ran by a retry through the adversary, instead of by a false check |
| `test_lagging_replica_cannot_repeat_a_uuid_that_has_committed` | Renamed. It selects the lagging replica as the origin instead of as a checker |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Order

One client's transfers execute in the order of its calls, so a debit cannot overtake its funding. Each batch signs its position in the client's stream, and execution skips a batch whose predecessor has not executed.
A replay counts as executed. The library signs skipped batches again, which costs them one more round trip.
If the origin reports that a whole batch was skipped or has expired, a second replica gets that batch before any later one may pass it.
