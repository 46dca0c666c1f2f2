# A recovery overlooked proof of another branch

**Found by** independent testers (models) of the known bugs and of the operator's tools.

| Case | Cause | Fix |
|---|---|---|
| A disk had committed a fork within one term, and ended before the other branch's snapshot | Before the snapshot, only terms were compared | Its last certificate is compared with the frame that the snapshot's owner, or else an archive, has at that index. `prepare` stops at a difference, and warns if no source has that frame |
| A deposed leader's tail was kept, although a `--snapshot` of a later term had replaced it | Only the snapshot's index was compared with the ledger's end | The ledger must hold the snapshot's checkpoint. With `--allow-damage`, the replaced tail is left out |

**Tests.** `test_recovery_stops_at_a_fork_on_a_disk_that_ends_before_the_snapshot` and `test_recovery_keeps_no_tail_that_a_snapshot_contradicts`.
