# The validator's lag through faults

## Problem

Two runs with faults reported a lag of 4 and 27 s. The goal is 1 s for running replicas.

## Causes

`benchmarks/validator.py faults` pauses and kills the leader, and then its site, for 3 s each. It samples the reported lag, and the longest *gap* between two commits that the validator sees, which no definition of lag affects.
Three runs each, at 2,500 transfers/s on seven replicas, on a host with a load average of about 100. Each figure is the worst, in ms.

| Cause | Change | Before | After |
|---|---|---|---|
| The replay waited 1 s for a paused replica | It waits 0.6 s. Verdicts still wait 1 s | Lag 1,007, gap 990 | Lag 590, gap 560 |
| The lag counted from the poll that a returning replica had left unanswered, and from its last events before the fault | It counts from the return. This corrects the metric: the gap was below 80 | Lag 4,648, and more after a longer fault | Lag 2,098 |
| A stall was resolved only when all traces had stalled. A restarting replica is cited by nobody, so its events waited | The earliest event is rebuilt once every trace has been read past its arrival | Lag 2,098 | Lag 84 |

So the 27 s were the length of the fault. I first took the third cause for the second.

Three further waits were found by reading, and removed without a measurement: the thread that detects silence also synced the checkpoint, a replica synced its pruning permit before it answered a poll,
and the replay waited for a returning replica's backlog although that gets only the local checks.

A shorter timeout would rebuild more messages on a busy host, and each rebuilt one is checked less.

## Speed

The goal is 5 million events a second on one core, and 3.8 million had been measured. Nothing was changed. One trace of 3.8 million events took 6.7, 6.5 and 4.9 million a second on that busy host,
and with release 1.2.0, alternately, 5.7, 7.5 and 4.3. On a trace of 1.1 million, the check of the last segments against their anchors took 13% of the time, so short traces give lower figures.

## A message that is passed on

A follower that passed a nonce to the leader recorded no event, so nothing ordered the leader's `append_nonce` after the step that drew the nonce, and a correct replica could be charged.
`DeliveryTest.AcceptsOneWholeTraceAfterAnother` found it. The step `forward_nonce` cites the request. Letting the leader cite the requester would let a bad follower supply a false citation.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Live operation

The validator polls each replica every 50 ms over mutual TLS. The replica answers from its trace files, from the position that
the validator names, so a dead validator delays nothing and misses nothing. The validator accepts the replica keys of
`genesis.toml`, `history.txt` and the later links that the replicas send with their traces. It verifies those, and saves them as
`fetched-history.txt` in its state directory, which offline validation reads too. `history.txt` wins if they conflict.

- **Checkpoints.** The validator saves its signed state every 10 s, at a violation, on SIGTERM, and once a removed replica has stopped. A violation stays in it.
  A validator reads the checkpoints of earlier releases, but not those of later ones. So a new version of the specification
  continues without the old traces. Remove an unreadable checkpoint. If the checkpoint is lost or comes from a backup, and the segments after it are pruned,
  the verdict is `partial`. Restart the replicas one at a time: each is checked from its restart on, and the current period becomes `valid`.
- **Permits.** Before a replica prunes, and after a violation, it stores the validator's signed `pruning-permit` in its trace directory. Missing segments that no permit covers
  are charged to the replica, as are those that an earlier release pruned last. A validator that lacks the permit's checkpoint reports an unattributed violation if the permit
  follows a violation. An offline run without a checkpoint does so for any permit. `--accept-pruned` accepts missing segments in all these cases.
- **Pruning.** A replica removes the segments that a checkpoint covers, except the newest `trace_retention_bytes` (256 MiB).
  Without a validator nothing is removed. At the first violation, the replica links its segments into the subdirectory `evidence`, which only an operator removes.
  From then on it prunes only while its trace disk has less than twice `min_available_disk_bytes` available. The validator keeps the checkpoint entries of the last one to two
  million events; an older frame that a replica reads back is checked against the list of term runs alone.
- **Silence.** Once a replica's connection has closed, or after 0.6 s without an answer, its messages are rebuilt from the receivers' records, so that the
  others are still checked. That lasts until it has sent its backlog. After 1 s it is reported as silent. The events up to the next complete poll of that replica get the local checks, and each cited event must exist.
  So must each co-signature that a commit counted meanwhile, up to 16,384 per replica, unless a tail was lost. Only an offline run
  compares the other messages with what was rebuilt. Once a silent replica has been replaced, its missing events count as a lost window.
- **Removed replicas.** Before it erases its key, a removed replica signs `stream-key`, which can only stream its trace. If it has stopped while the validator was down,
  start `lemarkd` again, as `cluster replace` does. It exits once the validator has the trace, and removes that file.
- **Reused IDs.** If the trace of an ID's earlier holder ends with a clean stop, only its peers' traces show whether it ran again. So the validator
  refuses the new holder's stream until, since its own start and since that removal, it has read each of those peers that governors have not removed. Meanwhile the new holder
  is silent and its trace is not pruned. Start or remove the peer that is down.

| Metric (`lemark_validator_`) | Meaning |
|---|---|
| `violations`, `replica_charged`, `lost_windows` | Violations, whom they are charged to, and lost tails, bounded or not. Alert on these |
| `lag_seconds` | The age of the oldest unchecked event of a replica whose messages are not being rebuilt, by the validator's clock. An event whose own time is not between the previous complete poll and its arrival counts from that poll, and a returning replica's backlog from its return |
