# A statement's period ended before transfers that were dated within it

**Found by** two independent testers (models), of the connectors and of the verdicts.

**How it showed.** `statement verify --reference` printed `ABSENT` for a settled payment inside the printed period, in two cases. An auditor's
export with `--to T` ended at the first of twenty transfers that settled at `T`. After a reset of ledger time, every export with `--to` ended at the
account's first entry of the wrong clock.

**Cause.** The export stopped at the first entry with a ledger time at or after `--to`. That assumed that times are distinct and never fall.

**Fix.** `--to` is inclusive. An entry ends the period only if its time is after `--to`, and no later reset in the history goes back to `--to` or
earlier. A balance at exactly `--to` still ends it, if no other entry of that time follows. The opening balance precedes every entry that is dated within
the period. A statement that was exported under the wrong clock cannot be changed, so `verify`, the browser and `FrToDt` of camt.053 show the time of the reset for such
a balance. The owner gets the auditor's warning if `--to` is in the future.

**Cost.** An export that searches for its balances first asks for the latest configuration. A period with wrongly dated entries reaches back to them.

**Tests.** `tests/integration/test_statement_periods.py`, and `test_statement_shows_a_later_reset_of_ledger_time` in `tests/interop/test_page_input_order.py`.
`test_auditor_exports_an_account_whose_owner_has_recorded_no_balance` asserted the omission. It expects the same entries for a `--to` that is one microsecond earlier.
