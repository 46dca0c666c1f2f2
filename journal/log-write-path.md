# How the log writes to disk

## Problem

Every checkpoint costs each replica one log sync before it may co-sign. With seven replicas on one disk, 250 checkpoints/s
and about 250 compressed bytes per transfer, the disk sees 1,750 syncs/s of 25 KB at 25,000 transfers/s, and of 250 KB at
250,000. The choices were buffered or direct I/O, and extents that are only `fallocate`d or already written.

## Measurement

A throwaway program: seven threads, each with its own 64 MiB file, looping over `pwrite` and `fdatasync` for 0.7 s or to
the end of the file. ext4 on a virtio disk, 32 cores, other builds running. Two rounds; latencies in ms; CPU is system time.

```
  24K buffered fallocated   7394 syncs/s    182 MB/s p50 0.90 p99 1.71 cpu 187 us/sync
  24K direct   fallocated   7363 syncs/s    181 MB/s p50 0.89 p99 1.93 cpu 155 us/sync
  24K buffered prewritten  11947 syncs/s    294 MB/s p50 0.55 p99 1.12 cpu 154 us/sync
  24K direct   prewritten  13614 syncs/s    335 MB/s p50 0.49 p99 0.93 cpu 76 us/sync
 256K buffered fallocated   4848 syncs/s   1271 MB/s p50 1.33 p99 2.45 cpu 247 us/sync
 256K direct   fallocated   4560 syncs/s   1195 MB/s p50 1.42 p99 2.93 cpu 168 us/sync
 256K buffered prewritten   8203 syncs/s   2150 MB/s p50 0.81 p99 1.47 cpu 193 us/sync
 256K direct   prewritten   7365 syncs/s   1931 MB/s p50 0.92 p99 1.61 cpu 112 us/sync
2048K buffered fallocated    711 syncs/s   1492 MB/s p50 8.38 p99 15.65 cpu 5057 us/sync
2048K direct   fallocated    847 syncs/s   1776 MB/s p50 7.29 p99 15.51 cpu 382 us/sync
2048K buffered prewritten   1535 syncs/s   3219 MB/s p50 4.63 p99 8.56 cpu 654 us/sync
2048K direct   prewritten    979 syncs/s   2054 MB/s p50 6.12 p99 12.59 cpu 353 us/sync
  24K buffered fallocated   7479 syncs/s    184 MB/s p50 0.91 p99 1.74 cpu 166 us/sync
  24K direct   fallocated   6994 syncs/s    172 MB/s p50 1.00 p99 2.07 cpu 151 us/sync
  24K buffered prewritten  13766 syncs/s    338 MB/s p50 0.48 p99 0.90 cpu 132 us/sync
  24K direct   prewritten  13720 syncs/s    337 MB/s p50 0.48 p99 0.97 cpu 73 us/sync
 256K buffered fallocated   4441 syncs/s   1164 MB/s p50 1.50 p99 2.97 cpu 246 us/sync
 256K direct   fallocated   4025 syncs/s   1055 MB/s p50 1.70 p99 3.57 cpu 184 us/sync
 256K buffered prewritten   7233 syncs/s   1896 MB/s p50 0.92 p99 1.66 cpu 193 us/sync
 256K direct   prewritten   7500 syncs/s   1966 MB/s p50 0.90 p99 1.60 cpu 111 us/sync
2048K buffered fallocated    787 syncs/s   1650 MB/s p50 5.62 p99 15.97 cpu 3711 us/sync
2048K direct   fallocated    730 syncs/s   1532 MB/s p50 8.34 p99 24.81 cpu 438 us/sync
2048K buffered prewritten   1508 syncs/s   3163 MB/s p50 4.31 p99 7.44 cpu 715 us/sync
2048K direct   prewritten    797 syncs/s   1670 MB/s p50 7.78 p99 18.45 cpu 422 us/sync
```

## Decision: buffered writes into fallocated segments

- Direct I/O gains no throughput or latency at 24 KB and 256 KB. It saves 15 to 80 us of CPU per sync, under 2% of a core
  at 250 syncs/s. It would need padding or rewriting of the last block, and lagging followers would be served from disk.
- Written extents save 0.4 to 0.8 ms per sync, because no extent conversion has to be flushed. But the log is history and
  is not recycled, so each segment would first be written with zeros. That doubles the bytes, which costs more than the 1.5 to
  2.1 times the bandwidth that it gains, and 0.5 ms is 1% of the latency target. The signer's state file is overwritten in
  place and gets this gain for free.
- The fallocated, buffered case sustains 4,400 syncs/s and 1,160 MB/s at 256 KB: 2.5 times what 250,000 transfers/s need.
- I expected direct I/O to win on large writes. It wins only on CPU: at 2 MB, buffered writes to new pages cost 3.7 to 5 ms per
  sync against 0.4, while buffered writes in the written-extent case cost 0.7. I did not isolate the cause; the first touch of
  guest memory is the likely one. So the log evicts a segment from the page cache when the second segment after it starts.

## Stale records

A checksum chained to the previous record is the usual guard against a stale record behind a torn one. It does not work here:
the leader resends the identical frame, the chain is whole again, and the stale record is valid. The log instead truncates the
file, syncs, and preallocates again, which costs one more sync per truncation and per start.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Log

A segment is preallocated with `fallocate` to at most 64 MiB. The size differs by replica, so that a majority never starts one at once. It is written through the page cache, and one
`fdatasync` covers all records that were appended since the last. A segment is synced and trimmed before the next one is created,
and the directory is synced before a new segment is used. After a failed write or sync, the replica stops.

### Start

`lemarkd` first syncs every file in its three directories, and their ancestors, since a restore may have left them only in the page cache.
The replica then replays the log from the segment that holds the first entry after its snapshot. If the snapshot is unusable,
it [waits for a peer's](../docs/snapshots.md#damage).

| Found | Action |
|---|---|
| Zeros after the last record | The log continues there |
| A torn, damaged or unreadable record, or one that the replica rejects | The log ends before it. The rest of the segment and all later segments move to `damaged/`, each with a warning |
| A segment that does not continue its predecessor | It and all later segments move to `damaged/` |
| An unknown format version | The replica refuses to start and changes nothing |

### Truncation

Later segments are removed from the highest down, with a directory sync after each. The segment that holds the cut is
truncated and synced before it is preallocated and written again. So a crash leaves a prefix of the old log or of the new
one, and a removed record never reappears behind its replacement.
