# A revoked key read later state

**Found by** independent testers (models) of the clients and of the operator's tools. A replica that was paused during a key rotation answered the old key with balances and receipts from after it.

**Cause.** The caller was checked when the call arrived. The read barrier then brought the replica past the rotation.

**Fix.** `GetBalance`, `GetStatus`, `Read`, `Watch` and `GetSignedTransfer` check the key again when they encode the answer. The registry of callers learns a configuration at the
end of an event, after that event's answers are posted, so each answer first refreshes it. Proposals are exempt, since an operator may submit the rotation of its own key.
A replica that stays cut off still serves the old key what it had committed before the rotation, which that key could read anyway.

**Cost.** One lookup under a mutex per answer.

**Test.** `test_rotated_key_reads_nothing_from_a_replica_that_missed_the_rotation` in tests/integration/test_revoked_keys.py.
