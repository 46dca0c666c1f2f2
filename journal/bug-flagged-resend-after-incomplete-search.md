# On a busy account, a flagged resend paid twice

**Found by** an independent tester (a model) of a bank's use. It was a regression of the bindings.

**How it showed.** An attempt expired, and the payment settled as a new message. The flagged resend of the attempt then paid again, if the account had over 200,000 transfers or 20,000 with that amount and creditor.

**Cause.** A recorded payment counted as settled only once the search of the account had read its entry, and that search has limits.

**Fix.** The references of the records that a rule can link to the resend are looked up. The feed has supplied every payment without a record.

**Cost.** One lookup and one payload read per such record, once.

**Test.** `test_flagged_resend_finds_a_recorded_payment_beyond_the_limit_of_candidates`.
