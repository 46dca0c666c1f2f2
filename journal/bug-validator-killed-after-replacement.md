# A kill of the validator after a replacement made the verdict `partial`

**Found by** an independent tester (a model) of the validator, who also proposed the fix.

**How it showed.** The validator was killed within 10 s after `cluster replace`. After its restart the verdict of the correct run was `partial` for good.

**Cause.** Its checkpoint preceded the end of the removed replica's trace. That replica has erased its key, so it never streams those events again.

**Fix.** The validator saves a checkpoint as soon as a replica is both removed and cleanly stopped, in either order. It holds back that replica's next poll until then, and a stopping replica waits up to 1 s for that poll.

**Rejected.** A checkpoint at the end of any stream would let a host cause one with each reconnection.

**Cost.** One checkpoint per removal, and one at each start of the validator of a ledger that has had a removal.

**Still open.** A validator that is down at the replica's last stop has never read those events, so `partial` is true, and `valid` would not be. Delivering them needs a stream without the replica's key, which is a change of the protocol.
An offline run with that trace is `valid`. `tests/known_issues/test_replacement_without_validator.py` shows it.

**Test.** `test_verdict_stays_valid_if_the_validator_is_killed_after_a_replacement` fails without the fix. With a kill directly after `cluster replace`, six of six runs were `partial` before, and none after.
