# A queued transfer with another `created_at` was reported as settled

**Found by** a tester (a model).

**How it showed.** Today's payment in the mode `queue`, with yesterday's reference and amount, got yesterday's receipt. An expired one got the receipt of a later use.

**Cause.** Queued transfers are checked, and the library resolved every checked transfer by the rule for UUIDs, which ignores `created_at`.

**Fix.** `decide_reference_use` is the one rule. A conflict is sent with no later time than the original's, so that it cannot settle. With equal content that would be the original's retry, so it goes one microsecond earlier.
A transfer that is older than the original is first looked up by its own time, since it can have expired or executed.
A first version sent that one unchecked instead. Execution skips it with `reference_used` if the original was queued, and that skip reached the caller.

**Cost.** The AM05 receipt does not have the caller's `created_at`.

**Tests.** `tests/integration/test_reference_decisions.py`, which runs `tests/vectors/reference_decisions.json`.
