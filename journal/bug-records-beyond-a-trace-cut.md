# A crash during the start after a power loss charged the replica

Found by an independent tester (a model) of storage.

**Symptom.** The live validator reported that a segment continues an earlier offset than the one that it had read.

**Cause.** The start cut the trace with one zero byte, and truncated it only later. After a second crash the discarded records stayed, and were streamed to a validator that resumed among them.

**Fix.** The cut durably zeroes all discarded records, before the new header is written.

**Cost.** One more write and sync in a start after a power loss.

**Test.** `test_kill_during_the_start_after_a_power_loss_charges_nobody`, depending on where the cut falls.
