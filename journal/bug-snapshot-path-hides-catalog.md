# A recovery ignored the catalog beside a snapshot directory

**Found by** an independent tester (a model) of the [fix for certified catalogs](bug-recovery-ignores-certified-catalog.md). With `--snapshot backup/snapshots` instead of `--snapshot backup`,
`prepare` resumed at index 10,057 without `--allow-damage` and listed no loss, although the backup's catalog reached 12,669.

**Cause.** `--snapshot` accepts both paths, but the catalog was read only from `history/` below the given one.

**Fix.** For a snapshot directory without `history/`, `locate_certified_catalog` returns the catalog of its parent. Both the list of losses and the selection of the new replicas' catalog use it.

**Cost.** None.

**Test.** `test_recovery_from_sources_that_end_before_a_certified_catalog_needs_consent`.
