# A segment of many markers could not be read back

**Found by** a tester (a model). 24,000 markers with 767 records each, in 3.6 MB of frames, gave one segment an index of 590 MB and a manifest of 5.2 MB.
The replicas sealed, archived and evicted it. The certified catalog then stopped, and after a disaster recovery no replica could backfill it.

**Cause.** A segment ended by its entries and its compressed bytes, but never by its keys. Four readers refused or cut off a manifest above 4 MiB, and the writer checked nothing.

**Fix.**

- The readers accept 64 MiB. An index has 32-bit offsets, so it has at most 2^20 buckets, whose extents take 40 MiB: every manifest that 1.3.0 could archive opens.
  The first read still asks for 4 MiB, because an archive call's deadline grows with its size.
- A segment also ends at 4 million payment keys, in sealing and in a rebuild from the log. Replicas of 1.3.0 end such a segment later, which the catalog allows.
- `encode_segment_manifest` and `make_extent` refuse what a reader would.
- A table of the reference tree had a limit from level 2 on, at which its build failed for good and blocked all later tables. Level 1 had none. Now a span over the limit gets no table, and is searched through its children.

**Cost.** A search reads each segment of such a span. Each start reads up to 256 MiB of that span's keys again to find that it is too large.

**Tests.** `RebuildTest.BackfillsFromASegmentWhoseManifestHasOver4MiB`, `PaymentSegmentTest`, `ReferenceTreeTest.SpanWithTooManyKeysIsSearchedWithoutTablesAndDelaysNoOther`.

## Limits of readers, and their writers

These were compared by reading the code.

| Data | The reader's limit | The writer |
|---|---|---|
| Segment manifest | 64 MiB | Shares it, since this fix |
| Segment index | 32-bit offsets | Shares it, since this fix. A segment's keys take about 32 MiB, plus 40 bytes per entry |
| Reference table | 32 million keys | Shares it on every level, since this fix |
| Rebuilt segment | 2^21 entries, 267 MiB | The maxima of the settings, plus one frame |
| Catalog extension | 1,024 segments, 32 tables, 32 patterns | Uses the same constants |
| Index layout cache | 16 MiB | Stops appending there. A miss costs one more read |
| Frame, in the log and from peers | 11 MiB | Batches end at 4 MiB. A governance link could exceed the earlier 8 MiB, which was a bug of its own |
| A frame's decompressed batches | 4.25 MiB | 4 MiB, plus 4 bytes per batch |
| A frame's results | 262,144 | A transfer has over 16 bytes |
| History reply | 24 MiB per peer message | Ends at the limit of one frame |
| Snapshot chunk | 4 MiB | The requester selects the size |
| Table page, key directory piece | None: the manifest states the size | 1 MiB, and 4,096 runs |
| Snapshot manifest | 64 MiB | No check. It lists pieces and terms, and links are in pieces. The limit needs about a million pieces, or millions of terms |
| Leaf strings | 255 bytes | References and names have at most 64 |
| Trace record | 255 bytes | Asserts it. An event has at most 12 arguments |
| Trace backup | An eighth of its ring | Syncs the trace instead |
| Signer state | 64 MiB | A ring of 2 MiB |
| Pruning permit | 1 KiB | Has a fixed size |
