# Regressions of the fixes for repeated recoveries

**Found by** an independent tester (a model), who compared 246d89d3 and 2a1f5b76 with the build before them. Nobody has reviewed the fixes below.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `prepare` refused the intact segment that repairs a found disk, and `--allow-damage` lost 1,375 receipted transfers | A lost change has the recovery's configuration number, so the segment's earlier checkpoints counted as discarded | Only checkpoints after the reader's last entry count | `test_an_archived_segment_repairs_a_found_disk_with_a_lost_change` |
| With the history of a discarded recovery, `prepare` silently resumed on that branch | The reader takes every unknown resume frame for a discarded one | `prepare` stops at a manifest whose term is above the salvaged ledger's, and over 65,536 above the base term of the last known recovery | `test_recovery_stops_at_the_segments_of_a_recovery_that_its_history_lacks` |
| With such a history, a revoked key replaced the current one | In a conflict, the key of `--history` always stayed | The sources' key stays if their own recovery has the higher base term. `losses` names every such conflict | `test_the_history_of_a_discarded_recovery_revives_no_rotated_key` |
| A `--snapshot` was ignored, and `--allow-damage` lost the entries after an early gap | A snapshot with a revoked certificate started only the replay of its own directory | It starts every source that has not resumed before the certificate | `test_recovery_copies_no_snapshot_whose_certificate_an_earlier_one_revoked` |
| `prepare` refused a data directory with `snapshots/backup/certified` | The search for nested sources rejects a lone snapshot | Below the `log`, `history` or `snapshots` of a directory with log files, it is ignored again | `test_a_snapshot_backup_inside_a_data_directory_is_accepted` |

**Cost.** After a recovery, `prepare` reads every manifest of its sources once more. If a recovery did not begin above the one that it discarded, `prepare` needs `--allow-damage` even with the current history.

**Limits, by reading.** Terms order two recoveries only if the later one knew the earlier. Otherwise the key conflict is still listed, but the unknown recovery may go unnoticed, as it does if no source has a manifest of it.
The audit has no such check, so with an outdated history it reads the branch of that history.
