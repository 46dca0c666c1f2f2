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
An error for every *settled* use before a range would end the lookups of all earlier payments by reference alone. So that status can still be an older payment's, with its own `created_at`.

**What remains.** Replicas do not import a restored range by themselves. If it is restored after a member's `reconcile`, a payment that the list has omitted is protected only once that command has run again.

**Tests:** `test_lost_range_interfaces.py` and `tests/upgrade/test_lost_keys.py`.

**Costs:** no format changes. If the key import has lacked keys, the lookup of an unused reference reads the archives, unless it is dated after the import.
After a lost range, a status by reference builds a receipt even if none is asked for.
An `open_account` of a settlement account that a debit cap has already opened looks like a record, so its status then needs its `created_at` or transaction ID.
