# Scrubbing never returned to old segments, so a replaced archive stayed incomplete

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under load, the segments before the scrub position were never copied to an archive that had been replaced by an empty one. No metric showed it, and the loss of the other archive lost them.

**Cause.** The position advanced modulo the current number of segments, which grows faster than the scrub above 13,100 entries/s. `adopt-archive` started no pass.

**Fix.** A scrub pass covers the segments that exist at its start; the same holds for tables, catalog pages and certified manifests. An adopted or added archive starts a pass of its own without pauses, which copies each object that is absent or has a wrong size.
Its position is durable, and `history_unarchived_segments` includes what it has not reached. It also runs once after an upgrade, because 449eaa9 could leave segments in one archive.

**Holes in that fix**, found by an independent tester (a model) of it:

| Case | Cause | Fix | Test of `ArchiveChangeTest` |
|---|---|---|---|
| A third archive that was down during its pass lacked most segments, and the metric was 0 | Any two copies advanced the pass | A request names its target archives, and the pass waits for each | `RefillWaitsForAThirdArchiveThatIsDown` |
| An archive that returned to the configuration was not filled, nor the others when one of three left | Only a new marker requested a pass | So does every change of the configured locations, which `archives-configured` records | `ArchiveThatReturnsToTheConfigurationIsFilled`, `RemovalOfOneOfThreeArchivesFillsTheOthers` |
| Full archives could not supply a pass, as in 449eaa9 | An archive that cannot renew its marker was dropped for reads too | Any archive supplies an object that matches its digest. It still does not count as a copy | `ReadOnlyArchivesSupplyTheRefill` |

**Cost.** Each replica reads the whole target in such a pass ([refill-stalls](bug-refill-stalls.md)). On an old ledger it can outlast the threshold of LemarkArchiveBacklog.

**Tests.** `ScrubTest.ReturnsToOldSegmentsWhileSealingIsFaster`, `RefillTest.FillsAReplacedArchiveAcrossARestartAndCountsWhatRemains` and `test_replaced_archive_is_filled_without_waiting_for_scrubs`.
