# Running only beside the previous release

## Problem

Replicas ran beside three releases, with about 35 version conditions and a second write path. Five known issues existed only in those mixtures.

## Decisions

- `min_peer_protocol_version` is 3. A leader continues an older log at version 3 or later, so such a ledger upgrades with all replicas stopped.
- A replica whose log ends below version 3 exchanges no vote with 1.2.0, and takes no batch as a follower. An empty log is exempt, or an erased replica could not vote during an upgrade.
- Each queued message carries the version that it needs, and the connection that writes it compares that with its peer's hello. This replaces discarding two connections after each downgrade, which missed some.
  Frames, groups and snapshots carry the version of the log, which saves parsing them.
- Every start writes the guard of version 3, and every save of the signer state has a trace backup.
- The tags of `ForwardedBatch` and `ConditionalBatch` stay reserved. An origin of 1.2.0 sends only once its log has a frame of the leader's term, so at version 3 it never sends them.

## Changed tests

| Tests | Change |
|---|---|
| `follower_keeps_the_initial_version_as_long_as_its_leader`, `replica_of_initial_version_gets_no_conditional_batch`, `origin_sends_no_group_or_block_before_upgrade`, `outdated_peers_confirm_rebooted_replica_and_never_count_it`, `test_freeze_before_activation.py`, `test_missing_method.py`, and the cases of `tests/upgrade` for version 1, for `check_reverted_peer` and for starting 1.0.0 | Deleted with their mechanisms |
| The other upgrade scenarios, `UpgradeSimulationTest` and `tests/upgrade` | Upgrade from version 3 to 4. `format_version_waits_for_the_last_replica` no longer submits a batch of a later version |
| The refusals by 1.0.0 and 1.1.0 themselves | No test builds those. `test_guard_of_release.py` checks the files on a fixture |
| Attacks and scenarios with `ForwardedBatch` | Use `AddressedBatch` |
