# A restore before a long trace made the verdict `invalid`

**Found by** a tester (a model).

**How it showed.** A machine was restored, and recorded 250,000 events before its trace was read. The validator reported the unattributed violation "one of the waiting events can be replayed", for good.

**Cause.** The replica's queue was full, so its trace was never complete, and a citation of an abandoned event counted as unread. Only a citation that was known to be false could be explained by a rollback.

**Fix.** If nothing else ends the stall, a rollback that the replay has reached explains an unread citation too. Two more decisions depended on how far a trace was read, and now depend on the replay:
which rollback explains an unknown process, and which of over 64 possible rollbacks are forgotten.

**Cost.** A forged citation of a process that starts over 250,000 events later gives `partial` instead of `invalid`, if that replica has rebooted before. A citation of a process that never starts always did.

**Test.** `SnapshotPairTest.ExplainsAStallWhileTheRestoredReplicasQueueIsFull`.
