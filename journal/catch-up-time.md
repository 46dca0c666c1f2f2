# Where the time of a catch-up goes

**Problem.** A replica that was 20 million transfers behind needed 34 s in release 1.3.0, and 10 s in 1.1.0.

**What a profile showed.** With 5 million `batched` transfers, 720 MB of a snapshot of 1,224 MB were the sealed segments of the matching horizon, which 1.1.0 did not have.
One thread read, hashed and indexed them after the last piece had arrived: 4.2 s of CPU, of which half was page faults and copies. Every restart paid the same.

| Change | Gain by itself |
|---|---|
| Each sealed segment is loaded by its own worker, into an index of the right size | The 4.2 s are divided among up to 12 workers, also at a restart |
| Accounts and tables are fetched first, and loaded while the runs arrive | On two cores, the time from the last piece to the installation fell from 4.2 s to at most the 1.2 s between two samples |
| Larger pieces are requested first | Not measured separately. One sender supplies a whole piece of up to 60 MB |
| The backfill waits while the log lags, and the source [stays the same](bug-catch-up-never-ends.md) | Not measured separately |

## On three sites

`T8-lag-20m`, one run with the first three changes and the waiting backfill, on machines of 8 cores. The 34 s are from other machines, so the two runs do not isolate the changes.

| Phase | Seconds | Limit |
|---|---|---|
| Start: the own snapshot and log | 1.2 | Replaced by the fetch, so 0 in principle |
| Announcements, the manifest, and the choice | 0.4 | One election timeout, 0.3 |
| 2,593 MB in 490 pieces from four peers, with the load | 4.6 | 2.8 at 230 MB/s per connection |
| The log since the snapshot, under 25,000/s | 2.0 | About 0.5, at 2 us of execution per entry |
| **Caught up and voting** | **8.2** | 3.6 |
| Backfill of 20 million entries, until healthy | 37 more | 28 over one connection |

The live p99 was 58 ms.

## Not built

- **Skipping members' signatures in certified frames.** They are most of the 13 us of CPU per `bank` entry. But a frame below a certified index is known to be the certified one only once the roots match, and the replica co-signs before that.
- **A backfill from several peers.** It uses one, so that a wrong segment identifies its source. The replica votes and serves meanwhile.
- **Hashing chunks without joining them.** The copy and its page faults are about a third of the CPU of storing a piece.
