# Audit and recovery skipped a source beside an unrelated `log` directory

**Found by** an independent tester (a model) of the operator's tools. `--source rescue` held `log/rsync.txt`, the newest disk as `snapshots/r0`, and a lagging one as `disks/r2`.
`prepare` gave no warning, and the recovered ledger lacked 500 receipted transfers.

**Cause.** Any directory with a `log` subdirectory counted as a data directory during the search, so its `log`, `history` and `snapshots` were not searched.

**Fix.** Each of the three is searched if it is a data directory or an archive itself. Otherwise its subdirectories are, except `damaged`, `pieces` and `references`.

**Rejected.** Searching them like any other directory would make a replica's `history` a source of its own, and refuse its `snapshots`.

**Cost.** One more listing of those directories.

**Test.** `test_a_source_beside_an_unrelated_log_directory_is_not_skipped`.
