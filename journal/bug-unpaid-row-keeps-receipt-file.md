# An unpaid row kept the settled receipt file of an earlier payment

**Found by** a tester (a model).

**How it showed.** `status.csv` said `expired` or AM05, while `receipts/RENT.tlog-proof` verified as settled.

**Cause.** A run kept all earlier receipt files, and an answer without a receipt replaced none.

**Fix.** Each answer moves the earlier files under its reference to `previous/`, unless it replaces them.

**Cost.** One listing of the directory per run.

**Tests.** `tests/integration/test_reused_reference_targets.py`.
