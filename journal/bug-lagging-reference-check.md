# A lagging replica confirmed a UUID that had been paid

**Found by** an independent tester (a model) of the reference checks, by reading, and then reproduced on real processes.

**How it showed.** A batch without a condition, as from a client of an earlier release, paid a UUID with a backdated `created_at` while one follower was cut off. That follower and a bad replica confirmed the reference for an upgraded client's retry.
The bad replica held the retry until the original had left the window, and it paid again.

**Cause.** A `check_time` guards against a use that the replica lacks only if that use is checked, and so retained from its ledger time. An unchecked use is retained from its `created_at`, which can precede the `check_time`.
A follower answered for as long as it believed in its leader, and a bad leader could prolong that by sending it only heartbeats.

**Fix.** A replica answers `CheckReferences` only if a read barrier has finished that began at most 1 s before the call. Checks renew it four times a second, so continuous checks never wait.

| Design that was not built | Why |
|---|---|
| A barrier for every check | Each UUID payment would wait for one more round trip among the replicas, and under load for a commit. Between sites that exceeds the time after which the clients ask a further replica |
| Execution retains every UUID from its ledger time | It changes the results of stored frames |

**Cost.** The first check after a second without one takes a round trip among the replicas. A replica that reaches no majority [answers no check](bug-checks-without-barriers.md).

**What remains.** The retry is safe from 1 s after the unchecked attempt's commit. Before the commit no check can help, as the README's row on earlier clients says. With an odd number of voters, a misused key can make the barrier stale, like any read.

**Tests.** `test_lagging_replica_confirms_no_uuid_that_has_committed` in `tests/adversary/test_repeated_payments.py`, which fails without the fix, and the unchecked first attempts of `lemark-sim --conditions`.
