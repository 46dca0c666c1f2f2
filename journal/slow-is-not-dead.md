# Timeouts that follow measured progress

All figures are from single runs on a shared host with a load average of 50 to 100, or from the simulator. They show counts and multiples of a sync, not precise latencies.

## Slow disks

**Problem.** With syncs of 3 s there were 75 elections and no commit in 75 s. The leader stepped down after 6 s, and a commit needs up to four syncs. A candidate saves its vote before it asks
for others, so every replica stood meanwhile. With a slow majority, each read timed out after 2 s, and its retry waited for a later checkpoint.

| Option | Result |
|---|---|
| Exclude a replica's own pending sync | Not built. A fast leader waits for slow followers, so its own disk says nothing |
| Pause timers while a needed disk syncs | Not built. Under load that is always, so a bad leader would never be replaced |
| Use `LinkReport::sync_delay_microseconds` | Not built. It is the age of the running sync, a sawtooth that returns to zero |
| Send vote requests before the candidate's own sync | Not built. It changes the specification, and saves one sync of two |
| **Announce the longest recent sync, and add five times the quorum's** | Chosen. Normal disks send no notice, so an ordinary failover is unchanged. One liar counts only if every quorum needs it |

An election is extended only while some voter reports that it is saving a vote. A fixed extension would make each split vote cost five more syncs, and a stale measurement would delay a failover.

**Wrong guesses,** which an independent tester (a model) found. Voters that could not lead counted last, although draining ones co-sign. A leader whose disk hung was then part of the fastest quorum,
its allowance grew with its own stall, and writes stopped for good. Only full and recovering voters count last now. A handover fixed its deadline from a hang that had ended, so a failed successor
paused writes for 82 s. Every allowance is now evaluated when it is used, and one fast cycle of syncs ends it.

| 7 replicas, 2,000/s, real processes | Elections | Longest transfer | Longest read |
|---|---|---|---|
| All at 0.1 s | 0 | 4.5 syncs | 2.2 syncs |
| Four at 1.5 s | 0 | 6.3 syncs | 3.1 syncs |
| All at 3 s | 0 | 7.0 syncs | 2.0 syncs |

In the simulator, whose clients do not retry, the longest is 3 syncs. The excess was the client's: it left its origin after 2 s without a receipt, and sent the batch again.
On a later commit, with further changes to the client and the origin, it was 3.3 syncs for four replicas at 1.5 s, and 5.3 syncs and one election for all at 3 s.
Holding reads was not enough by itself either. The longest took 17 s until the client kept a slow attempt open, and 4.5 s afterwards.

## Slow links

**Problem.** A budget of 38 s deposed correct leaders on slow links, and gave bad ones 38 s. No function of the leader's own bytes separates the two, so followers now compare it with each other.

- The *sender* broadcasts the probe. If receivers requested it at different times, each would measure a whole uplink, which a leader shares among all.
- The *receiver* measures it. A follower with a slow downlink then sees no faster peer.
- The leader's rate is a median, so bursts do not raise it. Useless bytes at full speed end at 20 MiB without a commit.
- An origin's timer was a second budget of 38 s. It now pauses for twice the time that its bytes would need to a follower.

**Wrong guess:** that a factor of two, from two peers, would do. It did in the simulator, whose links share fairly. With real TCP (BBR, `htb` with a drop-tail queue on each uplink), a link serves
short probes one after another, so they overstated the fair share up to sixfold, and long flows reached only 60% of it.

| One batch of 2 MB, 7 replicas, uplinks of 5 Mbit/s, queues of 40 packets | Elections in 60 s | Settled |
|---|---|---|
| Release 1.2.0 | 2 | No |
| Factor 2, two peers | 10 | No |
| Factor 2, most peers, `peer_timeout_ms = 10000` | 6, and 1 | No, and after 59 s |
| Factor 4, and longer connection timeouts while a message progresses slowly | 1, and 0 | No |
| The same, and a slow frame may pause for 2.4 s | 0, and 0 | After 63 and 64 s |

The frame itself needs about 33 s. The rest is copies: the client moves to other origins, and followers that leave a relay subscribe again. Up to three of six followers still complained in these runs,
so a needless election remains possible. Each doubles the time before the next comparison, so a frame commits in the end.

## Full disks

A full voter now stores frames if every quorum needs a full disk and nothing has committed for an election timeout. The leader refuses writes in that state, so only frames in flight use the reserve.
A preallocated file of `max_uncommitted_bytes` was rejected: it would cost every test replica 256 MB. The rest of the log segment is preallocated already, and serves a disk that is entirely full.
If neither suffices, a majority cannot store a frame that may have a certificate. The leader then stays, and health names the disks.

## Omitted promotions and nonces

Followers forward both, as they do batches. A learner says in its `StorageNotice` whether it is backfilling, which only the leader knew. A learner that answers the followers but not the leader
is indistinguishable from an omission, so a promotion replaces at most one leader.

## 64 voters

| Change | Effect |
|---|---|
| A matrix of measurements, and only the eight farthest origins per candidate | Quadratic, and exact up to eight voters. With 47 voters, the leader's thread needs 13 ms per heartbeat instead of about 30. 64 voters still elected no leader in 60 s |
| Intervals of probes and surveys that grow with the replicas, and up to three times `peer_timeout_ms` | Not measured separately. 64 voters are healthy after 12 s, an idle follower uses 0.15 cores, and a killed leader delays transfers by 0.25 s |

## Changed fault tests

| Scenario | Change | Reason |
|---|---|---|
| `large_frame_commits_over_slow_uplinks`, `shared_block_commits_over_slow_links`, `origin_sends_large_batch_once_over_slow_links` | All uplinks are slow. The last allows for one probe per peer | With fast followers, the slow leader must now be replaced. `leader_that_imitates_a_slow_link_is_replaced_within_six_seconds` has the old setup |
| `leader_that_trickles_one_frame_after_another_is_replaced`, `leader_that_alternates_trickling_and_commits_is_replaced` | Smaller frames. The first has a limit of 8 s instead of 45 | The first of the old frames now ends the term, so they no longer tested the sum of delays |
| `leader_that_waits_for_a_learner_stays` | The learner gets no frames | It had caught up. That case now costs one election, as `bad_learner_deposes_only_one_leader` shows |
| `election_succeeds_although_every_sync_takes_seconds`, `false_backlog_notice_delays_complaints_about_a_large_batch_within_the_limit` | 15 s instead of 90, and 8 s instead of 42 | Stricter |
| `test_followers_replace_a_leader_that_omits_a_promotion` | It waits up to 100 s for the promotion itself, instead of 10 s for a complaint | A loaded host makes replication busy, which quadruples that timeout. The scenario `leader_that_omits_a_promotion_is_replaced` has a limit of 8 s |
| `test_repeated_large_batches.py` | Now the scenario `repeated_large_frames_on_slow_links_depose_no_leader` | It takes minutes on real processes |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Slow and full disks

A commit or an election needs two syncs in sequence, and each can queue behind another. So a replica whose syncs exceed a heartbeat interval tells its peers (`StorageNotice`),
and each derives *S*: the sync duration of the slowest voter in the fastest majority. With normal disks, *S* is zero.

| Timeout | Is extended by |
|---|---|
| The leader's and the followers' wait for a commit, a handover, and the leader's own stalled disk | 5 *S* |
| An election, while a voter is saving its vote | 5 *S*, up to 64 election timeouts |
| A read | 5 *S*, up to 256 election timeouts |

While every majority needs a disk below half of `min_available_disk_bytes`, the leader stays and refuses writes. Reads wait for the frames in flight, so the full voters
store those in the rest of that reserve, or of their preallocated log segment. If that is not enough, reads fail, and every replica's health names the disks.

### Slow links

Timeouts count the bytes that arrive, and not only whole messages. Each 4 KiB of an incomplete message restarts the timeout that waits for it,
so a sender counts as silent below about 9 KB/s. A replica tells its peers while a message on a frames channel takes over a heartbeat interval (`BacklogNotice`).
The sender decides how slowly it sends, so each extension has a limit:

| Timeout | Is extended while | Limit |
|---|---|---|
| A subscription's stall | The next frame, its blocks, or frames of an earlier subscription arrive | 20 MiB per frame, and twice as much after each stall |
| The wait for a commit, and followers' complaints about omissions | Nothing commits, and every majority of the responding voters includes one that reports a slow message | 20 MiB from one sender without a commit, or a faster candidate |
| An origin's resend and complaint | It has sent over 32 KiB, and a link between it and the leader is slow | Twice the time that those bytes would need to its fastest follower |
| A snapshot chunk or a history reply | Bytes from that peer arrive on the bulk channel | 512 election timeouts per message |

Once commits have waited for slow frames for 16 election timeouts (4.8 s), each follower sends a probe to all peers at once, as a leader sends a frame. Four seconds with commits restore one second of that time.
A follower complains only if the probes of most peers arrive four times as fast as the leader's frames, or if every majority needs a follower that complains. Each such replacement in a row doubles the 4.8 s.
So a leader that trickles its frames is replaced, and one on links that are slow for everybody stays.

A full link drops packets, and TCP then pauses. So a frame that has begun to arrive slowly may pause for eight election timeouts, and `peer_timeout_ms` is eight times as long while any message progresses slowly.
Heartbeats get no such allowance: if a majority misses them, raise `election_timeout_ms`. From 32 replicas on, `peer_timeout_ms` is doubled, and from 48 tripled.

If only one peer's link is slow, a replica uses another peer:

| Transfer | Moves when |
|---|---|
| Frames from a relay | A frame exceeds the stall timeout. A relay's partial frames count only for 128 election timeouts after another source was as slow |
| A snapshot chunk or a backfill | It exceeds its timeout, and another peer delivers 128 KiB four times as fast |
| An origin's oldest batch | It has waited three election timeouts, and a follower acknowledges 32 KiB within half of one. That follower gets a copy |

The last two use a `BandwidthProbe`. The pause after a probe is 16 times its duration, so it takes little of a link that is slow for every peer.
