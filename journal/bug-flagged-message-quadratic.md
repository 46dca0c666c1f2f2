# One recurring payment made the time of a flagged message quadratic

**Found by** an independent tester (a model) of an [earlier fix](bug-sibling-claims-original.md), which had caused it.

**How it showed.** Two messages had 12,000 transactions each, all with the `EndToEndId` `NOTPROVIDED`. The second was flagged. One payment with equal values in both more than tripled its CPU time.

**Cause.** A single claim by values alone enabled the three last rules for every unmatched transaction. Each then scanned all records with its `instruction_key`.

**Fix.** These rules skip a transaction unless its `value_key` has such a claim. No other transaction could match, so no answer changes.
The tester's file takes 7.9 s of CPU time with the recurring payment, and 7.4 s without it.

**Cost.** A transaction whose own values have such a claim still scans those records.

**Test.** `MessageMatcherTest.RecurringPaymentDoesNotMakeAFlaggedMessageQuadratic` counts SQLite's instructions. Without the fix, the recurring payment multiplies them by 9.8.
