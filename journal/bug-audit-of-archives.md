# The audit did not verify `--archive`, and let it hide a rollback

**Found by** independent testers (models) of the verdicts and of the operator's tools. An edited index of an evicted segment passed. So did a rolled-back
data directory whose co-signed entries were all archived.

**Cause.** `--archive` only supplied frames, from the first archive that had them, also beyond the end of the directory.

**Fix.** Each archive is replayed and checked like a directory, and compared with the directories. Every object must match the digest in its name, and a
segment before the last must have all three objects. A data directory ends where its own files do. A manifest whose certificate names an unknown
configuration is compared with the frames; that lead came from reading, and has no test.

**Cost.** Each `--archive` takes as much time and `TMPDIR` space as another directory. An archive in which an earlier upload is still incomplete fails the audit
until the upload is repeated. A receipt that only the archive holds is a problem, unless the archive is given as a directory.

**Tests.** `test_audit_checks_every_object_of_every_archive` and `test_an_archive_does_not_hide_the_rollback_of_a_disk`.
