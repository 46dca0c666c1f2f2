# A resend from another host paid twice

**Found by** the authors, who had listed it as a limit, and reproduced by an independent tester (a model) of the known limits.

**How it showed.** A resend with the same `MsgId` and `TxId` and another UETR paid again from another host, after the state directory was deleted or read-only,
after a power loss, if release 1.0.0 had sent the original, or if it was flagged and overtook its original.

**Cause.** The ledger knew only the reference. The link from a `MsgId` to its references was in one SQLite file.

**Fix.** The ledger holds a sequence of markers per `MsgId` (`MessageLog`), and the database is a cache of them.

1. The matcher decides locally, as before, and queues each new record.
2. The queue is published under the next marker's reference, on condition that it is unused. Nothing is sent or answered before that.
3. If another state directory has used it, its records are imported, the queued ones and all that depend on them are discarded, and the file is matched again.
4. `RecentEntries` follows the member's feed for payments without a marker, and for the markers of other `MsgId`s, which flagged resends read.
5. A run that has recorded a flagged payment as new reads the feed again. If another host has recorded it under another `MsgId` in an earlier marker, it cancels its own reference and answers AM05.
   The later of two such runs always sees the other.
6. After a disaster recovery, a message's records are [compared with the ledger and published again](bug-resends-across-recovery.md).

A marker is an `open_account` entry for an existing account, so it needs no format version and no change of the replicas.

**Rejected.**

- One marker per transaction, keyed by its identifiers, doubles the entries, and cannot find a repaired resend.
- Holding the database's lock until the marker commits limits a gateway to one message per commit latency.
- Matching without storing until the marker commits hides an original from a flagged resend on the same host for as long as the ledger is unavailable.
- A rejected entry as the marker would raise alarms in programs that count rejections.

**Cost.** Two alternating runs of each build, with three replicas on a shared 32-core host at a load average of 110 to 165:

| | Before | After |
|---|---|---|
| One pacs.008 through the gateway, median of 200 | 11.5 ms, 12.0 ms | 25.5 ms, 22.7 ms |
| Such messages per second, on 16 connections | 371, 296 | 195, 218 |
| `submit` of one message with 100,000 transactions | 5.7 s, 6.3 s | 9.7 s, 8.9 s |
| The next message, which reads those entries from the feed | 0.02 s, 0.02 s | 1.7 s, 0.8 s |
| `submit` of 10,000 messages with one transaction | 1.7 s, 2.9 s | 3.5 s, 2.4 s |
| Database file, per payment, with the free pages of the large message's queue | 280 bytes | 450 bytes |

A message with one transaction takes two entries instead of one, and a large one 0.2% more. Its markers commit one after another, so a distant majority slows it down further.
An ISO 20022 file needs the ledger's recent entries to be readable. A suspended member cannot record a resend under a new UETR, so that run fails.
CSV rows and JSON transfers cost nothing more.

**Left open by this fix.** [An old original without a marker](bug-original-beyond-the-search.md), and [the UETR of a resend on another host](bug-uetr-of-resend-pays.md).

**Tests.** `tests/integration/test_resends_from_other_hosts.py`, `test_random_resends_from_several_hosts.py` and `tests/upgrade/test_resends_of_earlier_releases.py`.
