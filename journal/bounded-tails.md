# A power loss that keeps the verdict

## Problem

The trace was synced once a second, so a power loss took up to a second of steps, among them those behind votes and co-signatures that
other replicas had counted. The validator then believed any message up to the terms of the restarted signer, and did not check the restart.
So every power loss made the verdict `partial` for good, and a host could hide signed steps by feigning one. The fix may add no sync in
series to a commit.

## Options

Only the last was built. The first has a measurement from [lost-trace-tails](lost-trace-tails.md).

| Option | Result |
|---|---|
| Sync the trace before each send | p50 389 ms against 63 |
| Sync the trace beside the signer state | A third sync per checkpoint, and the commit waits for the slower of two disks |
| Put the records in the log | A vote has no log sync, `raise_mark` follows that sync, and the host can edit the log |
| Put all unsynced records in the signer's two slots | A copy has room for about 170 events, so the trace would need a sync every 50 ms at 25,000 transfers/s |
| A journal beside the two slots, under the same `fdatasync` | A torn save can keep the state and lose its records. The restart would then be a false violation |
| Make the state file a ring of records, each a state with the new trace records (chosen) | One checksum covers both. The usual save is still one write of 8 KiB and one sync |

The ring has 2 MiB. The trace is synced when 112 saves are unsynced, and a save waits for it at 224. Release 1.0.0 cannot read the ring, and
would take the state for lost. So it starts only with format version 2, after which no replica may return to that release.

## What `valid` means now

The `cosign_checkpoint` or `send_vote` event follows its save, so it can be lost, but everything that permits it is in the trace. The
validator keeps the replica's checked state across the tail, and rebuilds only what that state permits. The old bounds (any message of any
term up to the restart's, for good) were too loose to call `valid`.

A leader sends frames before it has synced anything, so its lost frames are taken from the followers. A lost `become_leader` is replayed from
the saved votes, with its assertions. Answers to clients in the tail stay unknown: making them durable needs a sync before each answer.

A host that zeroes unsynced records is not charged, since a power loss does the same. The replica restores them instead. If `/dev/shm` and the
anchor both survived, the machine had power, and the tail stays `partial`. A trace volume that loses its cache alone looks the same, so that is no charge either.

## Found on the way

- An idle replica never synced its last events, because only an event started a sync. Heartbeats now start it.
- A power loss that keeps `/dev/shm` and the whole trace, but not the anchor's last page, was classified as `unconfirmed`. It is bounded too.
- A process could be cited although none of its events was durable, so after one power loss any unknown process was excused. The first event is now synced at once.
- My first test of live delivery removed the lost events from the recording, and failed in 4 of 30 seeds. The test was wrong: a poll before the
  power loss does see them.
- 4 of 8,800 seeds had a kill, and then a power loss between the renewal of the state file and the next first event. `lemarkd` syncs its
  predecessor's trace before that renewal, which the simulator did not model.
- As a check of the simulator, a backup that lacked its last event failed 34 of 200 seeds.

## Measurements

Seven replicas on one 32-core host, with a load average of 75 to 115 from other work. So these are counts and CPU times, and no latency was compared.

| What | Result |
|---|---|
| Three emulated power losses of all seven at 25,000 transfers/s | `valid` live and offline. 729,548 events, 1,581 cited ones lost, 196 steps rebuilt |
| Syncs of one replica in 3 s at that load | 300 `fdatasync`, and 6 `msync` for trace and anchor, which is the old rate. None of the first 3,666 saves waited for the trace |
| `validator.py check-profile --duration 8`, share of the replicas' CPU time, median (worst) of three | 2.48% (2.49): streaming 0.88, recording 0.59, step checks 0.31, answer checks 0.64. Lag p99 55 (57) ms |
| 1.3 million events of release 1.0.0, in million events per CPU second, median (worst) of 21 alternating runs | Release 6.01 (3.47), before this change 6.50 (3.57), after it and the binding of answers 6.31 (3.46) |
| Highest lag after a SIGKILL of the leader, now that a closed stream is silent at once | 0.42 to 0.54 s at 25,000 transfers/s, and 0.15 to 0.34 s at 2,000. The timeout that applied before is 1 s |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Power loss

A killed process loses no event, because it writes to a shared file mapping. A last record that the kill kept out of the
anchor is dropped, since its step had no effect yet. The trace is synced in the background at least once a second. The next process tells a
kill from a power loss by a position that its predecessor kept in `/dev/shm`, and by the anchor. Unless the predecessor stopped cleanly,
it writes the last two segments again, because after a failed sync their pages may exist only in the cache.

A vote or a co-signature leaves only after a save of the [signer state](../docs/storage.md#signer-state). That save also stores the
records that are not synced yet, in the same write, and the next process restores them. So a power loss takes only a *bounded tail*:
events after the last save. The verdict stays `valid`, on all replicas at once too. This holds from a replica's first save at format version 2 on, and also
before its first co-signature, when each save waits for a sync of the trace.

| In a bounded tail | The validator |
|---|---|
| A vote | Accepts only the saved one |
| A co-signature | Accepts only those of the saved term, up to the saved mark |
| Winning an election | Replays that step, if a quorum had saved its votes |
| A leader's frames | Takes them from the replicas that accepted them, if they follow the leader's last recorded entry |
| An answer to a read barrier, or a denial | Takes it from the receiver. That barrier's reads are not checked for freshness |
| Answers and receipts for clients, snapshot attestations, and messages that nobody used | Knows nothing. Only the check in the replica covered them |

The restart must also find a signer state that the trace explains. A trace that lacks a step behind a vote or a co-signature is
therefore never `valid`: it is charged, unless a [restore](../docs/traces.md#restored-machines) can explain that. A host can feign a power loss, so the report lists every bounded tail, and `LemarkTraceLost` warns of it.

If the trace disk falls about 200 saves or 128 KiB behind, a save waits for it, and `lemark_events_total` counts `signer_waited_for_trace`.
