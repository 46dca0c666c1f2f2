# Binding traces to the specification

## Problem

Every production step must be checked against the specification, live, at over 200,000 events a second, on seven machines with
no common clock.

## What others do

I read CCF's `tla/consensus/Traceccfraft.tla` and etcd-io/raft's `tla/README.md`.

- **CCF** writes one hand-made predicate per event (`IsRcvAppendEntriesRequest` and so on). An event does not determine the action,
  so a predicate offers alternatives, such as the handler alone or `UpdateTerm` followed by it, and TLC searches. Several events
  map to "unchanged". Lost messages need an extra action that drops a prefix of the inbox. The binding is a second specification
  of about 700 lines.
- **etcd** needs a build tag, and all nodes must write to one file on one machine to keep causal order. Its README gives a few minutes
  for 3,000 events, growing faster than linearly.

Both costs come from one cause: the event says less than the action.

## Options

| Option | Result |
|---|---|
| Search, with a model checker | Not built. The published rates are four orders of magnitude short |
| A hand-written C++ monitor | Not built. It would be a copy of the specification that nothing compares with the original |
| `murphi2c` | Not used: dense arrays, no range checks |
| One event is one rule with all arguments, and the checker is generated (chosen) | No binding file and no search. A rule without a `Step`, or the reverse, does not compile |

The generator splits each rule by naming conventions (`was_*`, `record_*`, `is_explored_*`), which it checks statically. So one
file gives the check inside the replica, the history check and the bounded model.

## Order without a clock

- **Merging by Lamport time** needs every stream to advance, so an idle replica would block all. Not built.
- **Demand-driven (chosen).** An event's history part runs once its cited event has run and its `was_*` guards hold. Rules are otherwise
  local, so every such order is a behaviour of the specification, and the model checker has covered it.
- **When is a waiting event wrong?** A timeout would raise false alarms. The validator polls instead: an event is written before its message
  leaves, so a poll that started after the receiver's event arrived, and reached the end of the sender's file, must have brought the
  cause. Offline validation uses the same rule, which is why it can run against a live cluster.

## Speed

The first version checked 3.6 to 3.9 million events a second on a real trace, on a host with a load average of 50. The profile was
flat except for decoding (28%) and Ed25519 (10%).

| Change | Events/s in alternating runs, same host |
|---|---|
| Decode into one reused record, and append to the digest buffer once per chunk | 3.6 to 4.2 million |
| Verify only the last seal of a trace, since each signs all before it | 3.8 to 5.2 million in the two quiet pairs; two other pairs were noise in the opposite direction |

docs/performance.md has the current figures.

## Found on the way

- The first real trace was rejected: a replica that had only received messages raised the Lamport time in the stamp of its last event.
- Checksums alone let a host edit a trace and repair them. Seals signed with the replica's key close that, at one signature per 4,096
  events. A keyed checksum per record was dropped, because the offline validator has no secret key.
