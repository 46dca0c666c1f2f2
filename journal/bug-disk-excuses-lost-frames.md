# A disk without a segment excused its loss in an archive

**Found by** an independent tester (a model) of the [audit of archives](bug-audit-of-archives.md).

**Symptom.** An archive that lacked the frames of an old segment was `VALID`, as an interrupted upload, beside a disk that had only the start and the end of its log.
In the tester's own example the first log file held that segment, so `VALID` was right there. The test cuts that file.

**Cause.** The audit assumed that the disks had every frame between their lowest and highest index.

**Fix.** It reads the frames of that range from the disks' logs and local segments.

**Test.** `test_a_disk_without_the_segment_does_not_excuse_its_missing_frames[True]`.
