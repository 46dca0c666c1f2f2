# A candidate's late trace charged a correct voter

Found by an independent tester (a model) of the handling of rebooted replicas.

**Symptom.** After a power loss of all replicas, the live validator charged a voter with `was_election_tolerant`, if the candidate's stream connected during its election.
The offline verdict was `valid`.

**Cause.** The grant was replayed while the candidate was silent. The late start of the candidate's process then erased the record of that grant.

**Fix.** For a term in which a candidate has a late step, the grants count as given to its current process. The votes are still required.

**Cost.** Only an offline run checks to which process the grants of such an election went, as for other late steps.

**Test.** `GapTest.KeepsTheGrantsForAnUnconfirmedCandidateWhoseStartIsLate`.
