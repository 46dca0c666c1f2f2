# Tests that failed now and then

CI refused two submissions for three of these, and the others failed once on a loaded host. The runs below had a load average of 70 to 130 on 32 cores, from builds.

| Test | Wrong part | Cause | Shown on purpose |
|---|---|---|---|
| `test_site_catches_up_after_an_outage_although_the_leader_has_a_slow_uplink` | The product | [Below](#a-follower-stays-with-a-slow-leader) | At least 11 of 24 runs took over 50 s |
| `test_receipts_survive_power_losses_and_the_checker_finds_planted_stream_bugs` | The test | It partitioned four from three while one of the four was rebooted and unconfirmed. Those four are no quorum, by the specification. That fault now first waits for the confirmations | CI's log shows it: r0 started 2 s before the partition |
| `test_expired_status_survives_a_later_use_of_the_reference` | The test | Its setup cuts r0 off, and then stops the others. Their connections timed out first, so they elected a leader without r0's entry. The setup now raises `peer_timeout_ms` with the election timeout | 1 of 24 runs, whose trace shows the election |
| `test_bucket_with_a_private_authority_and_errors_of_status_200` | The test | A marker's write is never repeated after an ambiguous error, by design, and the mock failed every new name. The test passed only if nothing was uploaded meanwhile. It now requires an upload, and the mock throttles markers with `SlowDown` | Waiting for the upload hangs it with the old mock |
| `test_lookups_leave_a_slow_site`, `test_lookups_leave_two_slow_sites`, `test_large_list_settles_at_1_mbit_per_second`, `test_slow_link_carries_no_discarded_pages` | The proxy | It slept for each chunk of 10 ms under a lock, so every late wakeup lowered the link's rate. It now keeps a virtual clock, as `LimitedLink` does. Their limits are unchanged | One connection got 97% of the rate, and 47% beside a busy thread. Now it gets 100% and 88% |

## A follower stays with a slow leader

Of three lagging followers, the lowest stays with the leader. In this test the leader's uplink has little or no room, depending on how many clients use it as their origin.
That follower's lag then grew for 32 s, until its first check, or shrank too slowly to end at all. The other two caught up from peers within 2 s.

| Rule | Durations of this test in 20 runs, in s | A follower with a slow downlink |
|---|---|---|
| Before | Half of them over 50 | |
| Leave the leader once a follower that lagged at the same time has caught up | 16 to 35, 47, 51. The last to start had not yet selected a source | |
| Leave the leader unless the lag halves in 2 election timeouts | 18 to 29 | 21 to 42 s instead of 13, and 4 of 40 runs of both tests failed: a move wastes the frames in transit |
| **Leave the leader once any follower that lagged lately has caught up** | 14 to 18 | 13 to 15 s |

A brief backlog at the first check now postpones the selection, where it cancelled it. A follower that lags alone still stays with a slow leader while its lag shrinks.
`follower_leaves_the_leader_once_others_have_caught_up_from_peers` fails without the rule.

**Wrong guesses.** A review suspected that the two higher followers miss their selection, and that the proxy lacks the interpreter lock. The counters showed both leaving in every slow run.

## New tests of release 1.4.0

| Test | Cause | Fix |
|---|---|---|
| `test_flagged_payment_gets_a_report` | Its setup waited for healthy replicas after it had deleted a segment. A replica whose scrub noticed that first never became healthy, which is correct | It waits for a read of a balance |
| `test_systemd_unit_does_not_restart_after_a_refused_pin` | The gateway listened on its default port, which another test had reserved | It uses free ports |
| `test_member_with_a_token_connects_while_its_clock_is_two_hours_behind` | This expected failure required `certificate expired`. The error names only the last attempt, which the deadline once ended first | The same read must succeed with the right clock, and time out with the wrong one |

The first two keep their assertions. All three were [reviewed](changed-tests-of-version-5.md#second-review).

`test_entries_between_two_lost_frames_keep_their_receipts_or_their_frames` failed once, for a [bug of the product](bug-backfill-replaces-frontier.md).

## Repetitions

The host had load averages of 70 to 190 on 32 cores. The code under test included the new backlog handling of both clients, except in the first three rows.

| Test | Passed |
|---|---|
| `test_site_catches_up_after_an_outage_although_the_leader_has_a_slow_uplink` | 20 of 20 |
| `test_bucket_with_a_private_authority_and_errors_of_status_200` | 20 of 20 |
| `test_expired_status_survives_a_later_use_of_the_reference` | 20 of 20 |
| `test_receipts_survive_power_losses_and_the_checker_finds_planted_stream_bugs` | 20 of 20 |
| `test_lookups_leave_a_slow_site`, `test_lookups_leave_two_slow_sites` | 20 of 20 each |
| `test_slow_link_carries_no_discarded_pages` | 20 of 20 at each rate |
| `test_large_list_settles_at_1_mbit_per_second` | **19 of 20,** and 24 of 24 after [a fix of the Python library](bug-poll-before-upload.md) |

All of `tests/fault` passed seven times, on three commits.

## The mock's nearest replica

`SubmitTest.SilentOriginIsReplacedAndGetsNoRetries` failed in 1 of 11 runs of `client_test`, since r0 got no batch at all. The tests of that fixture assume that r0 is the origin.
But each mock replica has its own thread, and a client correctly leaves a replica whose status is 70 ms later than the majority's. Each status of the nearest replica now permits one of every other,
unless a test has stopped, silenced or delayed it. No assertion changed. Three of these tests, run together on two busy cores, failed in 9 of 500 runs before, and in none of 500 after.

## A wait that waited for nothing

`FakeClock.start_replica` left its replica among the stopped ones, so `wait_until_healthy` skipped it, and the teardown accepted its exit. It no longer does.
One such wait in `test_clock_steps.py` is removed: its r0 is 10 days behind the ledger, and never became healthy.

**Unexplained.** `test_small_steps_of_running_replicas_expire_no_transfer` once found no leader for 120 s, and its logs were not kept. Its rolling restart lacked the wait for health.
But 30 repetitions on two busy cores and 58 such restarts on one core all had a leader, so that is not shown to be the cause. An exit of a replica would now fail the teardown with its log.

## Beside a load average of 200

`test_many_flagged_messages_with_equal_content_are_matched_in_linear_time` passed its command's timeout of 120 s once. Under similar load it then took 43 s, and 55 s with the earlier programs. It is unchanged.
`test_recovered_ledger_passes_audits_and_the_next_recovery` [failed twice](bug-audit-after-fork.md#open-new-replicas-stayed-unhealthy-once), for an unknown cause. It passed 24 of 24 later runs, twelve at a time.
