# A suspended member's freeze had no effect

**Found by** an independent tester (a model) of the operator's tools. `governance freeze` exited with 0, a resumption that was signed before it executed, and the stolen key paid.
`--resume-member` alone also ended a real freeze.

**Cause.** A configuration does not tell a freeze from a suspension, so the command had nothing to change.

**Fix.** The history tells them apart, because a freeze is a link that the member has signed. `propose`, `sign` and the leader refuse to activate a member with a key that a link has
frozen. That is the leader's rule, and not the verifiers', because a stored history may have resumed such a key.

**An attempt that failed** (599cffb). A suspended member could add a link that changed only the number, once per key. An independent tester (a model) of that change found three new bugs:

- Every client and verifier of the earlier releases refuses such a link, so one suspended member could keep all their users from verifying receipts, at a time of its choice.
- The refused second freeze had a valid signature, so its repetition delayed all payments by 4 s.
- It created the same configuration as a reset of ledger time, which `governance submit` then took for executed. Two resets on one base were confused in the same way, and `has_executed` compares the reset too.

**The fix for a suspended member.** Its freeze is a governance entry that begins no change. Execution adds the key to `ConfigurationState::frozen_keys`, and refuses any later proposal that activates it. No verifier sees
the entry as a link, no transfer waits for it, and a repetition appends nothing. A snapshot with such keys has manifest version 3.

**Cost.** It needs format version 3; before that, `freeze` fails and says what to do. `propose` is offline, so only `submit` refuses the resumption. The answer has no receipt, so a compromised leader can feign it.

**Tests.** `test_frozen_key_never_pays_again` and `test_key_that_a_suspended_member_freezes_never_pays_again` in tests/integration/test_revoked_keys.py, `OnlyTheMembersOwnFreezeBarsItsKey`,
and `test_second_time_reset_on_one_base_is_stale`.
