# A replica that missed its removal kept its key

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A replica that was paused for 3 s during its replacement ran on with `key.pem`, and never learned of its removal.

**Cause.** Only the leader at the removal sent the notice, for three election timeouts. Afterwards every peer refused the removed key. A replica that
was started with a history that removed it exited, and kept the key too.

**Fix.** When a key of a removed replica tries to connect, the peer still refuses it, but connects to that replica's address and sends it every
link that it can lack. Notices to one replica back off to one in about 80 s, so a copy of the key causes little work, and nothing is received from it.
A removed replica stops connecting. `lemarkd` erases a key that its history shows to be removed, and exits; `lemarkd check` changes nothing.

**A regression of that fix,** suspected by a second independent tester (a model). The history of a signed recovery also erased the old replicas' keys at their next start, so the recovery could not be abandoned
if they returned. Such a start is refused and keeps the key. `test_abandoned_recovery_erases_no_key` shows it.

**Remains.** A replica that can reach none of the replicas it knows learns of its removal only from a history file, at its next start.

**Reused IDs.** A third independent tester (a model) found that no notice reached an ID's earlier holder, because the transport had one link per ID. Notices now have their own links, by key.
They end with the link of the removal, so the receiver never sees its ID with another key. `test_removal_of_reused_id.py` shows it.
It has the suite's usual timeout, as does the test of a replacement without a validator. Their 10 and 5 s only bounded the expected failures, and no promise has such a limit.

**Test.** `test_replica_that_missed_its_removal_erases_its_key` in `tests/integration/test_replica_replacement.py`.

The notice made `test_removed_replica_key_is_erased_and_refused` time out once: the removed replica can learn of its removal, and exit, before r1 has logged its refusal (inferred from the code). That test now starts it on
another port, which the notice does not reach, and keeps its assertions.
