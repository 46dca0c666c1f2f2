# The check of references read catalog pages from the archives

**Found by** an independent tester (a model) of the history, by reading. A unit test showed the reads; no process was run with hung archives.

**Cause.** The check runs on the threads that verify frames, and searched the catalog for the segments of a period. A replica that has just adopted the catalog fetches its pages on demand, so a hung archive could hold those threads.

**Fix.** The check uses only the catalog's entries in memory, and counts a page whole.

**Cost.** While the filter is being built, a page that is partly in the period makes the check incomplete, so the client looks the reference up.

**Test.** `SharedCatalogTest.CheckOfReferencesReadsNoAdoptedPage`.
