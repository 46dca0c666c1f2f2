# `--search-from-index` did not hold for later runs

**Found by** an independent tester (a model) of the last changes to resends, by reading.

**How it showed.** The option is documented as holding for good in its state directory. A later flagged message without it searched the skipped entries again, and so would fail on lost history.
An index beyond the ledger's end was not kept at all.

**Cause.** Only the feed's cursor kept the index, and the search of a flagged message does not use that cursor.

**Fix.** The state directory stores the index, limited to the ledger's end, so that a mistyped one cannot hide later entries. A disaster recovery lowers it as it does the cursor.

**Test.** `test_search_from_index_holds_for_later_runs_but_not_for_later_entries` in `tests/integration/test_resends_beyond_markers.py`.
