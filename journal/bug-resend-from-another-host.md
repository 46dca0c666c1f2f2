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
5. After a disaster recovery, a message's records are read from the ledger again.

A marker is an `open_account` entry for an existing account, so it needs no format version and no change of the replicas.

**Rejected.**

- One marker per transaction, keyed by its identifiers, doubles the entries, and cannot find a repaired resend.
- Holding the database's lock until the marker commits limits a gateway to one message per commit latency.
- Matching without storing until the marker commits hides an original from a flagged resend on the same host for as long as the ledger is unavailable.
- A rejected entry as the marker would raise alarms in programs that count rejections.

**Remains.** docs/payment-files.md lists it: originals of earlier releases beyond the search, a flagged resend under another `MsgId` that two hosts record at the same moment,
and the UETR of a resend under another `MsgId` on a host that has not read its marker. The last two need a second key for every transfer.

**Tests.** `tests/integration/test_resends_from_other_hosts.py`, `test_random_resends_from_several_hosts.py` and `tests/upgrade/test_resends_of_earlier_releases.py`.
