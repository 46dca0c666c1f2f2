# A payment in flight at a recovery paid beside its resend

**Found by** the author of the markers, in the code, and reproduced on real processes.

**How it showed.** A recovery revoked a marker while `submit` was paused with the payment unanswered. Another host paid a resend with the same `MsgId`. The first run's client then retried its batch on the recovered ledger.

**Cause.** The client retries across a recovery, and only the binding was tied to one.

**Fix.** ISO 20022 payments, markers and alias entries carry the recovery's salt as a `SendCondition`. Under another salt the client returns them unsent. `submit` starts over, and the gateway answers 503.

**Cost.** One comparison per transfer of a batch.

**Test.** `test_payment_in_flight_does_not_reach_the_recovered_ledger_without_its_marker`.
