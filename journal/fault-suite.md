# The black-box fault suite

## Problem

The simulator and the validator were written with the server, so they can share its misreading of a promise. They also skip
sockets, TLS, gRPC and threads. The fault suite was written from the promises and the user documentation, before reading
the server's source.

## What the checker compares

| Option | Verdict |
|---|---|
| A general linearizability search | Not built. Receipts state the serial order, so sorting and bisecting suffice |
| The client libraries as the only clients | Rejected. They send `min_commit_index` and fail over, which would hide a stale replica |
| Raw calls to every replica, in the record format of `lemark bench` | Chosen. One checker reads both kinds of record |

A bench record takes 2.6 KB per transfer, or 15 GB for 4 minutes at 25,000/s. So only part of the bench load is
recorded, and a second bench on other members checks its own answers. The first limit was 500 transfers/s, whatever the run's
length. It is now a count, 500,000 by default, because the cost is per transfer: for 1,000,000, the Python client read the feeds in
180 s and the checker took 104 s. Smaller payloads would have saved disk, but not that time.

An outage is checked without a timing assertion: a transfer that was created after the majority was removed must have no receipt
before it returns. A slow host makes this check see less, and never makes it fail.

## Partitions

1. A proxy with two threads per connection. Replicas keep dialling across a partition, and eight concurrent clusters exhausted
   the host's process IDs within a minute.
2. One asyncio thread. On a host with a load of 200 on 32 cores, a cluster lost all peer connections for 30 s: the proxy was
   too slow for the 800 ms handshake timeout, and the retries added work. Linux's autogroups gave each replica a share of the
   CPU, while the proxy shared one with the whole test run.
3. Chosen: the same in a session of its own, with `peer_timeout_ms = 5000`. The two changes were not measured separately. Because
   a short partition then closes no connection, healing resets those of 0, 2 or 7 replicas.
4. Long runs now use the default of 800 ms. Two runs of 30 minutes on 8 cores, at a load average of up to 33, did not starve the
   proxy. Under pytest, where several clusters share the host, the timeout stays at 5,000 ms.

A trap in the test of four signers: the proxy holds back frames from the signer that will be wiped. Delivered later, they would
let the other three catch up legitimately. Its connections are reset first.

## Clock jumps

libfaketime deadlocks in jemalloc's initialization, where its `dlsym` call allocates. Preloading libstdc++ and libc after it
selects the default allocator. A replica's log timestamps confirmed the jump.

## The adversary

`lemark-adversary` at first refused every address but loopback ones. It now takes a list of the test cluster's own, and runs on separate machines too. It
joined the one-host suite as `edited_data` and `bad_replica`. The second is optional: after the first violation the validator
checks only local steps, which would weaken the rest of a run. With one leadership transfer per fault, the leader's attack ran in 1 of 6
faults, because a follower that claims absurd terms is often refused as a successor. With two it ran in 4 of 6.

## Seven machines

The same clients and checker ran on a machine of their own, against seven replicas in three sites. The faults came from a fixed
schedule outside the suite. A power loss there drops unsynced writes, which SIGKILL on one host does not. Each replica had two directory
archives on its own host. Afterwards every replica's directory was audited against receipts, one at first, later 520, and about 40 since fcf0097, and the traces were validated offline.

| Promise, and where it is made | Checked by |
|---|---|
| P1 to P4, P7, P8 (README, promises.md) | The checker; the bench's own reads and balances for the unrecorded load |
| P5, and the attacks that trust-model.md lists as stopped | `no_forgery` and the audit, with the adversary on one replica's machine |
| P6; a killed process loses no event, and a power loss raises no alarm (traces.md) | Offline validation after each run |
| Any majority resumes after a power loss everywhere, and three commit nothing | `majority`, with three replicas started first |
| Crashes, pauses and partitions cost only time (promises.md) | Every transfer of the raw clients resolves, and all replicas become healthy. A miss of the bench is no violation, so its rate over time was read too |
| No safety property depends on a clock | Jumps of the leader's clock by +10 days, -10 days and +7 s, and of two followers' by -7 s |
| History survives an archive outage, and is backfilled (history.md) | A replica loses its data meanwhile; the audit reads the archive |
| A replica is replaced under load, and old receipts still verify (governance.md) | The checker verifies receipts of all configurations from genesis |
| Damage is repaired (snapshots.md, storage.md) | `corrupt_data` and `edited_data`, on one host; any exit fails the run |

Since fcf0097, the integrations run beside those faults, on members of their own and with a timeout of 2 s:

| Promise, and where it is made | Checked by |
|---|---|
| A repeated request returns the original answers, and pays nothing twice (gateway.md) | Eight clients, half of them without `created_at`, send each attempt to either of two gateways. One is killed every 2 to 6 s. The settled entries of the feed must equal the requests, and each receipt and balance must match the feed |
| Sending a file again pays nothing (payment-files.md) | CSV and pacs.008 files. `lemark submit` is killed in half of them, and repeated until it ends. The status reports, and one receipt per journal, must match the feed |
| Statements are complete, and a feed has no gap or repeat (statements.md) | A chain of statements, exported every 2 s, must verify and equal the feed. So must the output of one `lemark watch` that ran throughout |

In four runs, that covered 38,388 transfers through the gateways with 189 kills, 361,350 in 511 files with 258 kills, and 255 statements. None differed.
Three retries left a rejected entry in the gateways' feed, while the client got the settled original.

Those runs had no S3 archive and no disaster recovery; [the later ones](#every-transfer-on-three-sites) do. A full disk occurred only by accident, below.

## Findings

No run broke a promise to clients. These were found:

| Finding | Found by | Outcome |
|---|---|---|
| A truncated reference run passed the start, and stopped the replica at the first lookup | Seed 3, 25,000/s | The start checks the size of each piece. The runner restarted such replicas for a while |
| After lookups learned to repair a run, the replay at a start still exited on one | Seed 33, 5,000/s | Fixed. The runner now restarts nothing |
| The C++ client never recovered from faults at 200,000/s, although the cluster was idle: 15.0 of 21.7 million transfers missed. Up to 100,000 reads were retried as one call each, and gRPC removes a queued call in linear time | Seven machines. A second client on the same machine had normal latency, and `perf` named the function | Fixed: reads share one stream per replica |
| A read waited 1,071 ms for a silent leader, while transfers waited at most 661 ms | Seven machines, 25,000/s | Reads leave a silent replica sooner. With a whole site lost one still took 1,079 ms, and 732 ms once retries preferred replicas that answer polls |
| The live verdict stayed `incomplete` after a killed replica had been replaced | Seven machines | Fixed: its missing events count as a lost window, and the verdict is `partial` |
| Five leader faults 15 s apart at 200,000/s lowered the rate to 119,000/s for the rest of the run. Followers fell behind, one distrusted an honest leader, and each handover to a lagging replica paused writes for 2 s | Seven machines | A handover to a lagging replica is now refused at once. That schedule was not repeated, and the distrust is not explained. The final mixed run at that rate recovered after every fault |
| With the leader's uplink at its limit, followers left their relays and subscribed to the leader: six streams instead of four, and 19% and 48% of 200,000/s missed | Seven machines, e17acf3; `ss` on the leader | Fixed. With the uplink capped at 162 MB/s, 172,000/s complete. Five leader faults 15 s apart then caused no distrust, and the rate recovered after each |
| After a power loss everywhere at 200,000/s, the C++ client got no receipt for 220 s from a healthy cluster | Seven machines, 4e5803e | The profile blamed the scan of timed-out reads. That guess was wrong: with the scan fixed (38364f6) the run failed again. `perf stat` then counted no `epoll_wait` at all, because calls that fail at once kept gRPC's queue from emptying. Fixed in 56ddf9f; `test_client_recovery.py` hangs on its parent |
| Offline validation charged five correct replicas besides the adversary's two. The events that it called missing are in the traces, and the live validator charged only those two | Seed 52, 5,000/s for 30 minutes | A real violation stalled the replay until all queues were full, and the trace with the lowest order time was rejected: that of a replica that joined later, whose citations had not been read yet. 8b4a67b then orders by wall time, and on the same traces charges only the adversary's two. A wrong clock could still mislead that choice, so [citations now decide](violation-attribution.md). The traces of seed 52 were not validated again |
| The adversary raised the Lamport times of correct replicas to 2^62, above which they ignore each other's | The same run | It could change a verdict both ways. Fixed: [no verdict reads them as an order](violation-attribution.md) |
| A follower at the disk's reserve stopped storing frames, lagged, and fetched three snapshots in 5 s into the reserve. It exited when a log segment did not fit, and again at its restart | A trial on seven machines at 200,000/s, with data disks of 8 GiB. `scrub_interval_ms = 1000` was set there, and archiving reached only 175,000 entries/s on an idle replica | Fixed in fcf0097. Later runs use the default interval. Disks still reached the reserve in both runs at that rate, and no replica exited |
| A learner was promoted, and its predecessor removed, 76 s before its backfill ended. The leader was backfilling too, and therefore skipped the wait, although other voters had the whole history | Seven machines, fcf0097, 200,000/s; found while explaining the next row | Fixed in 7f0b8ca. The repeated run waited, but its leader had the whole history, so it does not confirm the fix |
| While that replica led and backfilled, transfers from before the duplicate window got `expired` only after up to 87 s | The same run: the last 108 answers arrived together, a minute after the load | A limit, in history.md |
| At 200,000/s a read waited 2.0 s with the leader paused or its site cut off, which is the length of the fault | Seven machines, fcf0097, one run each | Not investigated. At 25,000/s those reads took at most 604 ms |
| In the first second of a run at 25,000/s, some transfers stalled for up to 2.2 s, until about the planned handover. Two followers lost the leader briefly meanwhile | Seven machines, fcf0097 | Not explained. The logs hold no warning, and three more runs with that leader had no stall |

Two failures were the tester's own. The first run on seven machines reported 93,846 forged entries, which were exactly the entries of
an unrecorded trial bench on the same ledger. The first run of 30 minutes ended after 11, when a replacement replica found its port taken:
that host's ephemeral range began at 16,384, inside the range from which `lemark cluster replace` draws. The same seed then ran in a
network namespace with the default range.

A killed replica whose host then loses power, and which never restarts, makes offline validation fail until `--lost` names it. That is documented.

## Review of a changed test

Commit 6a729c8 lowered `segment_bytes` of the history tests from 16,384 to 4,096 after a timeout. A model that had not written the change
reviewed it. No assertion changed. With the old size, one of two runs kept a first segment of entries 1 to 465, part of which must stay local.
With the new size that segment held entries 1 to 127, and the log began at 384 to 423 of 505 after trimming. So retries are still answered
from the archives, and the test is as strict.

## Second review of the suite

A reader who had written neither the product nor the suite compared the checker with the promises, and read the suite's commits.
759eeb1 was less strict than its parent, because it restarted a replica that stopped on a damaged piece; 292b11a removed that. bde8cb3
added faults and weakened only runs with the adversary. Nothing else lowered an assertion. These gaps were closed:

| A wrong behaviour that passed | Now |
|---|---|
| A status of `committed`, for a transfer that has no receipt and never appears in a feed | `durability` |
| A reference that was `expired`, and later reads as `unknown` or `pending` | `fresh_read` |
| A clock 10 days ahead moves the ledger's time, or expires a new transfer. `clock_jump` noticed only if the cluster then stopped | `ledger_time` |
| A truncated log, which is valid by itself | The audit gets the newest receipt and a sample |
| After a few faults every directory counted as edited, so only an archive was audited | A directory that was emptied counts as unedited again |
| A violation of the adversary's replica from before the attack | The live verdict is checked first |
| An adversary that attempts nothing, or a lost trace window whose events nobody cites | Both fail the run |

**`peer_timeout_ms = 5000` under pytest.** Partitions there are shorter, so no connection times out. Held-back bytes then arrive late,
which is the harder case for safety, and the resets cover reconnection. It would hide a bug in the timeout path from CI only: the long runs
and the separate machines use the default.

**The checker reads a sample.** Recorded receipts have the same roots as the unrecorded ones, so a fork or a rollback of a checkpoint shows in
them. The audit re-executes every entry, which finds a forgery or a second execution. What the sample does hide is a wrong status or
a stale read that only an unrecorded member gets, beyond the bench's own checks. After a miss, the bench compares that account's balance only with an
interval. The suite also accepts any number of misses, so a client that never recovers passes it; the receipts per second must be read.

## Review of later test edits

By a model that had written none of them.

| Edit | Result |
|---|---|
| 8b4a67b: the alert test scrapes all replicas | Less strict: any metric of an alert could be missing on the leader. Now only `lemark_events_total` may be |
| 8b4a67b: three benchmark tests follow the moved scripts | As strict. `--program` gave way to `LEMARK_BIN_DIRECTORY`, which has the same default |
| 8483a5e: the scripts that those tests run | Less strict: an overload run had needed a live `valid`, and the shared check also took `partial` and `incomplete`. It needs `valid` again |
| 33ff9bd: the runner tests `verdict == "invalid"` instead of `not valid` | As strict, since a replica's `valid` had meant only "not charged" |
| 33ff9bd: a restored signer directory allows `partial` | As strict as before, but wider than needed: it excused every replica, as did a run with the adversary. Now only the restored replicas and the adversary's may be `partial`, and an unattributed violation fails the run |

## Runs

Each run below passed the checker, the validator and the audit, except that the runs on 913ed0b had no audit, and seed 52 failed offline validation. In every run with misses, the first was an
overflow of one member's 256 MiB client queue. In the other runs with the adversary, no trace but its own was refused.

| Where | Commit | Offered per second | Seconds | Seed | Faults | Offered | Missed | Entries in the records |
|---|---|---|---|---|---|---|---|---|
| 32 cores, shared | 913ed0b | 25,000 | 240 | 21 | 49 | 6,000,000 | 0 | 149,017 |
| | 913ed0b | 80,000 | 40 | 22 | 9 | 3,200,000 | 57,981 | 26,069 |
| | 913ed0b | 130,000 | 40 | 23 | 9 | 5,200,000 | 52,292 | 27,073 |
| | bd463a9 | 25,000 | 200 | 36 | 39 | 5,000,000 | 0 | 527,149 |
| | bd463a9 | 200,000 | 45 | 37 | 6 | 9,000,000 | 3,075,095 | 205,635 |
| | bd463a9 | 25,000 | 70 | 38 | 9, with the adversary | 1,750,000 | 0 | 159,953 |
| | b8c89ec | 25,000 | 120 | 39 | 23 | 3,000,000 | 0 | 215,146 |
| | b8c89ec | 200,000 | 30 | 40 | 6 | 6,000,000 | 741,594 | 105,159 |
| | fe7d1da | 25,000 | 100 | 53 | 22, with the adversary | 2,500,000 | 0 | 164,447 |
| | fe7d1da | 200,000 | 30 | 54 | 6 | 6,000,000 | 1,029,629 | 105,193 |
| | 8b4a67b | 25,000 | 40 | 55 | 8 of five kinds, with the adversary | 1,000,000 | 0 | 57,423 |
| | 7f0b8ca | 25,000 | 100 | 62 | 25, with the adversary | 2,500,000 | 0 | 516,054 |
| | 7f0b8ca | 200,000 | 30 | 63 | 6 | 6,000,000 | 117,411 | 304,496 |
| 8 cores | Not on main | 5,000 | 1,800 | 31 | 151 | 9,000,000 | 0 | 1,436,640 |
| | 326bd55 | 5,000 | 420 | 34 | 70, with the adversary, without `corrupt_data` | 2,100,000 | 0 | 236,159 |
| | 528fe27 | 5,000 | 1,800 | 33 | 209 | 9,000,000 | 0 | 1,009,471 |
| | 38364f6 | 5,000 | 300 | 41 | 82 | 1,500,000 | 0 | 541,533 |
| | fe7d1da | 5,000 | 1,800 | 51 | 256 | 9,000,000 | 0 | 643,635 |
| | fe7d1da | 5,000 | 1,800 | 52 | 191, with the adversary. **Failed** | 9,000,000 | Not reported | Not reported |
| | fcf0097 | 5,000 | 1,800 | 61 | 240, with the adversary | 9,000,000 | 0 | 649,024 |
| | 7f0b8ca | 5,000 | 1,800 | 64 | 232, with the adversary | 9,000,000 | 0 | 639,566 |
| Seven machines | 521c892 | 200,000 | 110 | | The short schedule | 22,000,000 | 14,989,237 | 326,303 |
| | bd463a9 | 25,000 | 250 | | The long schedule | 6,250,000 | 0 | 535,507 |
| | bd463a9 | 200,000 | 110 | | The short schedule | 22,000,000 | 1,800,154 | 314,677 |
| | 4e5803e | 200,000 | 190 | | The full schedule; the client stopped | 38,000,000 | 28,640,382 | 533,223 |
| | 38364f6 | 200,000 | 190 | | The same | 38,000,000 | 27,668,122 | 528,992 |
| | 56ddf9f | 200,000 | 190 | | The full schedule | 38,000,000 | 11,940,463 | 523,366 |
| | fe7d1da | 25,000 | 190 | | The full schedule | 4,750,000 | 0 | 529,544 |
| | fe7d1da | 200,000 | 190 | | The full schedule | 38,000,000 | 13,152,957 | 524,091 |
| | 8b4a67b | 25,000 | 190 | | The full schedule | 4,750,000 | 0 | 531,876 |
| | fcf0097 | 25,000 | 200 | | The full schedule | 5,000,000 | 0 | 532,231 |
| | fcf0097 | 200,000 | 200 | | The full schedule | 40,000,000 | 8,707,154 | 523,452 |
| | 7f0b8ca | 25,000 | 200 | | The full schedule | 5,000,000 | 0 | 529,393 |
| | 7f0b8ca | 200,000 | 200 | | The full schedule | 40,000,000 | 6,461,453 | 526,300 |

The short schedule kills and pauses the leader, kills four, cuts off a site, flaps a one-way partition, cuts the power of all seven, moves
clocks, restarts one replica empty and two from copies, hides the archives and replaces a replica. The long one adds a power loss of one
site and a second of all seven, a three-way partition, and the wipe of one of exactly four signers. Its traces had 18 lost windows, one per
replica and power loss, and one for the replaced replica.

The full schedule has the faults of the long one, with one power loss of all seven. It ends with the adversary on one replica's machine: an edited log, and then two
processes with seven or eight attacks each. The adversary comes last because the validator checks less after a violation; just before, the live verdict had none. On fe7d1da
it attempted a leader's attack 17 times at 25,000/s and once at 200,000/s. At the lower rate the validator charged it; at the higher one, and on 8b4a67b, it charged nobody,
so a verdict without a violation does not show that no replica sent forgeries.
Offline, the traces had nine lost windows, one per replica and power loss, and at 25,000/s one more that the adversary's messages cite.

The runs of 200 s follow a schedule that was written again from this description. In them the validator charged the adversary at 25,000/s, and nobody at 200,000/s.
The live verdict before the adversary had no violation, but three times it was `incomplete`, because the replacement of a killed replica had not ended.
At 200,000/s, 3.7 and 1.5 million of the receipts were rejections, and all in a sample of the first run were for insufficient funds. The bench funds an account for a random walk, which the
misses probably bias. The trial that filled a disk is not in the table: it passed the checker and the audit after that replica's data was removed.

A replacement takes as long as its backfill of the whole history. With seed 61, it grew from 6 s at 0.3 million entries to 67 s at 8.4 million. Of those 67 s,
the snapshot took 2 and the backfill 58, at 145,000 entries/s on 8 cores that all replicas and clients share. With seed 64 it reached 86 s at 7.9 million entries, of which 71 s were backfill.
On separate machines it took 21 s with 4 million entries under 25,000/s, and 152 s under 200,000/s, where the load ended after the first third.

## Every transfer, on three sites

A model that had written none of the product repeated the check after the redesign of the data path. Seven replicas had 8 cores each, in sites
with round trips of 5, 10 and 15 ms. Six hosts ran 40 members, with 100,000 accounts (200,000 for `batched`).

A JSON record is too large and the Python checker too slow for every transfer. So a patched `lemark bench` wrote 80 bytes per
answer, also for each retry and status poll, which `--record` omits. A patched `lemark audit` wrote out every leaf that it had re-executed. A C++ program
that shares no code with the product compared the two, by 64-bit hashes. The replicas and the client library were unchanged. The patches, that program and the
driver are not in the repository. The suite's raw clients ran beside the load, except in the disaster, and their roots were compared with the same leaves.

| Promise | Required of every recorded answer |
|---|---|
| P1 | A receipt's ID holds that transfer in the final ledger, with the same outcome, sequence numbers and time |
| P2 | A receipt's root equals the root recomputed from the leaves. The audited replicas hold the same transfers |
| P3 | A balance equals the ledger's at its commit index. No balance, `pending` or `unknown` is older than an answer that any member had received. Between hosts, the measured uncertainty of each clock, 2 to 10 ms, is allowed |
| P4 | `committed` matches the final ledger, a pending ID names one transfer, and nothing of the load expires. The raw clients cover `invalid`, `expired` and outages |
| P5 | A client sent every transfer of the ledger |
| P6 | No violation, live and offline |
| P7 | One entry per reference, and the same ID for every retry. Sequence numbers have no gaps, and no subaccount is overdrawn |
| P8 | All of these, with raw reads from the restored replicas |

Ten edits of the first run's record or ledger tested the checker: an ID, a root, an outcome, an expiry, a balance, a stale balance, a stale status, a lost tail,
a forged entry and a second execution. Nine failed at once. The stale status passed, probably because that edit could select a poll that overlapped the commit, where `pending` is legal.
On a read that followed the receipt, it failed too.

The *process faults* are: kill and pause the leader, kill four, and then restart three together, one with an old data directory, one with an old signer directory too, and one empty.

| Run | Commit | Load per second | Seconds | Faults | Entries of the load | Unanswered | Offline verdict |
|---|---|---|---|---|---|---|---|
| 1 | aeb37b2 | `bank` 25,000 | 60 | Process faults; four clocks, the leader's too, a year ahead and a year behind | 1,693,857 | 0 | `partial` |
| 2 | aeb37b2 | `bank` 25,000 | 95 | Power loss of the leader, of its isolated site, and twice of all; four resume alone | 2,376,818 | 188,409 | `valid`, 16 bounded windows |
| 3 | aeb37b2 | `bank` 50,000 | 85 | Process faults; one-way and three-way partitions; power loss of all | 4,424,068 | 24,727 | `partial`, 7 bounded windows |
| 4 | aeb37b2 | `batched` 150,000 | 65 | Process faults; the leader's site cut off; power loss of all | 10,131,001 | 0 | `partial`, 7 bounded windows |
| 5 | 7c88a75 to aeb37b2 | `bank` 25,000 | 75 | Rolling upgrade; a mock S3 fails, hangs, corrupts reads and drops writes; an empty disk meanwhile; a replacement | 2,069,018 | 0 | `valid` |
| 6 | 118fc27 | `bank` 25,000 | 64 | The adversary: ten attacks as origin and follower; `forge_transfer`, `alter_outcome` and `ignore_clients` as leader | 1,804,535 | 0 | `valid` |
| 7 | 118fc27 | `bank` 25,000 | 16 | Disaster recovery from one disk that is 3 s old; every transfer is then sent again | 592,891 | 0 after that | `valid` before and after |
| 8 | 118fc27 | `bank` 25,000 | 60 | Paused leader; old and empty disks; power loss of the leader, and of all | 1,687,291 | 0 | `valid`, 8 bounded windows |

No answer broke a promise. That covers 24,779,479 entries of the load, 99,798 of the raw clients, 1,562,733 balances, 387,629 repeated receipts, and 22,100
pending answers whose IDs were rolled back outside the disaster. Each `partial` names only the replica with the restored signer directory, as traces.md says. In run 5 the live verdict was
`partial` for the replaced replica, and two replicas were audited, each with one archive. The other runs audited all seven.

| Finding | Outcome |
|---|---|
| **Two of the seven audits failed in run 4.** The driver had restored those directories with `cp` and no `sync`, and the power failed 18 s later. `lemarkd` does not sync all the files that it finds. The one whose log was read had an unusable snapshot piece, moved its log to `damaged/`, and installed a newer snapshot. Both then reported healthy without the frames of 2.4 million entries | Not fixed. history.md states that only a read, an upload or a scrub notices missing frames. The run ended before a scrub reached that range, so its repair was not observed. With `sync` after the copy, in run 8 at a lower rate, all seven passed |
| In run 3, 24,727 transfers and 349 reads had no answer after 60 s, although 45,000 to 90,000 entries committed in most seconds. 98% of those transfers were from the host of the largest member | Not investigated. The faults followed each other before the retries had drained |
| In run 7, the checker reported that the resume checkpoint has the ID of the first discarded transfer | Known: api.md tells clients to treat that ID as `invalid`, and both libraries do |
| The disaster lost 75,147 receipted transfers. The audit of one lost disk listed 75,052, all as resubmitted | That replica was probably killed just before the others; their disks were not audited. Every transfer is in the recovered ledger once |
| The validator charged nobody in run 6 | As in earlier runs: `valid` does not show that nobody sent forgeries |
| In a trial on one host, `report_false_pending` gave many transfers one pending ID | Known: `pending` rests on one replica's word. Run 6 left that attack out |

The driver caused two more failures. In run 2 it mistook zombie processes for running replicas, so one outage lasted 63 s, beyond the clients' timeout.
In run 3 the power loss emptied an unsynced copy of a key, and that replica refused to start until the key was copied again.

Not checked: a real S3 service; a leader that sends several logs; `repeat_transfers` and `alter_relayed_frame`, which were enabled but never attempted; a wipe of one of exactly four signers;
edited, slow or full disks; the gateway, payment files and statements. The clock steps, upgrade, archive faults, replacement, adversary and disaster ran only at 25,000/s, as did the power loss
of one leader or site. History lookups and trace recovery changed between the two commits, and runs 1 to 5 were not repeated in full.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### The fault suite

`tests/fault` starts seven real replicas on the loopback interface. Two writers and a reader per replica make single gRPC calls
without `min_commit_index`, whatever the replica's role, while `lemark bench` adds load. The writers repeat transfers in new
batches and on other replicas, reuse references, overdraw accounts, and send transfers that are about to expire. After the
faults, an auditor reads balances, statuses, feeds and consistency proofs. The checker uses the Python SDK's verifier, and none
of the server's code. Then `lemark audit` re-executes both archives, and every data directory that no fault edited, which it compares with the clients' receipts.

| Check | Requires |
|---|---|
| `receipt` | A receipt verifies against `genesis.toml` and the history, and is for the transfer that was sent |
| `one_history` | One root per tree size, and one leaf per index. Terms and ledger times never fall. Each replica's last checkpoint extends the last checkpoint of every term, and a sample of the others |
| `durability` | Each member's final feed holds every transfer that had a receipt or the status `committed` |
| `ledger_time` | The ledger's time is not in the future, and no transfer expires inside the duplicate window |
| `fresh_read` | A balance, `unknown` or `pending` is no older than any answer that arrived before the read started |
| `final_status` | No answer contradicts a final one, an ID names one transfer, and the statuses after the faults are final |
| `majority` | While no majority is available, no new transfer gets a receipt, and no balance is read |
| `exactly_once` | A reference has one entry, apart from AM05 rejections of other content |
| `sequence`, `balance`, `zero_sum` | Sequence numbers have no gaps, each balance equals the receipts up to its commit index, and the final balances sum to zero on each replica |
| `no_forgery` | Every entry of a feed was sent by a client |
| `answered` | The bench gets an answer to every transfer and read. `--allow-misses` turns this off, because at a high rate its queues overflow in an outage |
| `stream_order` | The calls of one stream that executed their transfers did so in order |
| `replay_flag` | At most one call of a transfer gets its receipt without `is_replay`, and an only call does |

`planted_bugs.py` and `planted_stream_bugs.py` edit a real record in one way per bug, and the expected check must fail for each.

| Faults | What happens |
|---|---|
| `leader_kill`, `minority_kill`, `majority_kill`, `pause` | SIGKILL of the leader, of three or of four; SIGSTOP of the leader and up to two others |
| `trace_power_loss` | SIGKILL of all, whose traces lose what was not synced. The verdict must stay `valid` |
| `cluster_kill` | SIGKILL of all. Three restart and commit nothing; with a fourth, the cluster resumes |
| `partition`, `three_way_partition`, `one_way_partition`, `random_links` | TCP proxies hold bytes back, and then deliver or discard them |
| `site_loss` | The leader's site is cut off, and its replicas are killed |
| `old_data`, `empty_data`, `corrupt_data`, `copied_signer`, `missing_signer_state` | Up to three replicas restart so, and one is killed again at once |
| `edited_data` | `lemark-adversary` edits the logs of up to three replicas, and repairs the checksums |
| `bad_replica` | `lemark-adversary` follows, relays and leads with one replica's key. The traces of all others must be valid. It is optional, because the validator checks less after the first violation |
| `quorum_wipe`, `quorum_rollback`, `quorum_rollback_with_signer` | Exactly four commit. One of them is damaged and joins the other three, who must commit nothing |
| `leader_transfer`, `replacement`, `archive_outage`, `clock_jump`, `majority_clock_step` | Operator commands; both archives vanish; one wall clock moves by 7 seconds or 10 days; four move by a year |

`tests/fault/test_overlapping_faults.py` runs these faults with the default timeouts. It adds one `Submit` stream per replica, with up to 30 batches in flight
and no deadline, and sends some transfers through a second replica too. Once the faults end, every call on an open stream must get its final response without a retry.

| Faults | What happens |
|---|---|
| `overlap` | Three kinds of partition, a pause, kills, power losses, old or empty data directories and an archive's outage begin in random order. Two or three are active at once, and none waits for a recovery |
| `quorum_power_loss` | Exactly four commit until all lose power. Two of the four return with the other three |
| `bare_majority_power_loss` | All lose power. Four return, commit nothing, and resume after `replica confirm-state` |
| `long_forward_clock_step`, `long_backward_clock_step` | Four clocks are wrong by a year for 30 s, and the leader is killed halfway. Payments must continue throughout |

In these power losses, no sync returns for 300 ms before the SIGKILL. Then half or all of the unsynced pages of the data and signer directories get their earlier contents,
the trace loses its unsynced tail, and the replica's files in `/dev/shm` are removed.

`tests/fault/test_disasters.py` loses the cluster twice while two gateways, `lemark submit` and three feed consumers keep running.
After the members have resubmitted, each consumer must have booked every payment once. The live validator must report `valid`
after each recovery, and the audit must list every lost transfer and name no replica.
