# A lost payment had a wrong status

**Found by** testers (models), in five cases.

| It showed as | Cause | Fix |
|---|---|---|
| `unknown` on an upgraded ledger, also after the segment was restored | An absent permanent key counted as proof, although the key import had lacked keys | Such a ledger searches its history. While the range is lost, the status is its error until the member has reconciled |
| `REJECTED AM04` for a reference whose later, settled use is lost | A lost range hid no receipt | It hides an earlier rejection, unless the reference is permanent |
| `settled` for an unpaid reference that `reconcile` had listed | The record is a settled `open_account` entry under that reference | `LostRangeReads` answers with the restored payment, or else with the error |
| A restored UUID paid again if the list omitted it | Nothing imported its key | `reconcile` also records the member's readable transfers of the signed ranges |
| The audit rejected the record of a restored reference | Its model took the key from the restored frames | The model reads which imports lack keys, and exempts only their expired references |

**Rejected options.** A record that execution rejects would make a lost, paid payment read as rejected, and would not help the records of 1.3.0.
An error for every unknown reference, also after `reconcile`, would never end on that ledger.
An error for every *settled* use before a range would end the lookups of all earlier payments by reference alone. A narrower form of it was [chosen later](#a-lost-reuse).

**What remains.** Replicas do not import a restored range by themselves. If it is restored after a member's `reconcile`, a payment that the list has omitted is protected only once that command has run again.

**Tests:** `test_lost_range_interfaces.py` and `tests/upgrade/test_lost_keys.py`.

**Costs:** no format changes. If the key import has lacked keys, the lookup of an unused reference reads the archives, unless it is dated after the import.
After a lost range, a status by reference builds a receipt even if none is asked for.
An `open_account` of a settlement account that a debit cap has already opened looks like a record, so its status then needs its `created_at` or transaction ID.

## A lost reuse

A status by reference alone returned an older payment's receipt if the reference's reuse was lost. Nothing that survives shows whether there was one, so only an error is a right answer.

**Fix.** A lost range also hides a settled transfer if its reference is reusable, and the first frame after the last lost range is dated at least the ledger's shortest duplicate window after it.

**Cost.** On a ledger with a lost range, such payments need `created_at` or a transaction ID for their status and receipt. UUIDs, queued payments, and ISO 20022 payments from format version 5 on are unaffected.

**A regression**, which a tester (a model) found. We assumed that a retry names its time, but the libraries look up a checked transfer's original by reference alone. So a rerun in queue mode reported a settled row as rejected.
After that error, both libraries now read the use at the transfer's `created_at`. Python's status with a `created_at` had a similar lookup, and falls back to the first use. A client of release 1.3.0 gets the error if it repeats an immediate payment in queue mode.

**Not covered.** A reset of ledger time inside the lost range can date that frame before a reuse that a fast clock permitted. No test shows it.

**Test.** `test_lost_reuse_is_not_answered_with_the_older_receipt`.
