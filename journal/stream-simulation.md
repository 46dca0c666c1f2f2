# Simulating streams

The simulator's clients retried single batches, so no checker saw the order of a stream, `is_replay` or an abandoned batch. `lemark-sim --streams` is a mode of its own, because another client
in the ordinary runs would have changed every seed.

| Code | Seeds | Failures |
|---|---|---|
| 1.1.0, with the checker added | 300 | 288: two calls without `is_replay` |
| The same, without that rule | 2,600 | 13: an only call answered as a replay. 6: a stream out of order. None of an abandoned batch. 46 of P3, which fit a race in the checker's audit that has since been fixed |
| This release, when the mode was new | 1,600 | 2: [a crash](bug-indexer-without-certificate.md). 1: the checker did not know that a candidate which takes over queues its own clients' batches |

The first version reported a fifth of all seeds out of order, because a simulated host shuffles its tasks after a pause. Each task now takes its stream's oldest call.

The rule on abandoned batches has not failed on 1.1.0, whose bug needs an origin to time its leader for longer than these faults last. So `lemark-sim --outages` runs the same clients into an outage of over a minute, and checks the limit of 60 s.
With that checker added, 1.1.0 fails 12 of the first 200 seeds, by batches that execute 68 to 85 s after they were abandoned, and this release none. A first version also filled the leader's disk, and failed 1 of 450.
A planted bug shows that the rule can fail: with the mutant `abandoned_batch_reaches_new_leader`, whose origin sends a delivered and abandoned batch to the next leader,
`lemark-mutant-sim --streams --seed 1001 --count 300` fails 117 seeds, all by this rule.

## Batches of version 3

`lemark-sim --conditions` is a further mode for the same reason. Its first version was not repeatable, because the salt seed of such a batch is random, so the test helper derives it from the content.
Six of its first 300 seeds failed by a race in the checker: in the one that was examined, a withheld batch expired in a frame after the audited end of the ledger. The audit repeats until no entry has followed.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Streams

`lemark-sim --streams` keeps up to 30 batches in flight on each stream under the same faults, abandons streams, and sends some batches through a second origin. Each batch must get a final
answer, and each stream's unrefused batches execute in order. At most one call of a transfer is no replay, and its only call is none. An abandoned batch executes under no later leader.
Every second stream [signs its order](../docs/execution.md#streams).
The mutant `abandoned_batch_reaches_new_leader` fails that rule in about two seeds of five. The test suite runs 300 seeds.

Those faults are shorter than the time limit on abandoned batches. So `lemark-sim --outages` abandons every stream early in an outage of over a minute, in which followers' disks are full and forwarded batches are lost.
No abandoned batch may execute more than 60 s later. The test suite runs 100 seeds.

### Submit

Below `format_version` 3, two replicas that have both sent that batch to the leader can each omit it.
