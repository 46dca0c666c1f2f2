# Taking an existing ledger to format version 4

**Problem.** In version 4, a missing permanent key proves that a payment is new. A ledger of 1.2.0 has no keys: its references are in history, most of it in archives. Every replica must
arrive at the same keys, no single replica may omit one, and restarts, audits and disaster recoveries must reproduce them.

## Options

| Option | Result |
|---|---|
| The design's: each replica builds the whole set in the background, and version 4 activates at a snapshot once all announce one digest | Not built. The state after the activation would not be a function of a snapshot and the log. A restart from the previous snapshot, a lagging follower, a split or resumed audit and a disaster recovery would each need another source for the set, and the build would need its own durable progress, repair and catch-up with new entries |
| Fill the set from the duplicate window | It has only five days, raw spellings, and no markers |
| **Import the keys through the log**, in ranges that a majority has read and signed | Chosen. Those four paths needed no code, and the only progress is two indexes in the state. It costs 12 bytes of log per old transfer, and 65 per payment in a marker |

## Deviations from the design

- **Frames reach version 4 before clients do.** The first import is the first such frame, so the range to import is fixed, and execution stores all later keys itself. Until the last import, a hit is true
  and a miss proves nothing, so execution refuses batches of version 4, and replicas report version 3.
- **A majority signs, not all replicas.** That is the trust of a snapshot's attestation, and one replica with a gap in its history cannot block the upgrade. All must still announce the version.
  The audit recomputes each import from the old frames, which also exposes a colluding majority.
- **The clock condition is part of signing.** No replica signs before the first import while ledger time is over 5 s ahead of its clock.
- **The leaf holds a digest.** Keys are unsalted hashes, so whoever reads them can test guessed references of other members.
- **Lost history stops the import,** unless governors have [signed the loss](lost-ranges.md). The references of surviving leaves and of the duplicate window are then imported.

## Measured

One run, with three replicas on a shared 32-core host. 3,055,162 entries of 1.2.0 with payloads of 16 bytes, all on the local disks, took 184 imports and 6.3 s. 1.2.0's load generator
sent 2,000 UUID payments/s throughout and missed none. Its p99 per second was 18 to 25 ms during the import, and about 10 ms afterwards. Imports from an archive and across sites are not timed.
One range is in flight at a time, so a year at 25,000/s would take at least 19 days.

## Wrong guesses

- The latest committed version looked redundant beside the version of the last frame, and was deleted. In 2 of 150 simulated upgrades, a truncation removed every frame in memory, and the next leader
  fell back to its snapshot's version and halted. `FrameLog` now remembers the version of evicted frames.
- Disaster recovery did need one change: `recovery prepare` wrote its checkpoint as a frame of version 1, which execution rejects after version 4. The test of a recovery in mid-import found it.
- Skipping a range that governors had signed as lost looked like their decision, and was built. A test then lost one segment, upgraded, and paid a UUID of that segment twice. The skip was removed, until the import could read such a segment's index.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Importing the keys of an upgraded ledger

Frames before format version 4 stored no keys. Once every replica announces that version, the ledger imports them while it runs:

1. The leader names the next range of up to 16,384 old entries. Each replica reads it from its own history or archives, and signs its keys and the records of its ISO 20022 markers.
2. The leader appends a `key import` entry with that content and a majority's signatures. Execution refuses any other, and adds the keys to the state. The leaf holds only a digest.
3. The first import is the first frame of version 4. A replica signs it only if ledger time is at most 5 s ahead of its clock. Release 1.2.0 cannot run the ledger from then on.
4. Once the last import commits, replicas report `format_version` 4, and accept its batches. Until then, clients are served at version 3.

The import continues across restarts, elections and disaster recoveries. `lemark_unimported_entries` counts what remains. Three replicas on one host imported 480,000 local entries with small payloads per second; archives and large payloads are slower.
The log grows by 12 bytes per old transfer, and by about 65 per payment in a marker.

While a majority cannot read a range, the import waits, and their logs name it. A leader that alone cannot read it hands over.
The [audit](../docs/audit.md#what-it-checks) recomputes each import from the old frames, except in a [lost range](../docs/history.md#lost-ranges) that governors have signed.

Of such a range, the import takes the references that a surviving index has, and those that the duplicate window had at the recovery. Snapshots drop no record until the import has passed the range, so the window's disk and memory grow until then.
Other keys can be missing, so a member's permanent references then pay only after its [`reconcile`](../docs/history.md#lost-ranges).
