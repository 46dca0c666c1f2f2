# The structure of a replica

## Problem

The simulator must run the production code, the trace must show every protocol step, and one replica must execute
250,000 transfers a second or more.

## Execution on the replica thread

| Option | For | Against |
|---|---|---|
| A separate execution lane (the starting design) | Heartbeats never wait for execution | Append, rollback, reads and status each become two asynchronous halves. The consensus log and the ledger can disagree in between, and every such window needs a rule and a test |
| Execution on the replica thread (chosen) | The log, the ledger and the tree change together. A checkpoint's root is known at append. Rollback and reads are plain calls | A frame blocks the thread while it executes |

This was decided by estimate before any code ran: about 1 microsecond per transfer (table lookups, one leaf hash, one tree node),
so half a millisecond for a full frame, against a 350 ms election timeout. Only the first option was not built.

## Level-triggered components

Protocol bugs often are a missed notification: a role changes, and one queue is not told. Here an event only changes state,
and then every component's `make_progress` looks at the current state. It costs a dozen cheap calls per event.

## Subscriptions instead of append requests

Raft's leader tracks each follower's next and match index. Here a match index has no use, because only co-signatures commit.
And three features need a source other than the leader: site relays, catch-up from the nearest replica, and recovery without
a leader. So the follower subscribes to a source, and one mechanism serves all four.

- Cost: one round trip after an election, before frames flow.
- Frames prove themselves: a term's first frame holds the votes, and each checkpoint has the leader's signature. A relay can
  forge only an unsigned tail of validly signed batches, which the next root exposes.
- First idea: keep the unsigned tail when changing source. A forged tail may then end in the middle of the new source's frame,
  and a later root mismatch cannot be charged to anyone. Dropping the tail at each subscription costs at most one checkpoint
  interval of data, and makes the current source responsible for every unsigned entry.

## The data directory is a peer

A restart empties the log in the spec, and the replay takes the same `accept_frame` steps as replication. So the spec needs no
model of a disk: an intact, old, torn or empty directory differs only in which genuine frames come back. The first sketch had a
`restart` rule with the surviving log as its arguments, which could not describe a directory from an abandoned branch.

## Certificates inside frames

A replica that is far behind must commit as it goes, or its undo records grow without bound. The latest certificate is useless
until the log reaches it. Sending stored certificates as separate messages needed a second kind of read from the log.
Each checkpoint frame now carries the leader's latest certificate (about 330 bytes), which also serves the replay and the audit.
