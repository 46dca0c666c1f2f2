# A write that had timed out overwrote another archived object

**Found by** an independent tester (a model) of the archives.

**Symptom.** One replica's writes to both directory archives stalled, and later completed. A `.frames` object then held another segment's manifest in both archives, after every replica had evicted it.

**Cause.** All writes of a replica to a directory shared one temporary file. A call that times out keeps running, so a later write refilled the file that the earlier one then renamed.

**Fix.** Each write has a temporary file of its own, with a random name, so `adopt-archive` and a second holder of a replica ID cannot collide either. A failed write removes its file.
Naming the file after the object was rejected: a retry would still truncate what the first attempt publishes.
The replica and `adopt-archive` also shared the temporary file of `<signer>/archives`, which a new test hit; they take a lock.

**Cost.** A crash can leave a `.tmp` file. An upload of frames to that directory removes it once it is a day old.

**Test.** `DirectoryArchiveTest.LateWriteCompletesWithItsOwnContent`.
