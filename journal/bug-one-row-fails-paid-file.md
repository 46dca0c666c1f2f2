# One row's permanent error hid the payments of its file

**Found by** independent testers (models) of the connectors and of the clients.

**How it showed.** A corrected row from before the duplicate window failed every run, after the other rows were paid. After the window was lengthened, a settled message
with `XpryDtTm` was refused as malformed.

**Cause.** An answer about one transfer was treated as an error of the whole file.

**Fix.** A lookup confirms that another payment has the reference, and the row gets AM05. An element of a JSON array gets the status `refused`. An `XpryDtTm` that any former
window allowed passes the check, and that transaction is only looked up: it gets its original's status, or DT01.

**Cost.** A caller of the gateway must handle `refused` in an array.

**Tests.** `test_old_corrected_row_gets_its_own_answer_beside_the_paid_rows` and `test_expiry_that_a_longer_window_outlasts_allows_only_a_replay`.
