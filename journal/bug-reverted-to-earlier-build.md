# A machine that was reverted to an earlier build counted in quorums

**Found by** an independent tester (a model) of the [rollback fix](bug-signer-rollback.md).

**How it showed.** One of three machines was reverted to its snapshot from before the upgrade, after format version 3 had committed. With a lagging
replica, it answered a balance of 80 after receipts for 120, and elected a leader without those transfers. The ledger then stayed down.

**Cause.** Only the rebooted replica reports that it is unconfirmed, and an earlier build never does. The files that stop such a build were reverted too.

**Fix.** Every replica announced version 3 before its first frame. So a replica whose latest frame has that version ignores a peer that announces less in
elections, certificates, read barriers and branch requests. An uncommitted frame suffices, since a power loss can take its certificate. Other messages
still pass: peers may legitimately return to the earlier build before such a frame commits, and their leader must be able to replace it.

**Cost.** One atomic load per such message. The reverted replica is out of service until it is upgraded again.

**Test.** `test_machine_reverted_to_before_the_upgrade_hides_no_receipt`, with both releases. The scenario
`outdated_peers_confirm_rebooted_replica_and_never_count_it` had earlier builds in a ledger of version 3. Its ledger has version 2, with the same assertions.

## Open: before the activation

A replica whose log does not end in a frame of version 3 cannot tell a reverted earlier build from one that waits for its upgrade: both send the same
messages. Ignoring both would stop the ledger during each rolling upgrade, and earlier builds count each other anyway. The same holds for a replica that
has been down since before the activation, or whose log is empty after a snapshot. `tests/known_issues/test_rollback_during_upgrade.py` shows it.
