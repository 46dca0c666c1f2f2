# A failed export advanced its `--previous` file

**Found by** an independent tester (a model) of the connectors.

**How it showed.** With one path for `--previous` and `--output`, an outage during the camt.053 step failed the export. The rerun succeeded with 0 of the period's 3,000 entries.

**Cause.** The statement was published before its reports were written.

**Fix.** The reports are written from the temporary statement, which is published last. Each rename is synced, so a power loss keeps that order.

**Cost.** One directory sync per file. The export verifies the statement once less.

**Test.** `test_rerun_of_a_failed_export_covers_its_period` in `tests/integration/test_statement_periods.py`.

**The first fix was incomplete**, as an independent tester (a model) of the change found. The summary was printed after the statement was published, so an export whose standard
output was a closed pipe died of SIGPIPE, and its rerun had 0 of 5 entries. The export ignores SIGPIPE, and prints and flushes the summary before it publishes the statement. A write
error fails it like any other error. So a printed summary does not prove success; the exit status does. Test: `test_export_to_a_closed_pipe_keeps_its_period`.
