# A paid file could not be rerun after a branch's admission or a suspension

**Found by** independent testers (models) of the clients and of the connectors.

**How it showed.** After a branch had become a member, the rerun of a settled CSV row with its BIC got AM05, and a settled file with another branch of that bank was refused.
The rerun of a suspended member failed with a permission error.

**Cause.** A file was resolved under the current configuration alone. A rerun sent each transfer without a lookup, and the ledger refuses a suspended member's batch before it recognises a replay.

**Fix.** If a transfer names a branch and was created before the admission, `BranchAdmissions` looks it up. If its entry precedes the admission too, the BIC has its former meaning.
A transfer without an entry has the present one. After a permission error, a transfer is looked up, and its original is the answer.

**Cost.** One lookup at a time for such transfers, while the file is read. `--check` makes none, so it can refuse a file that a rerun accepts.
An interrupted file of a suspended member still has no report, since its unsent transfers have no final answer.

**Tests.** `tests/integration/test_rerun_after_branch_admission.py` and `test_suspended_member_reruns_a_recorded_message_and_sends_no_other`.
