# A kill of the validator after a replacement made the verdict `partial`

**Found by** an independent tester (a model) of the validator, who also proposed the fix.

**How it showed.** The validator was killed within 10 s after `cluster replace`. After its restart the verdict of the correct run was `partial` for good.

**Cause.** Its checkpoint preceded the end of the removed replica's trace. That replica has erased its key, so it never streams those events again.

**Fix.** The validator saves a checkpoint as soon as a replica is both removed and cleanly stopped, in either order. It holds back that replica's next poll until then, and a stopping replica waits up to 1 s for that poll.

**Rejected.** A checkpoint at the end of any stream would let a host cause one with each reconnection.

**Cost.** One checkpoint per removal, and one at each start of the validator of a ledger that has had a removal.

**A validator that is down** at the replica's last stop has never read those events.

| Option | Result |
|---|---|
| Keep the key until the validator has the trace | An outage of the validator would keep old keys alive |
| An operator copies the trace to the validator | A manual step, and the validator's host gets no anchor |
| The key signs a stream key before its erasure | Chosen. `lemarkd` streams with it at its next start, and exits |

The trace of a replica that was killed has no closing seal, so its delivery supplies the cited events, but the verdict stays `partial`.
`test_new_holder_is_not_charged_with_a_process_of_the_earlier_one[before_reuse]` expected `partial`, and now expects `valid`.

**Test.** `test_verdict_stays_valid_if_the_validator_is_killed_after_a_replacement` fails without the fix. With a kill directly after `cluster replace`, six of six runs were `partial` before, and none after.
