# The validator depended on a current `history.txt`

Found by independent testers (models) of the known issues and of the validator's fixes.

**Symptom.** After the removal of a dead voter, a validator on its own host stayed `incomplete`. If the ID was reused while its earlier holder ran, that holder's complete stream "proved" that the new one's events did not exist, and the ID was charged.

**Cause.** Only an operator updated the validator's copy of the history.

**Fix.** Each poll asks for the links after the validator's latest configuration. A replica adds them after it has read its chunks, and the validator verifies and adopts them before it checks those chunks. So it knows every configuration that an event can depend on.
It ends the stream of an ID's earlier holder, and saves the links in its state directory. A stream that sends a false link is not asked again.

**Rejected.** The certified quorum cannot tell a removal from a demotion.

**Cost.** Four fields of the stream protocol, which earlier releases ignore. A validator that knows none of the running replicas, as after a disaster recovery, still needs the file.

**Tests.** `tests/integration/test_validator_history.py`.
