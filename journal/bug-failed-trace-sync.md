# A failed trace sync charged the replica once the page cache was dropped

Found by an independent tester (a model) of storage.

**Symptom.** After a write error and a restart the verdict was `valid`, and after a remount `invalid`.

**Cause.** Linux marks the pages of a failed writeback clean. The next process read them from the cache and signed their digest, and its sync wrote nothing.

**Fix.** Unless the previous process stopped cleanly, a start writes the records of the last two segments again before it syncs them.

**Cost.** Up to 8 MiB of writes in such a start.

**Test.** `test_failed_trace_sync_charges_nobody_once_the_page_cache_is_dropped`.

## The last sync of a stop

An independent tester (a model) of this fix made the sync after the closing seal fail. The next start read the seal from the cache and rewrote nothing. A stop counts as clean only if the anchor's synced position reaches its end. Test: `test_failed_trace_sync_during_a_stop_charges_nobody_once_the_page_cache_is_dropped`.
