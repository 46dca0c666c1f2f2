# A suspended member's freeze had no effect

**Found by** an independent tester (a model) of the operator's tools. `governance freeze` exited with 0, a resumption that was signed before it executed, and the stolen key paid.
`--resume-member` alone also ended a real freeze.

**Cause.** A configuration does not tell a freeze from a suspension, so the command had nothing to change.

**Fix.** The history tells them apart, because a freeze is a link that the member has signed. `propose`, `sign` and the leader refuse to activate a member with a key that a link has
frozen. That is the leader's rule, and not the verifiers', because a stored history may have resumed such a key. For a member that governors have suspended, `freeze` fails and says what to do.

**An attempt that failed** (599cffb). A suspended member could add a link that changed only the number, once per key. An independent tester (a model) of that change found three new bugs:

- Every client and verifier of the earlier releases refuses such a link, so one suspended member could keep all their users from verifying receipts, at a time of its choice.
- The refused second freeze had a valid signature, so its repetition delayed all payments by 4 s.
- It created the same configuration as a reset of ledger time, which `governance submit` then took for executed. Two resets on one base were confused in the same way, and `has_executed` compares the reset too.

**What remains.** A suspended member cannot freeze its key, so a resumption that governors have already signed can still activate it. The record must be invisible to old verifiers: either an entry
that is no link, with its state in snapshots, or the link above behind a `rules_version` that governors activate once all clients are upgraded. tests/known_issues/test_freeze_during_suspension.py shows it.

**Tests.** `test_frozen_key_never_pays_again` and `test_freeze_of_a_suspended_member_reports_that_it_has_no_effect` in tests/integration/test_revoked_keys.py, `OnlyTheMembersOwnFreezeBarsItsKey`,
and `test_second_time_reset_on_one_base_is_stale`.
