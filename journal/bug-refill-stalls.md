# One outage or one unreadable segment stopped the refill of a new archive

**Found by** an independent tester (a model) of the archives, who showed the first case and suspected the others.

| Case | Cause | Fix | Test |
|---|---|---|---|
| With three archives, a replacement got one segment while another archive was down | All targets shared one position | Each has its own | `test_refill_during_outage.py`, `ArchiveChangeTest.OutageOfOneTarget*` |
| A segment whose only good copy was unreachable blocked all later ones | The position advanced only after a success | A failed position moves to the back of a queue. The saved position is the lowest open one | `ArchiveChangeTest.UnreadableSegment*` |
| The metric reached 0 while the new archive lacked the certified catalog's pages and manifests, so a replica that had adopted them lost its history with the other archive | Only scrubbing copied them | They are two more lists of the pass | `SharedCatalogTest.RefillCopies*` |
| A restored object with a flipped bit counted as a copy (found by an independent tester, a model, of the operator's tools) | The pass checked only sizes | It reads the target's objects in full | `test_refill_repairs_a_damaged_object_of_the_right_size` |
| `has_archive_error` fell while a third archive was down, which restarts its alert's timer | Any step with progress cleared it | Only a step that has checked a segment's copies does | `test_progress_of_a_refill_does_not_clear_*` |

A certified object that every archive lacks is skipped. Waiting for it would keep the backlog alert on for good.

**Cost.** Each replica reads all of each target once per pass, which includes the pass after an upgrade and after a disaster recovery. The pass also reads each certified manifest and its pages, and counts them in `history_unarchived_segments`. `refill-progress` has one line per archive.
