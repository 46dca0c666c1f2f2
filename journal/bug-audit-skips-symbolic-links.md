# Audit and recovery skipped what was behind a symbolic link

**Found by** an independent tester (a model) of the operator's tools, as a lead about `history/`. A search for the same mistake found the other cases.

| Link | How it showed | Cause | Fix |
|---|---|---|---|
| `history/`, or a directory below it | An edited segment was `VALID`. With the frames there, as after a backfill, a recovery resumed at entry 464 instead of 845 | `SegmentFiles` skipped links to avoid cycles, and the search for sources left `history/` to it | It follows these links, and remembers the canonical paths |
| A dangling source, `history/`, `snapshots/` or `log/damaged/`, as with a volume that is not mounted | `VALID` | `exists` and `is_directory` treat the link as absent | Both commands stop, and name the link and its target |
| `--snapshot DATA/snapshots` | `prepare` missed the certified catalog, which shows lost entries | `snapshots/..` is the parent of the link's target | It first tries the directory that has the link |
| A subdirectory of `--receipts`, or of a directory for `receipt verify` | Its receipts were not checked, and the audit was `VALID` | The recursive iterator follows no link by default | It follows them, and a dangling one is an unreadable receipt |

Links at `log/`, `snapshots/` and `snapshots/pieces/` were already read by the audit.

**Rejected.** Following every link in `SegmentFiles`: a link to another replica or to the parent would make foreign segments count as the directory's own. The search for sources already follows those links.

**Cost.** An unrelated dangling link in a searched directory stops both commands too. The two links that guard a signer directory are exempt. If a link's volume is lost for good, the operator removes the link, or works on a copy without it.

**Tests.** The five tests with `symbolic_link` in their names in `tests/integration/test_damaged_sources.py`.
