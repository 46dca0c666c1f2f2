# After a recovery, a replica adopted reference tables of discarded entries

**Found by** an independent tester (a model) of the archives.

**Symptom.** After a disaster recovery, one replica answered `UNKNOWN` for new receipted payments, and their retries paid twice.

**Cause.** During an upload backlog, tables were certified ahead of the segments. The recovery discarded the entries after the catalog's segments and reused their indexes, but the tables stayed valid in the catalog.

**Fix.** A table is proposed, signed and adopted only if the catalog's segments hold all the entries that it covers. An extension drops other tables from a catalog of an earlier release, so they cannot become covered later.

**Tables that 449eaa9 has already extended past** look like correct ones. The first repair was an upgrade step, a change of `history.segment_entry_count`. An independent tester (a model) of the operator's tools
showed that a reference filter built from such tables survived it, and that retries paid twice. Tables have version 3 and the filter has a new key, so every replica discards both at its upgrade, and adopts no table of version 2.
Limiting that to ledgers with a recovery would have repeated the rebuild after a future one, since a recovery's link names no release.

**Cost.** Each replica rebuilds its tables and its filter once, from the segments' key tables. Until the filter is complete, clients look up each UUID that they send there.
Voters of 449eaa9 and newer ones sign different extensions, so the catalog grows only while a majority runs one release.

**Tests.** `SharedCatalogTest.TablesBeyondTheSegmentsAreNeitherCertifiedNorAdopted` and `tests/upgrade/test_reference_indexes_of_release.py`.
