# Recovery and audit took damage for the end of the ledger

**Found by** independent testers (models) of the operator's tools and of the verdicts.

| Case | Effect |
|---|---|
| A flipped bit in the last log file | `prepare` kept 500 of 5,000 receipted transfers, and the audit said `VALID` |
| A missing or empty frames object | Both ignored every later segment, without a message |
| One damaged object in each of two archives | `prepare` did not take the other archive's copy |
| Records under `log/damaged/` | Nothing read them |
| A flipped bit in an embedded certificate | `prepare` copied it, and the other new replicas refused the frame for good |

**Cause.** Their shared reader stopped at the first bad record, checked no object's digest, and never looked for files beyond the point where it stopped.

## Fix

A record's checksum is valid at one offset only, so the reader searches for the next intact record. Only a last record with a zeroed or missing part
counts as torn. A gap is filled from intact segments, then from other logs and `log/damaged/`, and last from a damaged object, which needs consent.
At its end, the reader asks the directory's files how far the ledger goes (`known_entries.cc`). `prepare` stops at a loss and names the entries; with
`--allow-damage` the proposal file lists them. It also removes an embedded certificate that does not verify.

The reader also skips frames that overlapping log files repeat, as after a restore into a directory that was not empty (`test_recovery_reads_past_overlapping_log_files`).

**An attempt that failed.** The name of the last log file first counted as proof of the entries before it. A name has no term, so a disk on a branch that an
earlier recovery had discarded stopped the next recovery. It now counts only if that file has no frame.

**A regression**, found by an independent tester (a model) of the fix. The audit called an archive `INVALID` while replicas uploaded to it: the reader took the known entries from a new listing,
and their copies from an older one. It lists the copies again, and reports a loss only if that yields no frame. `GrowingArchiveTest` shows it.

The same kind of tester found two more cases:

| Case | Cause | Fix | Test |
|---|---|---|---|
| `prepare` stopped at a damaged last record that two other disks had intact, and `--allow-damage` listed a false loss (a regression) | Damage counted as bypassed only if the same log had a later frame | It also does if the record is a certificate, or once frames of as many bytes from other files have continued the ledger | `test_a_damaged_last_frame_needs_consent_only_without_an_intact_copy` and the next two |
| `--source PARENT` kept 500 of 3,300 receipted transfers without a message, and the audit ignored a damaged archive (also in 449eaa9) | Once one child had a log, every other child was dropped | `source_directories.cc` finds data directories and archives at any depth, also for `--archive`, and refuses a part of a data directory | `test_a_parent_directory_stands_for_every_source_in_it` and the next |

The simulator's disaster test excuses a surviving disk whose replay ends early. The new reader's messages had widened that to damaged and short logs; it is limited to missing segments.

## Cost

- Damage at the end of a log needs `--allow-damage` unless another disk's frames, alone or with its certificate records, have exactly that size (`test_damaged_log_tail.py`). If the two disks wrote different certificates there,
  the remaining bytes could as well have been a receipted frame that only this disk had. Nothing can show otherwise, so `prepare` stops.
- A power loss can leave a hole in unsynced records that intact ones follow. That looks like damage, so it fails the audit and needs `--allow-damage`.
- A flipped bit in the last record is only a warning if that record ends in a zero byte, or if it enlarges the record's size.
- An archive whose last segment lacks its frames gets only a warning, since an interrupted upload leaves the same files.
- A replica can upload a segment before its predecessor is in any archive, if that one's upload fails or it is still being backfilled. If every disk is lost in that moment, the gap is real, and `prepare` stops at it.
  The tester's script for two damaged archives assumes no such gap, and so failed in 2 of 14 runs on a loaded host; in the run whose objects were listed, both archives lacked the range.
- A proposal file with losses has version 2, which older builds refuse. Signatures do not cover the list: that would change the format of the ledger and of every verifier.
- `prepare` verifies each embedded certificate that it copies, on one thread.

## Tests

`tests/integration/test_damaged_sources.py` has each case. `test_random_damage.py` flips, zeroes, truncates and removes files by seed, and compares the result with its own
parser's list of intact frames; `LEMARK_DAMAGE_SEED_COUNT=300` passed. It found that the audit ignored several fields of a local manifest, which it now checks.

A further independent tester (a model) found that a deposed leader's longer tail passed as the copy of damaged last records, so `prepare` dropped a receipted transfer without consent. The copy must now have exactly their size.
`test_prepare_stops_at_damaged_receipted_entries` shows the fix. Another branch's frames of exactly that size [needed another](bug-stale-tail-replaces-damage.md).
