# A suspended member's freeze had no effect

**Found by** an independent tester (a model) of the operator's tools. `governance freeze` exited with 0, a resumption that was signed before it executed, and the stolen key paid.
`--resume-member` alone also ended a real freeze.

**Cause.** A configuration does not tell a freeze from a suspension, so the command had nothing to change.

**Fix.** The history tells them apart, because a freeze is a link that the member has signed. From format version 3, a suspended member can add such a link, which changes only the number.
`propose`, `sign` and the leader refuse to activate a member with a key that a link has frozen. The leader accepts one freeze per key, or a stolen key could make every rotation stale.

These are the leader's rules, and not the verifiers', because a stored history may have resumed a frozen key. A flag in the member's record would have changed every configuration's encoding.

**Cost.** Verifiers of earlier versions refuse a history with a suspended member's freeze. Until version 3 is active, such a freeze fails, and says so.

**Tests.** `test_frozen_key_never_pays_again` in tests/integration/test_revoked_keys.py, `OnlyTheMembersOwnFreezeBarsItsKey`, and the vector `freeze_of_suspended_member` for the three verifiers.
`AMemberCanOnlyFreezeItself` required that a history refuses a second freeze; the first test requires that of the leader instead.
