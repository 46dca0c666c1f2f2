# Exporting to PostgreSQL exactly once

A bank that wanted its payments in a database had to write a consumer of the feed, and get the cursor, failovers and disaster recoveries right.

## One invariant

Every transaction that changes a row first updates the row of `export_state`, on the condition that it still has the cursor and the epoch from which those rows were read.
Any failure ends the session, and the next one starts from the stored cursor. So a kill, a commit of unknown outcome, a database that loses its last transactions and a second exporter need no case of their own.

| Alternative | Why not |
|---|---|
| An advisory lock for the whole session | An idle session of a dead host blocks the standby, and the lock does not notice a database that was rolled back |
| `INSERT ... ON CONFLICT DO NOTHING` | It excludes `COPY`, and hides repeats without preventing gaps |
| One connection per table | The tables would commit separately |

An exporter that is stopped with SIGSTOP inside a `COPY` keeps the row lock, since that session is not idle. The standby waits until it resumes or its connection ends.

## Revoked rows

The first design decoded the stored cursor under the new history, and took the resume cursor. That fails if a second recovery discards the first: the cursor is then unknown,
or in one case of 47 it decodes to a huge index, which would have revoked nothing. A row is now valid exactly if its cursor equals the one that its index has under the current history. No stored cursor is decoded.
The key is `(entry_index, epoch)` and not the cursor, because a third recovery can bring back entries under their old cursors.

The test of a lost range found that a feed reported an abandoned segment as a retryable error if the catalog still had its record, so the export retried for ever. The feed scan now reports the loss.

## Speed

Three replicas, `lemark bench --uuid-references` with pacs.008 payloads of 1 KB, and PostgreSQL 15 with fsync, 1 GB of shared buffers and `max_wal_size` of 2 GB all shared one host with 32 cores.
Other work kept its load average between 38 and 78, so the runs are not comparable in detail. Each exported a backlog of 520,000 entries, and the tables fitted into memory.

| Entries/s | Text `COPY` (one run) | Binary `COPY` for payloads and receipts (four runs) | Exporter's CPU per entry | Bytes per entry |
|---|---|---|---|---|
| Entries only | 68,800 | 69,600, 56,000, 65,700, 66,100 | 10 µs | 440 |
| With payloads | 36,800 | 42,600, 29,800, 45,200, 45,600 | 32 to 41 µs | 1,600 |
| With payloads and receipts | 24,500 | 31,600, 27,700, 30,800, 35,600 | 35 to 45 µs | 3,300 |

With all three tables and 25,000 transfers/s for 20 s, the newest row was 0.1 to 0.35 s old at a load average of about 45. In a second run, at over 54, it fell behind by 5.6 s, and with text `COPY` by 3.5 s.
So that case has little headroom. The exporter's work is spread over several threads, and the database's runs in one process, which is the likely limit.
Not measured: tables whose two indexes on random references exceed the database's memory.

## Rejections in the metrics

Counting at the origin's answers would count replays and miss the scheduler's rejections. So the pool lists a frame's rejected outcomes while it hashes the leaves, from results that it decoded anyway,
and the commit visits that list. In a profile of a replica at 25,000 transfers/s, the two functions that have the new code took 0.07% and 0.01% of the samples, and all calls of `find_frame` 0.19%.
