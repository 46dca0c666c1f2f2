# One slow peer held a transfer that other peers could serve

**Found by** an independent tester (a model) of the [fix for slow links](bug-slow-link-deposes-leaders.md), which had caused all four cases.

| Slow link | Effect | Release 449eaa9 |
|---|---|---|
| From a relay to a follower that the majority needs | 5,109 of 12,000 payments timed out | None |
| From the source of a snapshot | 185 s | 4 s |
| From the first peer of a backfill | Over 60 s | 3 s |
| From an origin to the leader | 30 s for one batch | 2.3 s |

**Cause.** The timeouts that came to count bytes had also been the only way to change to a better peer.

**Fix.** A relay's partial frames count only after another source has been as slow, and a follower returns to its relay only between frames. In the other cases `BandwidthMonitor` probes
the other peers, and the transfer moves if one is much faster. The rules are in [Slow links](../docs/architecture.md#slow-links).

Counting bytes only after every peer has failed once was rejected: if the replica's own link is slow, each failure leaves megabytes queued on it.

**Cost.** Two messages of format version 3; a peer of an earlier release is not probed. A follower with a slow downlink receives one frame twice. Confirmations of skipped results still wait for a slow peer,
because leaving it out would weaken them. If the faster peer lacks the history, a backfill repeats the segments in progress after each one that it installs.

**Tests.** In `tests/scenario/scripts/slow_link_scenarios.cc`: `follower_leaves_a_relay_with_a_slow_link`, `snapshot_transfer_leaves_a_slow_source_for_a_fast_one`,
`backfill_leaves_a_slow_peer_for_a_fast_one` and `origin_bypasses_its_slow_link_to_the_leader`.

**Review of the tests.** Three independent testers (models) compared the tests of slow links and mixed versions with their earlier forms, the expected failures.

| Test | Verdict | Result |
|---|---|---|
| Large batch | Weaker: one batch, not repeats for 60 s | The earlier form still fails: after 41 s the leader has used its 128 election timeouts, and is replaced. That limit is what replaces a trickling leader, so it stays. `tests/known_issues/test_repeated_large_batches.py` shows it. The passing test does not compare terms, because placement may hand over on a loaded host |
| Both catch-ups | Weaker: 120 s, not 12 s, and one election timeout was halved | The election timeout is restored. On a loaded host the follower needs 6 to 8 s, and the site 16 to 17 s, which misses 12 s. Their limits are 30 and 60 s |
| Snapshot | Stricter | A scenario adds the case of one slow peer |
| Slow links of members | Weaker: 30 s | 15 and 14 s are restored |
| Rollback before the activation | Two found it as strict, and one weaker | It watches for 60 s again |
| Ordered batch after the last upgrade | Two found it weaker: 12 s, and it does not reach the follower's wait for its leader | 5 s are restored, and a new test blocks both directions |
