# A failed export advanced its `--previous` file

**Found by** an independent tester (a model) of the connectors.

**How it showed.** With one path for `--previous` and `--output`, an outage during the camt.053 step failed the export. The rerun succeeded with 0 of the period's 3,000 entries.

**Cause.** The statement was published before its reports were written.

**Fix.** The reports are written from the temporary statement, which is published last. Each rename is synced, so a power loss keeps that order.

**Cost.** One directory sync per file. The export verifies the statement once less.

**Test.** `test_rerun_of_a_failed_export_covers_its_period` in `tests/integration/test_statement_periods.py`.
