# A database that failed after opening stopped payment files

**Found by** an independent tester (a model) of the markers.

**How it showed.** A disk that filled under a running gateway stopped every ISO 20022 file. Damaged later pages also stopped `lemark transfer`.

**Cause.** The database in memory replaced only one that failed at opening.

**Fix.** A binding that fails with an I/O error, or a lookup that meets a damaged page, is repeated in a database in memory, which the markers coordinate with the file as they do another host.
Each later request tries the file first, and a lookup of a binding reads both.

**Cost.** The first such file reads the feed again. Bindings on damaged pages are unknown until their markers are read, and so are those in memory to the files that follow once the disk has space.

**Test.** `test_commands_continue_if_the_database_fails_after_opening`.

## A copied binding overrode a marker

**Found by** an independent tester (a model) of a bank's use. The database in memory copied a binding whose marker had never committed, or was revoked, and paid under it beside another host's payment of the same `MsgId`.
The copy lacked the queue that makes such a binding yield. A copy cannot execute, and any marker of its message replaces it.
Test: `test_binding_without_a_marker_yields_to_a_marker_in_memory_too`.
