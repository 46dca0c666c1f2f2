# Transaction IDs across a disaster recovery

**Found by** independent testers (models) of the known bugs and of the operator's tools.

## Replicas answered `committed` for the first discarded ID

**Cause.** The resume checkpoint has the next index in the old term, and so the ID of the first discarded transfer. Only the client libraries knew that.

**Fix.** A replica answers `invalid` for the ID of every resume checkpoint in its history, also of a recovery by an earlier release. `answer_status` gains that one case. A replica's
state in the specification names only the latest recovery, so the rule permits `INVALID` for any checkpoint through it; no transfer's ID is among those. It still permits `COMMITTED` there,
or a replica of an earlier release would be charged during an upgrade. The assertion P4 is unchanged, and its proof needed `invariant_resume_index`.

**Options that lost.** A resume checkpoint in a fresh term would revive the receipts of later terms at lower indexes, which `is_discarded` revokes by their term.

**Cost.** A validator of an earlier release charges a replica for this answer, so upgrade the validator first.

## After a second recovery discarded the first, the term could fall

IDs of the first were then `unknown`. **Cause.** The first term derives from the new configuration's digest alone.

**Fix.** `prepare` knows the discarded recovery from `--history`. If the new term would not be 65,536 above that one's, it tries 4,096 orders of the new configuration's replicas and members, which differ only in their digest, and takes
the lowest term that is. No format changes. About one discarded recovery in 1,000 begins too near the end of the range, and two in a row often exceed it; `prepare` then warns, since a status must not block a recovery.

**An attempt that failed.** A file with a minimum term in the salvaged directory. Only its holder skipped, and a replica accepts at most 1,024 terms from a peer at a time, so the holder never joined the others.

**Options that lost.** A field in the signed proposal would make every verifier of the earlier releases refuse the history. A term from the time of the resume checkpoint would make the IDs of every recovered ledger 8 digits longer.

**Tests** of both: tests/integration/test_discarded_ids.py.

## A limit: an ID that was answered `invalid` commits

That happens if the best source is a deposed leader's disk, and no fix is possible. Take two runs in which the leader is cut off just after it has sent a frame. In one, the frame arrives, and a majority
receipts it. In the other it does not, and the next term replaces it. The leader's disk is the same in both, and if it is the only source, every rule loses a receipt in the first run or revives an ID in the second. Receipts win.
The proposal names the range, and a snapshot or source of the later term prevents it. [A later entry](finality-across-recovery.md#an-invalid-id-that-commits) shows that a retry pays once.
