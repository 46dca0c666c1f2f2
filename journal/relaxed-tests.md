# Six commits that relaxed a test

A reader (a model) who wrote none of them restored each strict form and ran it, on a host with a load of 50 to 170 on 32 cores.

| Commit | What it relaxed | The strict form | Now |
|---|---|---|---|
| 5d90f26 | A lagging replica could answer `GetSignedTransfer` with `UNAVAILABLE` | It hid [a bug](bug-signed-transfer-unavailable.md) | Fixed, and restored |
| e8d5024 | Payments with a hung archive began only after the archive had timed out, in 3 s instead of 10 | Passes | Both forms run |
| e8d5024 | A lone replica that starts with both archives unmounted did not have to be healthy | Fails. The replica takes payments, but cannot index the entries between its last sealed segment and its snapshot without that segment. So it lacks history, and is unhealthy as `docs/history.md` says. The strict form was wrong | The test also requires health as soon as one archive returns, and after a start with only that one |
| 5e56e2a | The small member's rate fell from 41 to 16 a second, and the overload from 3 s to 2 s | Passes if members keep their origins. Fails if resubmissions go to random replicas: see below | The passing half is restored. The other is an expected failure |
| 7a5bb26 | The adversary got the leadership again until it was distrusted | The commit's reason holds only for the two attacks that stall, since distrust needs three stalls | Restored for the other four |
| ed6f764 | r2 no longer had to win the first election against a shorter log | The old assertion raced with a later election, but the new form checked nothing about the first | The logs must show that r2 led before r0 |
| fe0e25b | The test waits for the log line of the adoption, instead of expecting it once the replica is healthy | As strict. The job fills the gap before its completion writes that line, and the limit on backfilled segments is read later, from a counter that only grows | Unchanged. The rest of the commit changes a benchmark, and adds tests |

`test_leader_with_hung_reads_hands_over`, which had failed once, passed 25 of 25 runs on that host, so its cause is still unknown.

## The small member under overload

The shorter overload hid a delay, and the lower rate did not matter. The limit is 640 ms, and the member's share is 33 a second.

| Resubmissions go to | Rate | Overload | Longest wait, in two seeds |
|---|---|---|---|
| The same origin | 41 | 3 s | Within the limit |
| The same origin | 16 | 6 s | 277 ms, in one seed |
| Random replicas | 41 | 3 s | 1,158 and 1,321 ms |
| Random replicas | 16 | 3 s | 782 and 724 ms |
| Random replicas | 16 | 6 s | 1,378 and 2,018 ms |

Every replica then verifies the large members' copies, so none has spare capacity. A majority paces the origins, and the other two replicas lag by up to 500 entries, which is a second.
The small member's origin is one of them. No answer is wrong, and the goodput holds.

No fix was tried. Pacing by the slowest replica would let one slow or bad replica throttle the ledger. Verifying frames ahead of clients' batches is the likelier fix, and needs measurements on real machines.
`tests/known_issues/test_small_member_under_overload.py` shows the delay.
