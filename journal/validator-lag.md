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
