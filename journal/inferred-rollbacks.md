# Verdicts after a restore, an unreadable trace or a reused ID

## Problem

The validator charged a correct replica whose machine was restored from a snapshot of its disks, since its trace lacked events that peers cite. After a violation no trace is pruned, so the disks then filled.
The replica cannot report the restore: its files are those of a reboot.

## Options

| Option | Result |
|---|---|
| Treat each unconfirmed start as a lost tail | Every power loss would make the verdict `partial` for good |
| Recognize only a stream that continues an earlier position | Fails offline, and if the validator was down, since neither has seen the abandoned events |
| Keep each such start as a possible rollback, and assume it when the replay stalls | Chosen. A reboot stays `valid`. The signer state at the confirmation bounds the excuse, as it does after a lost signer state |

Segment numbers repeat after a restore. Numbers from the clock would avoid that, but the clock may be wrong. So each poll names the process whose events the validator last read.

The simulator infers nothing, because it knows when it rolls a replica back. Its checks stay as strict.

## Deviations from the design

- **An unreadable trace** does not make the replica unconfirmed. Its signer state is intact and bounds the lost tail, so that would only cost availability.
- **Citations still name an ID, not a key.** Only a replica that was removed before an ID passed on can cite the earlier holder late, and the configuration history shows which those are.
  The live validator lets gaps of those IDs explain their events. That needs no new trace format, but the wait before an ID passes on remains.

## A restored trace volume

A trace volume that was restored without the signer directory ends before its anchor, exactly as after a host has removed synced events. That was charged.

| Option | Result |
|---|---|
| Refuse to start, as without a volume | A replica with intact promises would stay down for its log's sake |
| An operator declares the restore | The default still charges a correct replica |
| Report a lost tail, if the anchor is intact | Chosen. A host gains nothing new: an unreadable block or a withheld stream already gave it `partial` |

A host that also removes, replaces or rolls back the anchor is still charged, and so is any edit.
Three tests asserted the charge, and now assert `partial` with an unbounded tail: `test_a_trace_that_is_dropped_before_a_restart_is_never_valid`,
`test_host_that_removes_synced_steps_in_a_feigned_power_loss_loses_the_verdict` and `TakesTheRemovalOfSyncedRecordsForAnUnboundedLoss`. They cannot be as strict, since their files are those of the restore.

## A stream that precedes its process

An independent tester (a model) had a restored replica charged in 7 of 12 runs under load. Its stream connects before its first event, and only the second shows that it is unconfirmed.
In between, the validator took the trace for complete, and missed a co-signature of the abandoned tail. Such an answer now counts as none. `JudgesARestoredReplicaOnlyAfterItsSecondEvent` fails without that.
The tester's script passed 6 of 6 runs on my host before the fix, and 12 of 12 after it, so the cause is inferred.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Restored machines

A restore from a snapshot of the disks abandons the events after that snapshot, and leaves the files of a reboot. So each start with an unconfirmed or lost signer state is a possible rollback.
The validator assumes one only if it needs to:

| Evidence | The validator |
|---|---|
| The live stream continues an earlier position than the validator has read | Continues with the new process |
| The process starts with an earlier signer state than the trace ends with | Replays the start as `roll_back_signer`. The replica is charged unless it is unconfirmed |
| Another trace cites an abandoned event, or needs a message from one | Rebuilds only what the replica can have sent, by its signer state once it was confirmed |

A trace volume that is restored without the signer directory ends before its anchor. The next process reports that as a lost tail.

The verdict is then `partial`, nobody is charged, and the current period becomes `valid` again. A start that an operator has confirmed with `confirm-state` explains no abandoned event.
