# Execution on every replica

## Problem

A receipt states an outcome: settled or rejected, with both sequence numbers. One replica may misuse its key, and it may be the leader.
A majority's co-signatures prove an outcome only if those replicas have computed it themselves.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| The leader executes, and followers apply its writes | A bad leader could overdraw an account or pay twice, and get a valid receipt |
| The same, with an audit afterwards | It finds the wrong outcome after the receipt has become final |
| Commit the order, and execute afterwards | The certificate would cover no outcome, so a receipt would need a second round of signatures |
| Only a majority executes | The others could not serve reads or lead without catching up first, and any slow executor would delay every commit |
| **Every replica verifies the signatures, executes, and compares before it co-signs** | Chosen |

A frame also carries the leader's results. A follower can therefore hash the leaves on its pool before it executes, and then only compare the results.

## Cost

More replicas add no write capacity, and execution must be deterministic: it reads no clock, and new rules start at a ledger entry.
[cpu-per-transfer](cpu-per-transfer.md) measured these parts on one idle core, in ns per transfer:

| Stage | `xml`, 32 per signature | `bank`, one per signature |
|---|---|---|
| Verify signatures | 178 | 5,296 |
| Prepare, with the reference's key | 122 | 226 |
| Execute and commit, which is serial | 245 | 278 |
| All stages of a frame | 2,820 | 8,050 |

A running replica needs about 11 us per batched transfer, so followers that only applied results would save little. With single signatures, verification is the
main cost, which [signature-tables](signature-tables.md) lowered. [execution-speed](execution-speed.md) and [execution-thread](execution-thread.md) tuned the serial part.

## What it does not catch

All replicas run the same code, so they agree on the results of a bug. The audit at first shared that code too, and now has a second implementation of
the rules ([audit-age](audit-age.md)).
