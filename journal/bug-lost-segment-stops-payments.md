# After a recovery without one old segment, no payment with a UUID settled

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With `--allow-damage` and one archive, everything up to the lost segment stayed a gap, which may hold any UUID.

**Cause.** With one archive a replica ignored the certified catalog, and a backfill cannot pass a lost segment.

**Fix.** Such a replica keeps the catalog, and adopts it once every source of its backfill has failed twice. It does not adopt at once, since its disk should become the second copy.

**A regression of that fix.** Another tester (a model) made the archive unreachable for 3 s, which also failed every source. The replicas adopted the whole history, and so never made its second copy.
Now only an archive that shows its marker, and lacks an intact object, counts: `test_outage_of_the_only_archive_does_not_end_the_backfill`.
That in turn stopped payments for good at a bad sector, as a third tester (a model) showed. So an object counts as lost once it has been unreadable for 30 s while the marker was listed: `test_new_uuid_settles_although_an_old_object_stays_unreadable`.

**Cost.** The adopted segments have one copy until a second archive is added and filled. Payments still wait for the backfill down to the lost segment.

**Since then** the catalog is [adopted at once](lost-ranges.md#one-archive), and governors can sign the loss of a segment that no catalog covers.

**Test.** `test_recovery_without_a_segment.py`, which was an expected failure. It also waits until the catalog covers the segment, and allows 40 s instead of 10 s, since every source must first fail twice. It fails without the fix.
It failed about once in 30 runs while it only counted two saved catalogs, which need not cover the segment. It waits for the certified index.
