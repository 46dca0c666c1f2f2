# Transaction IDs across a disaster recovery (open)

**Found by** independent testers (models) of the known bugs and of the operator's tools. `tests/known_issues/test_ids_across_recovery.py` shows all three.

| Case | Why it is open |
|---|---|
| An ID that was answered `invalid` commits, if the best source is a deposed leader's disk | That disk is the same whether the lost replicas receipted its tail or replaced it, so every rule loses a receipt or revives an ID in one of the two runs. Receipts win. The proposal names the range, and a snapshot or source of the later term prevents it |
| Replicas answer `committed` for the ID of the first discarded entry | The resume checkpoint has that ID, and the specification requires this answer. Changing the answer after its traced step would make the trace false; the specification and its proof must change. Not attempted. The client libraries answer `invalid`, and no money moves |
| After a second recovery discards the first, the term can fall, and discarded IDs are `unknown` | The first term derives from the configuration's digest. A floor needs a new field in the signed proposal, and so in every verifier. Not attempted. No money moves |
