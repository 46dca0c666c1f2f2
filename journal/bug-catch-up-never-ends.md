# A returning replica fetched snapshot after snapshot

**Found by** a tester, under load, on a link with twice the log's bandwidth. In 277 s and four snapshots the replica was never closer than 1.5 million entries.

**Cause.** The choice compared only entry counts. Without payloads, the pieces that a snapshot changes are larger than the frames that it skips, and replication pauses during a fetch, so each installation met the threshold again.

**Invariant.** Every snapshot after the first of a catch-up has fewer bytes than the frames that it skips. The index then advances at least as fast as the link carries the log. `CatchUpPolicy` decides once the manifest and the key directory give the exact bytes.
No message has the size of the missing frames, so the policy uses the mean of the last 20,000 entries, and forgets it at each installation.

| Option | Outcome |
|---|---|
| Bytes alone | Rejected. On a fast link, execution limits the log: 20 million entries without payloads are fewer bytes than their snapshot, but would take an estimated minute |
| Start the download, measure its rate, and abort it | Not built. Up to 32 MiB of requested chunks would stay on the slow link |
| **Bytes, and one larger snapshot if frames wait for their execution** | Chosen. On three sites, the wrong first estimate from account openings cost 77 ms |

The rule alone made the first reproduction pass (caught up in 9 s, without a snapshot), but not a scenario with 1.25 times the bandwidth. Each of these also kept the lag from shrinking there:

1. **A false stall.** A replica that catches up commits only every 32 checkpoints, which took longer than the stall timeout, and a stall permits any snapshot. A new checkpoint now counts as progress.
2. **Changes of the source.** `CatchUpRouter` blamed its source for the lag that grew during the fetch, and for the steps of the commit index. Each change left a send window of frames on the link, which caused the next change: 19 MB were sent for 2.6 MB of log.
   It now compares appended entries, ignores a fetch, and counts a former source's frames as progress. Suspending the check while such frames arrive was tried first, and kept a follower with a slow source (`lagging_followers_leave_sources_that_send_too_slowly`).

The backfill shares the link too, so it now waits while the log lags and advances. That was found by reading.

**Tests.** The scenario `catch_up_ends_on_any_link_that_is_faster_than_the_log`, and `CatchUpPolicyTest`.
