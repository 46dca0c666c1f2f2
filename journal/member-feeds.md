# Feeds and statements

## Problem

A member must get its transfers with receipts, resume after any failure with no gap or repeat, and harm nobody by being
slow. A statement must be provably complete.

## Pages instead of a server stream

| Option | Assessment |
|---|---|
| A server-streaming RPC, pushed at commit | Not built. It needs a buffer and flow control per consumer, work on the replica thread per commit, and a second path for catching up from history |
| Unary pages, held up to 1 s when empty | Chosen. No state between pages, one path for new and old entries, and the client's existing failover. HTTP needs pages anyway |

Release 1.3.0 [adds a stream](push-feeds.md) for new entries. The cost of pages is one round trip and one read barrier per page of up to 2,048 entries, and up to one tick of delay. Without the
barrier, an isolated replica would return empty pages forever.

The cursor is the ledger index. A sequence number would need one cursor per account, and a member can have thousands.
The price is that a feed of all accounts reads every leaf after the cursor; only a feed of one account uses the index.

## Omissions

A replica can omit entries, and their receipts cannot show it. The clients check the accounts' sequence numbers. They stop
at a gap instead of rewinding, since later entries may already have been delivered.

A statement holds only settled transfers. Rejected ones have no sequence number, so removing one could not be detected.
Range proofs cannot be split by the client, so the replica filters (`settled_only`).

A statement stores ranges, not receipts: 283 bytes per entry when the account's entries are consecutive, and 1,105 when each
is alone among 39 members.

## Expanding receipts

Writing one receipt rehashed its whole range, which is quadratic for a page. `format_receipts` collects all paths in one
evaluation.

## A retry without a time

Two concurrent requests with one reference and no `created_at` both find it unused, and pick different times. One settles,
and the other is rejected with AM05, so its caller would believe that nothing was paid. The gateway and the Python client
now look the time up again after such an AM05, and resubmit. A test sends them from 8 threads.

## Sparse feeds

An account with one entry in 39 was read at 8,000 entries per second, against 40,000 to 96,000 for consecutive ones. A profile
of the replicas showed SHA-256 first: each receipt rehashed its block of 64 leaves and its page of 64 block roots, and each
block was decompressed once to scan it and once more for the proofs. The table is `watch --json` of 15,385 such entries, in single runs.

| Change | Replicas, load average | Time |
|---|---|---|
| None | 3, about 20 | 2.2 s |
| Cache the nodes of the current block and page, build receipts during the scan, fetch one page ahead | 3, 44 | 1.5 s |
| The same | 7, about 50 | 2.0 s |
| Also split the backlog among the replicas, with `last_index` | 7, 35 | 0.55 s |

The guess was that the cache would give three times the rate. On an idle host with 7 replicas and half as many entries it gave
nothing measurable: 8,100 per second. A replica still spent about 100 us per entry, 39 of them in SHA-256, and only one replica worked at
a time. Storing the lower nodes would add up to 64 bytes per transfer to every archive, so the work is spread instead.

The ranges end below a certified index, not below the `commit_index` that a replica claims, since a false claim would make every
later request wait. The last page has no `last_index`: with one, `--no-follow` would never reach the end of a growing ledger.

## The gateway without a time

The recorded 4,900 transfers per second had the size of one replica's limit of 5,000 calls per second, and a rerun gave 38,800 with no
change, about seven times that limit. When clients began to send 512 reads at a time to one replica, more than the limit's burst of 500, it fell to
22,000 at p99 210 ms. A default limit of 10,000 gave 37,500 at p99 51 ms.

## Feeds from archives

A page read one block of 64 leaves per request: 1,024 serial reads, which never finished within a client's timeout.

| Change | Its own effect |
|---|---|
| Member keys in the segment's key table | A member without entries decodes nothing, at two reads per segment. One with an entry in 40 is in most blocks, and gains little |
| One read for four pages with their blocks, through a cache | Alone, a feed of one entry in 10 through 32,768 entries still took 1,671 reads |
| The nodes at a segment's end have their own cache | That feed takes at most 16. Every proof needs those nodes, and each had read the last block again |
| Two jobs per member, and a sixth of the threads, for each of live and lagging feeds | One member could occupy 18 threads, and can now occupy 4. With the rows above, 256 concurrent scans left a replica at 2.1 cores instead of 15, in one run at a load average of 82 |

I expected to need parallel reads, but 17 serial ones per 131,072 entries are 13 times the ledger's rate at 15 ms. A new manifest version would have stopped release 1.0.0 from
backfilling during an upgrade, so marker entries tell whether a table has member keys. A copy of each member's leaves with their proofs would make a page one read without hashing, at about
1 KB per entry in every archive; it was not built.
