# Whom a violation is charged to

## Problem

A violation stalls one trace, and soon all of them. The validator must pick the event that is wrong among those that only wait.
It picked by Lamport time, and with full queues by wall time. Neither is evidence: the host sets the wall clock, Lamport times restart
with each process, and one forged stamp raises them to 2^62, above which replicas ignore each other's.

The Lamport times also decided which events of a silent replica were excused as late. With unrelated times per process, on correct traces,
55 of 120 simulated live deliveries raised a false alarm. The reverse happened too: after one rebuilt step with a high time, every later event
with a lower time was excused, so a forged frame passed as `valid`. A restart of all replicas, which resets the times, needs no adversary for that.

## Options

| Option | Result |
|---|---|
| Bound how far one message advances the Lamport time | Not built. A bad replica can push one peer by the bound with every message, faster than the others hear from that peer, and a restarted replica needs a large jump. It also leaves the restarts |
| Read on without a limit until every citation is decided | Not built. Memory would grow with the rest of the trace |
| Replay the other queues on a copy of the history, to see whether the message appears | Not built. It says nothing about events that are not read yet, and applies effects out of order |
| Ask `spec/gaps.m` whether any events of the traces that may precede it could explain the event (chosen) | One copy of the history per waiting trace, and only before the first violation. Otherwise the violation is unattributed |
| Late events are those up to the next complete poll (chosen) | It needs no clock. It can excuse one poll more than before, or the backlog of a replica that nobody cited; the offline run excuses nothing |

A citation of an unread event is kept, as for a silent sender, and judged at the end of the sender's trace.

## Results

With random argument edits and unrelated Lamport times, 25 of 17,008 violations were unattributed (`LEMARK_SEED_COUNT=100`,
`AttributionFuzzTest`). 4,000 live deliveries with such times raised no false alarm. Lamport times still order the attempts to rebuild a
lost message. A build whose replicas start at random times and ignore their peers' passed 3,000 simulator seeds, lost tails included.

## What remains

- A citation of a wholly lost process used to be charged to the sender if its queue filled up first. It now counts as lost if the sender has
  a lost tail and no other event can be judged. That is a guess: if the process is only unread, the receiver's event is replayed too early.
- When two steps conflict in an assertion of the history, the one that is replayed second is charged.

## A commit that a replica's own co-signature completes

Such a commit cited no message. If a peer's trace lacked the co-signature that it counted, the validator charged the counting replica too, although that was correct.
`test_a_trace_that_is_dropped_before_a_restart_is_never_valid` showed it in 7 of 48 parallel runs, whenever a follower synced before the leader. The commit now cites the latest peer's co-signature, and 48 of 48 runs passed.
No test forces that order.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Commands

Copy a running replica's files with `lemark incident collect`, which ends each segment at a whole record. Later copies cite events that an earlier one lacks,
so its end counts as a [lost tail](../docs/traces.md#lost-tails). So does that of a stopped replica that restarts before the last copy. If copies give `partial`, the violations in the validator's
checkpoint are reported too, so an early copy cannot hide them.

### Order

No clock orders the events. An event's local part is checked on arrival. Its global part waits until the event that it cites
and the messages that it needs have been replayed. A nonce entry whose forwarder's event is lost also waits for the requester's trace. Every such order is a behaviour of the specification. An event is judged
only when every other trace has been read to an end that is later than the event's arrival.

No clock decides a verdict either. Wall times serve only the lag and the display. Lamport times restart with each process, and a
bad replica can raise them to 2^62, above which replicas ignore each other's. So they only identify a cited event and sort diagrams
and attempts.

A violation stalls the replay, and the other traces soon wait too. The validator then charges only what the citations prove:

| The next event of a trace | Result |
|---|---|
| Cites an event that has another Lamport time, or that its sender's whole trace lacks | Charged to the sender |
| Needs a message that no waiting trace can supply. A trace cannot if it waits for this one, or if the event cites its replayed part | Charged to the only replica that could have sent the message, or else to the sender |
| Cites an event that is not read yet, because 250,000 events of its sender wait | Judged once that trace has been read to its end |
| Has another digest of the state or of a snapshot than another replica at that index, or another chain of disaster recoveries | An unattributed violation, which names both |
| None of these, in every trace, as in a cycle of citations | An *unattributed* violation, which lists the waiting events. The verdict is `invalid`, nobody is charged, and each replica is `partial`. It is withdrawn if the sender of such an unread event is charged later |
