# After a recovery, a replica adopted reference tables of discarded entries

**Found by** an independent tester (a model) of the archives.

**Symptom.** After a disaster recovery, one replica answered `UNKNOWN` for new receipted payments, and their retries paid twice.

**Cause.** During an upload backlog, tables were certified ahead of the segments. The recovery discarded the entries after the catalog's segments and reused their indexes, but the tables stayed valid in the catalog.

**Fix.** A table is proposed, signed and adopted only if the catalog's segments hold all the entries that it covers. An extension drops other tables from a catalog of an earlier release, so they cannot become covered later.

**What remains.** If 449eaa9 has already extended such a catalog beyond the stale tables, nothing tells them from correct ones. A change of `history.segment_entry_count` on all replicas rebuilds every table.

**Cost.** While the catalog has such tables, voters of 449eaa9 and newer ones compute different extensions, so the catalog grows only once a majority runs one release.

**Test.** `SharedCatalogTest.TablesBeyondTheSegmentsAreNeitherCertifiedNorAdopted`.
