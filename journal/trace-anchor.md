# Anchoring traces in the signer

## Problem

The verdict must never be `valid` after a host has edited, dropped or replayed a trace. Two attacks passed:

- Delete the trace and restart the replica. That looked like a destroyed disk.
- Edit the up to 4,096 events after the last seal into other legal steps. After a kill, the next process even signed the edit.

A real power loss must raise no alarm, a kill must lose no event, and the write path must not wait.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Sign every event, or before every send | A signature takes 25 us on the replica thread, several times per commit |
| A MAC in every record | 8 more bytes on 22, and it does not show a removed end |
| Seal on a short timer | A kill still leaves a tail, and nothing shows a removed end |
| The position in the signer's `state` file | No extra sync, but it is saved only with a promise, and is not exact at a kill |
| A keyed position in `/dev/shm` | The host can replay an older value |
| A mapped file in the signer directory (chosen) | Exact after a kill. One SipHash and three stores per event, and one sync a second in the background. All of recording is 0.24% of the replicas' `perf` samples at 25,000 transfers/s |

The anchor has two positions. The *synced* one is a lower bound after any power loss, so less trace than that is a violation. The
*written* one, with its MAC, is exact only while the page cache lives. So after a power loss the trace is cut back to what a seal or the MAC
authenticates: otherwise the next seal would sign the host's edit.

## What cannot be told apart

A host that removes the unsynced last second and restarts does exactly what a power cut does, and it can also really cut the power.
I looked for a trusted sign of a power loss and found none: the boot ID misses a remounted volume, and the kernel can write the anchor's
page back before the trace's, so "the anchor is ahead" would raise false alarms. The verdict therefore got a third value. `partial` means
that every event is legal but some tail is lost or unconfirmed. At first it kept `valid: true` and exit status 0; lost-trace-verdict.md says why that changed.

## Without the anchor

A host that rolled back the trace, and deleted, replaced or rolled back the anchor, got `partial` and kept its signer state.

| Option | Judgement |
|---|---|
| Store the anchor's identity in the signer state | Misses a rollback in place, and charges a replica that has lost only its anchor |
| Treat a missing anchor as a lost signer state | Charges nobody, and the loss of a majority's anchors would stop the ledger |
| Infer the synced position from the oldest backup in the ring | A damaged ring after a power loss would charge an honest replica |
| Store the synced position in each backup (chosen) | 16 bytes per save, and no further sync |

A start renews the state file, which dropped all backups, so one restart would have erased the evidence. The new file now keeps the newest.

The cost is that removing the anchor alone no longer declares a destroyed trace disk. Two tests that did so now remove the state too.
Not charged are a replica that never starts again, one that has made no save in format version 2, and a host that hides the state file during a start.

## Found on the way

- The anchor must be renewed after the new header is synced. In the other order, a kill between the two would erase the evidence.
- A segment's header and first seal now become visible together, so that a header without a seal is always damage.
- `sync_trace_before_send` must seal before it syncs, or the cut after a power loss would remove synced events.
- On separate machines, the live verdict stayed `incomplete` for ever after a dead replica was replaced. The missing events of a
  replica that is no longer a voter now count as a lost window.
