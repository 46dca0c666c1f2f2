# Archives had temporary gaps under plain load

**Found by** a developer whose recovery tests met gaps in 7 of 9 runs, against 1 of 9 with 449eaa9.

**Symptom.** A segment reached the archives before older ones. If every disk was lost in those seconds, `recovery prepare` stopped at the gap.

**Causes.** A scrub of a segment that awaited its upload uploaded it. Since a pass starts at a random position (bug-replaced-archive-never-filled.md), that was often a segment far ahead.
And, as in 449eaa9, the upload cursor moved past every segment that failed while a new archive awaited its claims, and returned only after the newest.

**Fix.** Such a scrub runs the next upload instead. Uploads go oldest first, from a start and whenever one more archive passes its identity check, until one fails.
So an archive that comes and goes costs one failed upload each time, and does not keep new segments from the other. A poll of both archives saw gaps in 8 of 8 runs before, also with 449eaa9, and in 0 of 5 afterwards.

**Cost.** One more identity check per archive and upload.

**Tests.** `ArchiverTest.UploadsResumeAtTheOldestSegmentAfterAnOutage` and `ArchiverTest.ScrubUploadsNoSegmentAheadOfAnOlderOne`.
