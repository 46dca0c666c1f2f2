# Feeds and statements

## Problem

A member must get its transfers with receipts, resume after any failure with no gap or repeat, and harm nobody by being
slow. A statement must be provably complete.

## Pages instead of a server stream

| Option | Assessment |
|---|---|
| A server-streaming RPC, pushed at commit | Not built. It needs a buffer and flow control per consumer, work on the replica thread per commit, and a second path for catching up from history |
| Unary pages, held up to 1 s when empty | Chosen. No state between pages, one path for new and old entries, and the client's existing failover. HTTP needs pages anyway |

The cost is one round trip and one read barrier per page of up to 2,048 entries, and up to one tick of delay. Without the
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
