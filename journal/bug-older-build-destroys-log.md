# An older build started on an upgraded ledger, and destroyed its log and signer state

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After format version 2 had activated, 1.0.0 started, moved every later frame to `damaged/` and overwrote the signer state
with "lost". On a majority, that ended the ledger.

**Cause.** The later formats looked like damage to 1.0.0, and nothing that it reads before its first write named a version.

**Fix.** `FormatGuard` runs before a frame, a snapshot or a signer state of a later version is stored, and at a start that finds one.
The released builds cannot change, so it uses checks that they already make (docs/storage.md, Older builds):

- The build of version 2 refuses an `identity` with an unexpected config key, and prints that key. The key carries the version, which today's build parses.
- 1.0.0 reads no `identity`. Its first write is `trace-anchor.tmp`, which from version 3 on is a directory.
- While version 2 is active, 1.0.0 must refuse and the build of version 2 must start, but both make the same checks of the key, the saved history, the trace and the anchor.
  Their one difference is that the second first rewrites an unreadable `identity`. So the signer's `identity` is a dangling link, and `trace-anchor.tmp` a link to that.
  1.0.0 cannot create a file through them. After the rewrite the second link resolves, so the build of version 2 removes it as a stale file, and nothing of the guard remains.
- `audit` and `recovery prepare` of both releases read no `identity`. A second independent tester (a model) showed that they took frames of version 3 for a torn write, and dropped receipts with status 0.
  They do refuse another version in a log file's header, so the header is rewritten in place before the file's first such frame. Its layout is unchanged.

A follower also converted its signer state when its own, possibly stale, view of its peers showed version 2, so a rollback before the
activation could lose that state. It converts once its log holds such a frame.

A `certified` of the next version, or a manifest of a later one, counted as damage. Both stop the start. `certified` has no checksum, so its other
values still count as damage: refusing them would let one flipped bit cause endless restarts, and `identity` stops a later build's directory anyway.

**Attempts that failed.** A version in the signer state or in the log's header stops 1.0.0 only after it has written to the trace, and the build of version 2 refuses those too.
The first guard for version 2 was a link named `halted`. The second tester showed that no build could then record a halt, so a replica restarted after an illegal step, also after a rollback to the build of version 2.

**Cost.** About six syncs, once, at the activation, and one more page write per log file. While version 2 is active, only the other two directories' `identity` shows whose ledger a replica belongs to.

**The tools of 1.0.0** took frames of version 2 for a torn write, and the build of version 2 refuses every log header that they refuse. So the guard of version 2 leaves a `.frames` file whose name is no index.
At the top of the data directory, that also stopped the tools of version 2. They skip it beside an entry that makes its directory look like an archive (`tests/upgrade/test_first_release_audit.py`).

**`cluster start --program`** could not start 1.0.0 on a local cluster with archives, because the cluster's configs have `history.allow_local_archives`. That release gets a copy without the key.
The first version asked every program for its version, and so hung on a wrapper script that ignores its arguments, as the fault suite's does. Scripts are not asked.

**What cannot be fixed.** 1.0.0 still starts on a replica of version 2 that today's build has not opened last, and on a data directory alone, beside a signer directory of its own.
In the first case only the two released programs have written to the directories, or the build of version 2 has removed the guard, and neither can change. Any guard that outlasts that build's start must pass its checks, which include all of those of 1.0.0.
Archives and data directories that today's build has never opened have no guard against the old tools, for the same reason.

**Tests.** `tests/upgrade/test_rollback_to_release.py`, `test_later_formats_are_refused_unchanged` and `DirectoryIdentityTest`.
The tester's script waits for `format_version` 2, which an upgrade skips since version 3; the upgrade test checks its promise directly.

A second independent tester (a model) found that a signer directory whose `identity` is that link passed as another replica's data directory. The link now identifies its kind.
`test_guarded_signer_directory_is_no_data_directory` shows it.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Older builds

Before a replica stores anything of a [format version](../docs/formats.md#format-versions), it leaves files that make every build that cannot read it
exit without a change. Until then, the previous build can run again. Do not remove these files. Every start writes those of version 3.

| Version | File | Refused by |
|---|---|---|
| 3 and later | The directory `<signer>/trace-anchor.tmp` | 1.0.0: "cannot remove" |
| | `identity` in the signer and data directories, whose config key ends with "of format version 3" | Every later build that reads less |
| | The header of each log segment that holds such frames | Both, and their `audit` and `recovery prepare` |

A build also refuses a snapshot whose `certified` or manifest has a later version. Nothing stops release 1.0.0 on a data directory that is paired with a signer directory of its own.
