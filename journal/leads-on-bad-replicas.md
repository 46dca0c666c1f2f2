# Leads on bad and slow replicas

Independent testers (models) suspected these from the code. The tests are scenarios, unless a file is named.

| Lead | Result | Test |
|---|---|---|
| A catch-up source trickles and claims `is_lagging` | Its claim postponed the follower's return to the leader, so only the check every 16 election timeouts left it. A follower now leaves a source that reports a lag | `follower_leaves_a_source_that_claims_to_lag` |
| A leader alternates trickling and commits | Refuted. Its allowance refills at a quarter of the rate, so it is replaced if commits wait for more than a fifth of the time. Below that it is a correct leader with occasional large batches | `leader_that_alternates_trickling_and_commits_is_replaced` |
| One slow peer slows a backfill's confirmations | The peers were asked in a fixed order. One that takes over an eighth of the timeout is now asked last | `backfill_asks_a_slow_peer_last_for_confirmations` |
| Three attacks counted no attempt under load | They edit a `FrameDelivery`, but with shared blocks a replica sends a `CompactFrame`. They now make it send whole frames. `flood_uncommitted_frames` also counted only withheld certificate notices, which shared co-signatures make rare | `test_an_attack_on_frames_is_attempted_although_blocks_are_shared` |
| The fallback of `select_successor` ignores `can_lead` | With every candidate in its backoff, it chose a draining voter. It now prefers one that has caught up and can lead | `successor_in_its_backoff_is_preferred_to_a_draining_one` |
| A leader with a starved pool stays | It stayed until its followers complained, and for good if only its own clients waited. It now resigns once a job of the write path has waited for 8 election timeouts, if it sees no general load and a candidate is ready | `leader_with_a_starved_pool_hands_over` |
| A leader that cannot read its log does not hand over | An I/O error now causes a handover, as a failed checksum does, unless the history has the frames. A missing file causes none, and needs none: the follower moves to another source | `leader_that_cannot_read_its_log_hands_over`, `follower_catches_up_although_the_leader_has_lost_a_log_file` |
