# After a rolling restart, the certified catalog stopped growing

**Found by** an independent tester (a model) of the archives.

**Symptom.** With segments that end at `segment_bytes`, `history_certified_index` stayed at the restarts for good.

**Cause.** A restart moves a replica's boundaries until the next multiple of `segment_entry_count`. A signer requires a proposal to end at one of its own boundaries, and a proposal had 32 segments, wherever they ended.

**Fix.** A full proposal ends at such a multiple, and has up to 1,024 segments to reach one. One that 449eaa9 would refuse for its size goes only to peers that announce format version 3.
Signing at any boundary was rejected: a proposer could then end the catalog where nobody else can continue it.

**What remains.** Settings that give more than 1,024 segments per multiple. The defaults give at most about 120.

**Cost.** A signer with other boundaries rebuilds that stretch once, which delays its uploads.

**Test.** `SharedCatalogTest.ExtensionReachesABoundaryThatARestartHasNotMoved`.
