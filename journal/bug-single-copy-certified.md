# The catalog certified segments that one archive held, and adoption trimmed the log unverified

**Found by** an independent tester (a model) of the archives. The last two parts were its leads.

**Symptom.** A ledger got a second archive, and its replicas were then wiped in turn. Each adopted the history as evicted, and the loss of the first archive lost most receipts.

**Cause.** A voter took its own state `archived` as proof of two copies. That state can date from one configured archive, or from storage that has since been replaced.
Adopted segments also let the replica delete their frames from its log without reading any copy. And a certified manifest was scrubbed only by replicas that had it in their own catalog.

**Fix.** A voter reads and repairs every copy of a segment or table before it signs. If one of its last 128 full checks has found two copies, it only checks that the objects still exist.
The log is trimmed only through segments that the running process has verified in two archives; one without a good copy is rebuilt from the log. Every replica scrubs the certified manifests.

**Cost.** Certifying old history, as after an upgrade from 1.0.0, reads all of it. After a start, a replica reads the evicted segments that are still in its log once more.

**Tests.** In `SharedCatalogTest`: `CertificationFillsAnArchiveThatWasAddedLater`, `CertificationFillsAnArchiveThatWasJustReplaced`, `LogKeepsAdoptedFramesUntilTwoArchivesAreVerified` and `ScrubbingRepairsTheManifestsOfAnotherProposer`.
