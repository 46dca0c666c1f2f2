# Simulating streams

The simulator's clients retried single batches, so no checker saw the order of a stream, `is_replay` or an abandoned batch. `lemark-sim --streams` is a mode of its own, because another client
in the ordinary runs would have changed every seed.

| Code | Seeds | Failures |
|---|---|---|
| 1.1.0, with the checker added | 300 | 288: two calls without `is_replay` |
| The same, without that rule | 2,600 | 13: an only call answered as a replay. 6: a stream out of order. None of an abandoned batch. 46 of P3, which fit a race in the checker's audit that has since been fixed |
| This release, when the mode was new | 1,600 | 2: [a crash](bug-indexer-without-certificate.md). 1: the checker did not know that a candidate which takes over queues its own clients' batches |

The first version reported a fifth of all seeds out of order, because a simulated host shuffles its tasks after a pause. Each task now takes its stream's oldest call.

The rule on abandoned batches has not failed on 1.1.0, whose bug needs an origin to time its leader for longer than these faults last. So only scenarios show that bug.
A planted bug shows that the rule can fail: with the mutant `abandoned_batch_reaches_new_leader`, whose origin sends a delivered and abandoned batch to the next leader,
`lemark-mutant-sim --streams --seed 1001 --count 300` fails 117 seeds, all by this rule.
