# A replica evicted the last good copy because of another replica's note

**Found by** the project's own review, and shown on real processes by an independent tester (a model).

**Symptom.** Two replicas had evicted a segment, and one bit flipped in each archive. The third evicted its good copy, and repaired nothing.

**Cause.** One replica read a segment back and left a note, and the others compared only each object's size and end. A note had no age limit, and came from the untrusted archive.

**Fix.** There are no notes. Each replica reads both copies in full before it counts a segment as archived, and again before it evicts it. An age limit would only have narrowed the window.

**Cost.** With seven replicas, seven times the reads: an estimated 126 MB/s instead of 18 MB/s per archive at 25,000 transfers/s.

**Test.** `SharedArchiveTest.LastReplicaRepairsBothArchivesBeforeItEvicts`. With `LastReplicaRepairsMissingIndexesAndTruncatedFramesBeforeItEvicts`, it replaces the two `SharedCheckTest` cases, of which one required the reduced reads. `ArchiverTest.ReadsEachObjectOnceAfterItsUploadAndOnceBeforeItsEviction` bounds the reads.
