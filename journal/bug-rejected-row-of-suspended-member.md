# A CSV row that was reported as AM05 was paid by a rerun

**Found by** an independent tester (a model) of the [final check](final-check.md).

**How it showed.** A suspended member sent a row that reused a reference, which was no UUID, with a later `created_at`. `submit` and the gateway reported AM05.
Once the member was resumed and the original had left the duplicate window, the same file paid that row.

**Cause.** After `permission_denied`, a row is [looked up](bug-rerun-after-governance.md), and any conflicting use made it AM05. An active member's AM05 is an entry, which a rerun gets again.
A suspended member's is none, so it held only while the ledger retained the original.

**Fix.** If the row's `created_at` is later than the original's, the run fails with `permission_denied`. Any other row expires no later than its original, so its AM05 is final.
The gateway's files use the same code. Its JSON transfers and both libraries pass the denial on, and derive no AM05 from it.

**Cost.** A lookup gives the original for an AM05 entry too. So a suspended member's run also fails for a later row that has such an entry, unless the results directory holds its receipt.

**Test.** `test_only_a_row_that_cannot_outlast_its_original_gets_am05` in `tests/integration/test_rows_of_suspended_member.py` fails without the fix, for `submit` and for the gateway.
