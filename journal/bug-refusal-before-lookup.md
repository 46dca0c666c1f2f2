# A settled payment was refused after a BIC had moved, or after a reset of ledger time

**Found by** a tester (a model).

**How it showed.** The rerun of a CSV file reported settled rows as AM05, with the BIC's new holder. The gateway and `lemark transfer` refused unchanged retries as contradictory, or as dated in the future.
In a batch with an unsent transfer, such a retry got no receipt.

**Cause.** BICs, payloads and times were checked against the present before any lookup. Execution, too, returned `in_future` before it looked for the original.

**Fix.** These checks now refuse only a transfer that has no entry. A row's BICs are resolved under the configuration of its first entry, which generalizes [the fix for branches](bug-rerun-after-governance.md).
An array with a remaining refusal is not sent, but its executed elements get their answers. From format version 5 on, execution finds a retry before it checks `created_at`.

**Cost.** One lookup at a time for each such row, while the file is read. A refusal needs the ledger, so during an outage it becomes `unavailable`.
A file with an unsent row in the future is still refused whole, and names only the unsent rows.

**Tests.** `tests/integration/test_retries_after_changes.py`.
