# Audit and recovery skipped a source below a name of 13 digits

**Found by** an independent tester (a model) of the operator's tools. `--source backups/` held `weekly/r1` and the newer `1799477285000/r1`, named by Unix time in milliseconds.
`prepare` gave no warning, and the recovered ledger had 500 of 1,000 receipted payments. `audit` said `VALID` without reading the newer copy.

**Cause.** Every name of 13 digits counted as a numbered subdirectory of an archive, so the search did not descend into it.

**Fix.** Such a subdirectory must start with 0, since any other digit stands for an index of at least 10^19. The search also descends into one that has a subdirectory and no archived object, which covers zero-padded counters.

**Rejected.** Descending whenever there is a subdirectory would split an archive in which a file server has created one. Checking the content in `SegmentFiles` would open every subdirectory for each audited range.

**Cost.** The search opens each numbered subdirectory once, and stops at its first object.

**Test.** `test_a_source_under_a_name_of_13_digits_is_not_skipped`.

**A regression.** The directory that stops release 1.0.0 had hidden its file behind such a name, so the audit then failed on it. The reader now skips that directory by name. Test: `tests/upgrade/test_first_release_audit.py`.
