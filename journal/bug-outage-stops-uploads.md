# One archive's outage stopped the uploads to the other

**Found by** an independent tester (a model) of the archives.

**Symptom.** On a ledger beyond `local_retention_bytes`, no new segment reached the healthy archive while the other was down.

**Cause.** Every step chose the oldest archived segment for eviction, failed, and ended. One segment that could not be verified blocked all others in the same way.
Below the retention limit, uploads ran at one per backoff, and went round all waiting segments before a new one.

**Fix.** A failed eviction is followed by an upload, and the next eviction tries the next segment. Segments that no archive has come first, without a backoff.

**Cost.** None.

**Tests.** `ArchiverTest.HealthyArchiveGetsEverySegmentWhileEvictionFails` and `ArchiverTest.SegmentThatAnArchiveRefusesBlocksNoOtherEviction`.
