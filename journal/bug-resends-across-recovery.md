# Resends paid twice after a disaster recovery

**Found by** an independent tester (a model) of the markers, on real processes. All three were regressions of the markers.

| How it showed | Cause |
|---|---|
| One host paid a revoked payment and its flagged resend. The UETR of a resend paid beside its kept original | The records of a message were deleted after a recovery, and only the kept markers restored them |
| After a gateway request that spanned a recovery, a resend paid 404 of 1,000 payments again | The request went on without its first marker. The next one skipped the entries in the feed, and then deleted their records |
| A second host paid a resend although the ledger had its marker and payment | A record imported from a revoked entry stayed settled, and preceded the marker |

**Fix.** One rule: a recovery deletes no record, and leaves none confirmed.

1. `RecoveryGuard` clears every `is_settled` and the feed's cursor, and marks every message as outdated. It identifies a recovery by its salt, since a second one can discard the first.
2. At its next use, a message's records return to the queue, from a copy of its markers and from the imported entries. The kept markers remove theirs, and the rest is published again.
3. A revoked record is discarded only if another host's marker can have the same payment under another reference. A binding of another message to it stays, and cannot execute.
4. The feed's entries of an unconfirmed record are read again.
5. A binding that overlaps a recovery starts over, in the gateway too, and a run under another recovery than the database's writes nothing.

**Rejected.** Discarding all revoked records of a message at another host's marker: a partial resend would make the host forget the other payments.

**Cost.** About 150 bytes per payment in the database. The first ISO 20022 file after a recovery updates every message's row, and reads the feed again. Neither was timed.

**Left open by this fix.** [An original that follows its flagged resend](bug-original-after-its-resend.md), and [payments in flight](bug-payment-in-flight-at-recovery.md).

**Tests.** `tests/integration/test_resends_across_recovery.py`. `test_each_payment_settles_once_across_faults_and_a_recovery` adds snapshots, a wiped replica, changes of the window
and a recovery that revokes a random tail to the seeded workload. `LEMARK_RESEND_SEED_COUNT` sets its number of seeds. It has no reset of time.
