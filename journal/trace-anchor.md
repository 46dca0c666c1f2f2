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

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### What an edit can do

Seals, signed with the replica's key, cover a trace up to its last seal. The *anchor*, the file `trace-anchor` in the signer
directory, covers the rest. It holds the position through which the trace is synced, and the position and a MAC of the last record.
The replica compares the files with it at each start and before it streams them, and `lemark trace validate` does so with `--signers`.
From format version 2 on, the signer state also holds the synced position, and only a starting replica checks that one.

| The host | Verdict |
|---|---|
| Edits, reorders or replays records, segments or checkpoints, or removes any but the last, with or without a restart | `invalid` |
| Removes synced events at the end, as a restore of the trace volume does | Offline `invalid`, unless `--lost` names the replica. `partial` once the replica has started |
| Removes unsynced events, at most those of about a second, or edits them so that the trace gets shorter, and restarts the replica | The replica restores those before its last save. `partial`, or, if the host feigns a power loss in full, `valid` with a bounded tail |
| Removes the anchor or restores a copy of it | `partial`: the events are checked, but the end of that process is unconfirmed |
| Removes events from before the last save of the signer state, and removes, replaces or rolls back the anchor | `partial` until the replica starts. It then restores the unsynced events, and any other missing one is `invalid` |
| Does that, and also removes the signer state | `partial`, like a destroyed machine. The replica signs nothing until the cluster has certified its nonce |
| Restores the trace and the signer directory together, and reboots | `partial`, or `valid` if no other trace needs an abandoned event and the validator has read none beyond a bounded tail |

With the key, deleting, duplicating or reordering an event, or editing its state or stamp, is still rejected. An edited
argument survives only where the result is another legal run, which was 5% of random argument edits in simulated traces:

| Edit | Why it is legal |
|---|---|
| Other `signers` or `voters` | Those replicas also signed |
| The nonce, requester, checkpoint or catalog of a send | Nobody used that message |
| The entry of a status, a receipt, a read or a barrier answer | That answer is also true |
| The certificate that justifies a truncation, a higher `stored_index`, the barrier of a read, or the times of an expiry | Another reason was sufficient |
| The reference of a search of history, or the nonce of a resumed barrier | No answer used it |
| The digest of a snapshot that is attested only once | Nothing contradicts it |
| A higher mark at a restart | It is a stronger promise |

Removing the last event of a process survives if nobody cites it, like a kill just before it. Wall times are not checked.
