# `check-stop` approved a stop although the remaining voters could not reach each other

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With the link between two followers down, stopping the leader was "safe", and payments stopped.

**Cause.** The check counted each healthy voter by itself.

**Fix.** It counts only the voters that have a connection, in both directions, with the best-connected remaining one. The fixture of the
existing unit tests gained the connections of a healthy cluster.

**Test.** `StopCheckTest.CountsOnlyVotersThatReachOneAnother`.
