# Pushed feeds

## Problem

A payment is useful once its creditor knows it. With [pages](member-feeds.md), release 1.2.0 told creditors after 105 ms at p99, at only 2,000 transfers/s
and without payloads, for 46% more CPU. Each page had two read barriers in sequence, two scans of the history, and a wait for the next tick.
The target is 10 ms after the payer, plus the distance, and 15% of CPU, at 25,000/s with payloads.

## Design

The stream is only a faster source of pages. It has no cursor, no backlog and no retry of its own.

- A replica keeps one position for all subscribers. One pool job per commit parses each leaf once, routes it by its two members, and builds the proofs from one tree.
  A subscriber gets one message with one certificate, and none for a commit without its entries.
- Payloads come from the batches that execution has already decoded. They are found by digest, so the lookup knows nothing of skipped transfers or of the queue's entries.
- A stream starts at the replica's position, and ends at any difficulty: 4 MiB unread, a commit of over 4 MiB, a snapshot, a fork, a revoked key.
- The client keeps up to 32 MiB of pushed entries. It answers a request from them if its cursor is in their range, and otherwise makes today's `Watch` call.
  So catching up, failover, refusals, disaster recoveries and replicas of 1.2.0 have no new code.

## Omissions

| Option | Assessment |
|---|---|
| Trust one stream, and check sequence numbers | Not built. They do not cover a rejected transfer or an account's latest entry, which today's clients do |
| Deliver at once, and confirm later | Not built. A stored cursor could then be past an omitted entry |
| A second replica's call per page | Not built. It adds a round trip |
| Certify a hash chain per member in each checkpoint | Not built. It would need one stream only, but changes execution and the format |
| A second stream with only the indexes | Chosen. Both replicas commit at about the same time, and it builds no proof. It doubles the messages |

No barrier is on the path, so a pushed page cannot say that it is at the end. A program of 1.2.0 that loops with `wait=true` until `is_at_end` would then never finish on
a busy feed. So the gateway and C++ need a flag, and `watch` and `watch_transfers`, which do not show that field, always follow.
Isolated replicas are detected when the streams do not advance within a request's wait: the request then becomes a `Watch` call, with its barrier.

## Measurements

Seven replicas in three emulated sites on one host of 32 cores, `bank` traffic at 25,000/s with 100,000 accounts, for 15 s. `T4-steady` on the parent commit alternated with `T12`.
Latencies are p50/p99 in ms of the worst site, from the scheduled send. The host's other tenants took CPU time in the first two pairs.

| Pair | Cores of all replicas, without feeds | With feeds | Payer without feeds | Payer with feeds | Creditor |
|---|---|---|---|---|---|
| 1 | 13.3 | 13.8 | 36.1/165.9 | 35.8/132.1 | 34.0/158.7 |
| 2 | 13.7 | 14.5 | 28.4/86.5 | 26.4/64.8 | 24.7/64.3 |
| 3 | 13.9 | 14.6 | 25.7/103.4 | 27.0/61.4 | 25.2/68.6 |

Feeds cost 4 to 6%: 0.4 cores on the RPC threads and 0.25 on the pools. Replicas sent 43,000 packets/s to clients instead of 32,000. No feed lacked a payment.
The creditor's p99 was 0 and 7 ms above the payer's in two runs, and 27 ms in the first. Stalls of single seconds set these p99s, so the medians say more.
With `--feeds`, a payment to another process credits a settlement account, so the two cases do not execute exactly the same accounts.

The parts were not measured one by one. On a host that gave the whole cluster about six cores, 25,000/s collapsed with six elections, and the feeds still had every settled payment.

## Costs that remain

- Each range has its own proof. One proof for all ranges of a message would save about 700 bytes per sparse entry, but every verifier and `Receipt` would need a new form. The cost above did not justify it.
- The replica checks the receipts of one subscriber per commit before sending, not all as for other answers, and does not check a stream for omissions. Clients check both.
- Catching up with payloads decodes every frame that has one of the member's entries. Many members that are far behind at once each pay for the whole ledger's frames; this was not measured.
- A replica of 1.2.0 sends no payloads, and a queued payment's is in an earlier frame. Those take one `GetSignedTransfer` each.

## Defects that a tester found

- One payload in a lost range failed its whole page forever. The entry now arrives marked. Its leaf does not name the opening event, so a client cannot prove the loss:
  it requires the same error from two replicas, and a signed lost range that starts at or before the entry.
  The regular test showed a second cause: if the segment's index is lost too, the search for the opening event finds the final leaf, and the replica reported a temporary error.
  It now reports the loss, unless it still has another gap before the entry.
- Python restarted its 0.3 s confirmation timeout in each call, so a source that delivered slowly was kept, 10.7 s behind. The timeout now runs from the arrival of the oldest
  unconfirmed index. It counts only the time blocked on the streams, or a reader's pause would exclude a healthy replica.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Watching transfers

Replicas push each new entry when they commit it. A client that is behind, or whose stream fails, fetches pages of up to 2,048 entries
instead, so a slow consumer affects nobody. `watch` and `statement export` split a backlog among the replicas, with up to seven pages in flight.
