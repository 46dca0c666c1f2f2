# After two losses, the backfill destroys the frontier of the later entries

**Found by** one failure of `test_entries_between_two_lost_frames_keep_their_receipts_or_their_frames` on a loaded host, whose logs were not kept, and then by reading.

**How it showed.** After a disaster recovery with two lost ranges, no replica rebuilt the intact entries after the second one, so the replicas stayed unhealthy and had no receipts for them.

**Cause.** `recovery prepare` passed the frontier after each lost range as a copy of the manifest that has it, under that manifest's own name. A replica read only the first such manifest, and replaced it when it rebuilt that segment.
That works if the frontier is at the manifest's start. It is at its end if the damaged segment was the last sealed one, or if the next manifest is lost too:

- The second manifest can then start between the two ranges. The backfill of those entries overwrote it before it was read.
- The first manifest can then start within its lost range. It was never replaced, so the second was never read.

The test meets the first case if r0's sealing, which falls behind on a busy disk, has just reached the second damaged frame when the cluster stops. That fits the 166 signed entries of the failure, but its files are gone.

**Fix.** `prepare` also writes the frontiers to `history/recovered-frontiers`, which no replica changes. The file needs no checksum, since each rebuilt segment is verified against its successor.
The manifests remain for a later recovery from that disk.

| Rejected | Why |
|---|---|
| Read all such manifests, and rebuild the newest range first | One transient failure of that range lets the older one overwrite its frontier |
| Name the manifest after the frontier's index | The audit correctly reports a manifest under another segment's name |

**Wrong guess.** 240 repetitions looked for a race in the backfill. It is deterministic, and only the files that the test's setup leaves depend on timing.

**Test.** Both cases of `test_frontier_at_the_end_of_a_damaged_segment_proves_the_later_entries` time out without the fix, at the same wait as the original failure.
