# An edit on one host's disk spread to a correct replica

**Found by** the project's own review, and shown on real processes by an independent tester (a model).

**Symptom.** A host changed the leader's signature in an old frame. Its replica rebuilt its segments from that log, a wiped replica backfilled from it, and the audit of the wiped replica then failed.

**Cause.** A rebuild checked only the leaves.

**Fix.** Frames from the log, an archive or a peer also pass `HistoryFrameVerifier`: the previous term, the proposal's signature, and the member's signature of each batch that created no entry. The next source replaces one that fails.
A rebuild runs from the newest segment to the oldest and lacks the term's election, so the signature of any replica counts. A host has no key.

**Skipped transfers.** No root and no signature covers their stated results. The verifier derives `unauthorized` from the configuration that the nearest checkpoint names, and `in_future` from the frame's time.
Whether a transfer was too old, and which index a retry names, depends on a state that a backfilling replica lacks. So `ResultConfirmation` compares each frame that has a skipped transfer with the peers' copies.
Two replicas with equal copies accept it. Two copies that agree on other results reject the source. Requiring a majority would stop a backfill while only one replica has the range.

**Among three replicas** one other copy cannot outvote the source, and refusing both would let one host stop every backfill. The first version accepted the source with a warning, on the belief that both copies are possible executions.
They are not. A retry names an entry that must be the same transfer, and a replica serves only leaves that it has checked against a root. So `RetryClaims` fetches that entry, from the source first, and rejects a source that contradicts itself.
The retention horizon is the frame's time less a duplicate window, which separates `retry` from `too_old`.

**What remains.** After a change of the window the horizon lies between the shortest and the longest one, and after a reset of ledger time or a recovery it can be closer still. Within that band, and without a third copy, either result passes.
So does a false original from a replica that forges leaves with its process. 
**Version 4** decides both with the leader's signature.

| Where | Result |
|---|---|
| In the checkpoint's leaf, or a new entry | Every verifier reads those, and an entry before the transfers shifts the indexes that the results name |
| In the leader's proposal, as designed | Votes and snapshots carry that signature, so each would need the digest too, and every checkpoint would hash |
| A field of each frame that skips a transfer | Chosen. Other frames cost one byte. It also covers the batches, since a host could swap a skipped batch for another |

A host could relabel such a frame as version 3, so the backfill compares each version with the index at which the state says that version 4 began.
These frames are no longer fetched twice. Earlier frames keep the limit above, and their versions 2 and 3 are not told apart. Receipts and balances depend on none of these fields.

**Cost.** One signature check per checkpoint of a rebuilt segment. Chunks with a skipped transfer are fetched twice, and a peer that is down adds up to a tenth to the time of such a backfill.

**Tests.** `tests/adversary/test_backfill.py`, and for both versions the scenario `backfill_rejects_edited_retries`.
`backfill_asks_a_slow_peer_last_for_confirmations` now runs at version 3, and the attack `extend_relayed_tail` pads with nonces, since a relay cannot sign a skipped batch.
Their shared setup first waited for the rebuild of entry 1, and timed out in about 1 of 80 runs: the wiped replica had received its first segments by replication, and backfilled the rest.
It waits for health instead, audits after every wipe, and wipes again until the first segment was requested from the edited replica.
In 1 of 32 runs the expected failure then passed, since the audit reads a frame from the log if that has it. So a second audit runs without the log's first files.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Backfill and repair

A replica lacks history if it could not adopt all that precedes an installed snapshot, or if files were lost. A segment is damaged if one of its objects has no
good copy. In both cases the replica votes and serves what it has, but is not healthy until it has rebuilt the range. It tries
its own log, each archive, and then each peer, those of its own site first. It builds five segments at a time, and pauses while
its disk is nearly full.

No source is trusted. The replica recomputes the leaves from the frames, and accepts a segment only if its tree ends in the
frontier where the next segment starts. So it works from the newest segment to the oldest.
It also verifies the signatures that no leaf covers: the leader's, and those of batches that created no entry. It does not check a frame's version or its embedded certificate.

No leaf covers the result of a skipped transfer either. From format version 4 on, its leader [signs it](../docs/storage.md#frames). In an earlier frame, the replica checks it in three steps:

1. It must agree with the frame's time and configuration.
2. It is refused if fewer than two peers have it and two agree on another. An archive counts as no peer.
3. If the peers' copies do not decide, the replica fetches the entry that each retry names, and checks `retry` and `too_old` against the duplicate window.
   If that window has changed or ledger time was reset, it checks only what every window of the ledger implies.
