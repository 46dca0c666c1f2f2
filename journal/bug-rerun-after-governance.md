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

## Other leads about payments

| Lead | Result |
|---|---|
| A flagged search misses an original that another host commits during a long file | Fixed by markers: that host's record precedes its payment. `test_resend_from_another_host_settles_for_an_original_without_an_entry` |
| After a disaster recovery, a resend gets AM05 until its original is sent | Fixed: it is matched again, or settles under the original's reference. `test_records_of_a_revoked_marker_yield_to_those_of_another_host` |
| A message without `MsgId` skips the aliases | Fixed by the bindings. `test_uetr_of_a_resend_names_its_payment_on_every_route` |
| A CSV row with a UUID and an ISO 20022 payload is a replay although the payload differs | Fixed by the bindings: only a message's payload is compared by value. From the code, not run |
| The gateway resolves BICs with an outdated configuration | See [bug-gateway-outdated-configuration](bug-gateway-outdated-configuration.md) |
| A slow clock sends a forgotten duplicate | See [bug-used-uuid-pays-again](bug-used-uuid-pays-again.md) |
| `DuplicateHistory`, messages in ignored elements, one `AppHdr` for two documents, concatenated files, zero bytes, quoted payloads, digit groups | See [bug-payment-file-parsers](bug-payment-file-parsers.md) |
