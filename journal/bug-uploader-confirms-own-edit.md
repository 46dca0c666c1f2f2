# A host confirmed the edited segment that it had uploaded

**Found by** an independent tester (a model) of the fix for [altered history](bug-altered-history-spreads.md).

**Symptom.** One host of five edited the index of a skipped retry, and its replica uploaded the segment. A wiped replica backfilled it from the archive, and then failed the audit.

**Cause.** One peer with an equal copy accepted a frame. For an archive, that could be the uploader.

**Fix.** Two peers must have the results. The sending peer is one of them, and an archive is none. Otherwise all are asked, and two that agree on other results reject the source.

**Cost.** In a backfill from an archive, a chunk with a skipped transfer is fetched from two peers instead of one.

**Test.** `test_host_does_not_confirm_the_edited_segment_that_it_has_uploaded`.
