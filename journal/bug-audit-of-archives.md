# The audit did not verify `--archive`, and let it hide a rollback

**Found by** independent testers (models) of the verdicts and of the operator's tools. An edited index of an evicted segment passed. So did a rolled-back
data directory whose co-signed entries were all archived.

**Cause.** `--archive` only supplied frames, from the first archive that had them, also beyond the end of the directory.

**Fix.** Each archive is replayed and checked like a directory, and compared with the directories. Every object must match the digest in its name, and a
segment before the last must have all three objects. A data directory ends where its own files do. A manifest whose certificate names an unknown
configuration is compared with the frames; that lead came from reading, and has no test.

**Faults of that fix**, found by an independent tester (a model) of it.

| Case | Cause | Fix | Test |
|---|---|---|---|
| An archive without all, or the last many, of its frames objects, indexes or manifests was `VALID` | A segment counted as lost only before a complete one | Only the last segment is excused by its position. An `--archive` without segments is a warning | `test_an_archive_whose_last_segments_all_lack_an_object_is_invalid` |
| An untouched ledger was `INVALID` after a kill during the upload of a backlog (a regression) | Position does not show whether an upload was interrupted | The disks' catalogs do: a segment without frames is a warning if a disk holds it and none records it as archived | `test_an_interrupted_upload_of_a_backlog_is_a_warning` |
| With `--archive`, a backup without log files was `VALID` | The entries that its manifests showed were taken from the archive without a finding | That is a problem from the first index of the last log file on. It costs a recovery nothing | `test_an_archive_does_not_hide_missing_log_files` |

The audit cannot check a catalog's MACs. An edited catalog can turn that problem into a warning, but only for entries that the replay has verified.

**Cost.** Each `--archive` takes as much time and `TMPDIR` space as another directory. An archive in which an earlier upload is still incomplete fails the audit
until the upload is repeated, unless a disk that awaits it is audited too. So does an interrupted refill of a replaced archive. A receipt that only the archive holds is a problem, unless the archive is given as a directory.

**Tests.** `test_audit_checks_every_object_of_every_archive` and `test_an_archive_does_not_hide_the_rollback_of_a_disk`.
