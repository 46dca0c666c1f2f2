# A volatile record that had missed saves confirmed a reverted state

**Found by** an independent tester (a model) of the [rollback fix](bug-signer-rollback.md).

**How it showed.** A replica was upgraded, returned to the earlier build, and co-signed transfers. Its volume was reverted, and it was upgraded again in
the same boot. It voted at once, and receipted transfers were lost.

**Cause.** A record confirmed every state at or above it, because a kill can fall between a save and its record. An earlier build saves without it.

**Fix.** The signer also records each state before it saves it. A record confirms only those two states. With any later one, the start is unconfirmed
and erases the record. That also covers the record of an earlier user or host.

**Cost.** One more hash and write to memory per save.

**Tests.** `test_record_from_before_a_downgrade_confirms_no_later_state` and `SignerTest.RecordThatHasMissedASaveConfirmsNothing`.

## Open: a rollback to exactly the record's state

The earlier build leaves nothing outside the volume, so that start has the same files as a plain restart. Distrusting every record before format version 3
would close it, but two killed replicas of three would then stop a partly upgraded ledger. It would gain little, since the earlier build itself
[detects no rollback](bug-reverted-to-earlier-build.md#open-before-the-activation). The runbook deletes the record before a return to that build.
`tests/known_issues/test_rollback_during_upgrade.py` shows it.
