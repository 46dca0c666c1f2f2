# A stopped replica explained any message while the verdict was `valid`

An independent tester (a model) of the validator's fixes read this in the code.

**Symptom.** In a scripted run, a replica accepted a frame of a term without a leader. The live verdict stayed `valid`, because another replica had stopped cleanly.

**Cause.** Every silent replica is an open gap, but one that stopped cleanly, or was removed before its start, does not lower the verdict.

**Fix.** If only such gaps explain a message, the verdict is `partial` until one of those replicas streams again. Closing the gap instead would charge a correct replica whenever a restarted one has not connected yet.

The first fix waited for all of them. An independent tester (a model) of it showed that a removed replica then stayed `partial` for good, after another one had restarted and connected late.

**Tests.** `GapTest.IsNotValidIfOnlyTheRestartOfAStoppedReplicaExplainsAFrame` and `GapTest.IsValidOnceTheRestartedOneOfTwoStoppedReplicasHasStreamed`.
