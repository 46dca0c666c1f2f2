# Backing up a running replica

A backup meant stopping a replica and copying its directory, in full each time. A copy of a running one can mix two snapshots, miss a trimmed log file, or hold a tail that an election then replaces.

| Option | Verdict |
|---|---|
| Copy files in a safe order, and audit the copy | Each of sealing, eviction, trimming and truncation needs its own argument. The last log file, of 64 MiB, is new each time |
| Have the replica stream a backup over gRPC | An operator's key reads no transfer, and the replica would need a new path with its own flow control |
| Hard links as a frozen view | They write to the data directory, outlive a killed backup, and do not freeze the active log file |
| **Copy content, and prove it** | Chosen |

## The invariant

A manifest is written only after its frames hash to the root of a verified certificate, and every new piece has matched its digest and been read back. So a race with the replica can only fail an attempt, which is then repeated.
Frames through a certificate are never truncated. Open descriptors keep removed pieces and log files readable, and the kernel releases them if the process dies.

The frames start after the snapshot or after the archived prefix, whichever is earlier. The log has no frontier there, so it comes from the snapshot, from genesis, or from the manifest of the last archived segment, if need be out of an archive.
It needs no trust. Each chunk stores its own, so the next backup drops the chunks that are archived by then, and hashes only the new frames. Reaching the new root also proves that the old backup is a prefix.

`verify` restores and runs the audit's replay, so it tests the code that a recovery uses. It does not read the archives, and says so.

## Measured

Three replicas ran at 25,000 transfers/s for 40 s on one overloaded host, with no local retention, a snapshot every 20,000 entries and three changes of leader. 15 backups were killed at random times within their first 0.3 s.

| | |
|---|---|
| 46 incremental backups | None failed. Median 0.29 s, at most 0.45 s |
| The last one under load | 25 MB written, of 132 MB |
| A full backup afterwards | 129 MB in 1.3 s |
| `verify` of every second backup | All 24 valid, in 0.5 to 2.6 s |
| `lemark audit` of the restored last one, with an archive | Valid, 1,020,000 transfers |

Not measured: a snapshot of hundreds of gigabytes, and a remote bucket.

## Left out

`Archive` cannot delete, which also suits Object Lock. So a location only grows, by every piece that merges have rewritten: 845 MB for those backups.
Unarchived entries on both sides of a lost range would need a second proof, so such a backup fails.
