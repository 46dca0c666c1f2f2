# A full disk under the state directory stopped every command

**Found by** an independent tester (a model) of the banks' interfaces. It was a regression.

**How it showed.** `lemark transfer --reference` and `lemark status` failed, and the gateway did not start, if the state directory's disk was full or its database was damaged.

**Cause.** These commands read the bindings of resends. Even a read of a database with a write-ahead log creates a file, and only a missing permission led to the database in memory.

**Fix.** Every failure to open the database, except a lock, leads to the one in memory. [Markers](bug-resend-from-another-host.md) make that safe for payment files too.
It starts with the stored bindings, which SQLite can read without writing, so the UETR of a resend still does not pay. A damaged database counts as a lost one.

**Test.** `tests/integration/test_unusable_state_directory.py`.
