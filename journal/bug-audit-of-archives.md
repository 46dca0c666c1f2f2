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

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### What it checks

| Files | Verdict |
|---|---|
| A damaged log record or object, even if another copy is intact | Problem |
| A last log record that ends in zeros or has a zeroed sector, as after an interrupted write | Warning |
| Frames that end before later log records, `log/damaged/` or segments of the same directory | Problem, even if an archive has the missing entries |
| A gap in the log after the snapshot | Problem, also if an archive fills it, since a replica would discard the later files |
| Log files that overlap, as after a copy over older files | Problem, since a replica would discard the later files. A warning if the repeated frames are equal and precede the file in which the replay after the snapshot starts |
| An archived segment that lacks some of its objects | Problem, unless its upload may have been interrupted. So it is a warning for the last segment, and for missing frames that an audited disk holds, if no audited disk's catalog records them as archived |
| Entries that are absent from a log before its snapshot | Warning if an `--archive` supplies them; otherwise a problem |
| Entries that are absent from an archive | Warning if any other argument supplies them; otherwise a problem |

A certificate that a frame embeds is not under any root, so a forged one is a warning, and `recovery prepare` removes it from its copy.
