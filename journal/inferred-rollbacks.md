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

## Not done

- A notice of removal cannot reach the earlier holder of a used ID, because the transport has one link per ID.
- A removed replica cannot stream its last events, and forgeries that peers refuse are not in the report.
- A trace volume that is restored without the signer directory is still charged. It equals a host that removes synced events.
