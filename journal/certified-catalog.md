# Adopting archived history

## Problem

A replica trusted only the indexes that it had built, so a new one read all history: 12 days per year of ledger. A leaf proves itself against a root, but an index that
omits a reference does not, and that omission pays twice. Replicas do not hold equal objects: closing certificates differ, a restart cuts a segment on one replica only,
and release 1.0.0 wrote no member keys.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| The catalog's digest in the snapshot | It needs identical segments everywhere, makes snapshots wait for archives, and leaves out existing history |
| Adopt what a majority of peers report identically | Their pages never match, for the reasons above |
| Ask peers to confirm a segment at its first use | The confirmation is gone once all founders are replaced, and lookups would wait for peers |
| Adopt several peers' catalogs, and compare them at each read | It multiplies every lookup's reads |
| **One replica proposes its records, and a majority verifies and signs them** | Chosen. An equal range costs a comparison of manifests; another range or format is rebuilt from the signer's own frames |

Every signed catalog is correct, so two concurrent ones do no harm. That removed the need for a leader, a log entry and durable state. A signer requires the catalog to end at one of its own
boundaries, or a catalog could end where only its proposer can continue it.

## What I got wrong

- Signers first rebuilt only in the new format. If each replica has a cut of its own from the release among the same 32 segments, nobody's proposal verifies. They now try both formats.
- A signer restored a missing manifest without checking the archive's identity again, and so wrote into an empty mount point. A new replica then took that one manifest for proof of
  this ledger's archive. An existing test caught both: the write checks again, and an unmarked archive needs a whole segment.
- A backfill taught a replica the spellings of old references as a side effect, and adoption did not. The catalog now carries the patterns that a majority knows.

The figures are in [figures-of-1.1.0](figures-of-1.1.0.md#an-old-ledger): 2 archive reads and 3 ms at 60 million segments. The reference filter is still [rebuilt](reference-check.md#two-rounds-for-a-resend), in the background.

Adoption first required both archives, so one outage caused a full backfill. An unreachable archive is now tolerated, because the signers have verified two copies and an adoption deletes none.
An archive that responds without the object still prevents it.

## Sharing the read-back

Seven replicas read each segment back twice from each archive. A read-back guards against accidents only: an archive, or any holder of its credentials, can destroy the object right afterwards.

| Option | Assessment |
|---|---|
| Two fixed replicas per segment, and the others assume it | Nobody checks while those two are down |
| A peer message after each check | Equal paths on two hosts need not be the same storage |
| **A note in the archive itself** | Chosen. In the unit test, seven replicas read 2 to 3 times the stored bytes instead of 14 |

Large segments take long enough to check that replicas would overlap, so all but one wait for the note, for up to 0.5 s per 4 MB. I did not measure that on a cluster.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Adoption

A new or wiped replica does not read the archived history. It takes the **certified catalog**: the digests of all archived segments and reference tables, signed by a majority.

1. About every 10 s, some voter proposes the records that it has archived since the last catalog. A table waits until the catalog has all the entries that it covers, because a disaster recovery can discard later ones.
2. Each other voter compares them with its own segments, or builds the same range from its own frames, and checks that two archives hold them. It then signs the extended catalog.
3. Every replica fetches the latest catalog, and keeps it in `<data>/history/certified-catalog`. It has about 100 KB after ten years, and its pages are under `catalog-*/` in the archives.
4. A replica with a gap verifies the signatures, finds the catalog's checkpoint in its own tree, and finds its last object in two archives, or in one while another is unreachable or being filled. It then adopts the records, and backfills only the entries after them.

So one bad replica cannot hide an entry, and an archive can only withhold data. History from release 1.0.0 is certified after the upgrade, 32 segments at a time.
If restarts have moved the boundaries of segments that end at `segment_bytes`, a proposal has up to 1,024 segments, to reach the next multiple of `segment_entry_count`.
The catalog grows only while two archives are usable, and certification copies to a second archive what only the first has. If step 4 fails, or no majority has the same `segment_entry_count`, the replica backfills instead.

With one configured archive a replica adopts an existing catalog too. It then copies the adopted segments to its disk, as their second copy, and is not healthy until it has.
