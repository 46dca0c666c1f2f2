# A pending refill ended with the replicas that held it

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An archive was replaced, and then each replica, before the refill had ended. The new replicas reported no unarchived segment, although the archive lacked 135 of 172. After the other archive was replaced too, as that metric allowed, 7 of 10 old receipts were lost.

**Cause.** Only each replica's signer directory recorded the pass. A new replica adopts the certified catalog if both archives have its last object, which uploads bring ahead of the refill.

**Fix.** A pass writes a notice to its archive when it starts, and another when it has finished. A replica that has joined a running ledger reads them once it has a certified catalog, and makes a pass of its own if the one that started last is unfinished.

**Designs that were not built.** A pass by every new replica would read the whole history at each replacement. A sample of old objects would miss the end of a nearly finished pass.

**Cost.** An archive has a new directory, `refills/`, with two small objects per pass, which earlier releases ignore. If the replica with the latest pass is replaced, its successor repeats a pass that another may have finished. An archive that refuses every write gets no notice.

**Test.** `test_new_replica_continues_an_unfinished_refill_only`.
