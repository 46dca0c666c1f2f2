# Leads on payments

Independent testers (models) and the authors suspected these from the code, or saw them once. "Reproduced" means that the named test failed without the fix.

| Lead | Outcome | Test, or entry |
|---|---|---|
| A UETR that was bound only in memory pays again | Reproduced and fixed | [bug-uetr-of-resend-pays](bug-uetr-of-resend-pays.md) |
| A payment in flight at a recovery precedes its marker | Reproduced and fixed | [bug-payment-in-flight-at-recovery](bug-payment-in-flight-at-recovery.md) |
| A member's own transfer reuses a marker's reference after the window | The transfer was accepted. `lemark` and the gateway refuse the prefix. A program can still sign one | `test_no_interface_of_the_command_reuses_the_reference_of_a_marker` |
| A later `created_at` is not published, so a `DUPL` gets `NOOR` while its original can settle | Reproduced and fixed: a record that changes is published again. It costs one marker per such rerun | `test_copy_is_not_refused_while_a_later_attempt_of_another_host_can_settle` |
| `precedes_admission` compares ledger times, which a reset reorders | Reproduced and fixed: it compares indexes. It still skips the lookup for a `created_at` after the admission's time | `test_row_that_settles_for_a_branch_after_a_reset_of_time_keeps_that_creditor` |
| An archived or unreadable marker is missed | Refuted: it is read from the archive, or nothing is sent | `test_archived_marker_is_read_or_else_nothing_is_sent` |
| A slow clock sends a forgotten duplicate | Fixed earlier | [bug-used-uuid-pays-again](bug-used-uuid-pays-again.md) |
| The gateway resolves BICs with an outdated configuration | Fixed earlier | [bug-gateway-outdated-configuration](bug-gateway-outdated-configuration.md) |
| Swift's `PDE`; a message in an ignored element; concatenated files; JSON after a zero byte; `001,000` | Fixed earlier | [bug-payment-file-parsers](bug-payment-file-parsers.md) |
| One `AppHdr` covers only the next message; a quoted `payload` loses its white space; `1'000,000` is 1000 | Intended, and documented | The same |
| A flagged search misses an original that another host commits during a long file | Fixed by markers: that host's record precedes its payment | `test_resend_from_another_host_settles_for_an_original_without_an_entry` |
| A message without `MsgId` skips the aliases | Fixed by the bindings | `test_uetr_of_a_resend_names_its_payment_on_every_route` |
| A CSV row with a UUID and an ISO 20022 payload is a replay although the payload differs | Fixed by the bindings: only a message's payload is compared by value | From the code |
| After a recovery, a resend gets AM05 until its original is sent | Fixed by markers | `test_records_of_a_revoked_marker_yield_to_those_of_another_host` |
| `watch` does not sync its output | Fixed earlier | [bug-watch-output-not-synced](bug-watch-output-not-synced.md) |
| A suspended member cannot export a statement | Seen, and fixed: it closes as an auditor's does | `test_suspended_member_exports_its_statement` |
| A suspended member cannot rerun a file | Fixed earlier for a wholly executed file. An interrupted one has no final answers, so it has no report | [bug-rerun-after-governance](bug-rerun-after-governance.md) |
| `#YOK` and `#Error` settle as references | Fixed: a `#` needs a digit | `CsvReader.RefusesErrorValuesWithoutPunctuation` |
| An unquoted delimiter truncates a `payload` before an ignored column | Fixed | `CsvReader.RefusesSurplusFieldThatCanHideASplitText` |
| A short transfer above the header, or one with another delimiter, is skipped as a title | Fixed if it names both members, or has six fields | `CsvReader.RefusesShortOrDifferentlyDelimitedTransferAboveTheHeader` |
| After a recovery, a read-only journal fails every run in its directory | Reproduced with a locked one, and fixed: only a journal with revoked transfers of the file is opened for writing | `test_file_does_not_lock_a_journal_without_revoked_transfers` |
| `evidence export` fetches another transfer after a recovery between its two reads | Fixed: it compares the transaction IDs | Not reproduced; no test |
| Python's `confirm_denial` counts learners | Fixed. With one voter, a stopped learner still delays a denial until the timeout | `test_stopped_learner_does_not_prevent_a_denial` |
| `DenialCheck` waits for good if a reload loses its barrier | Refuted: a reload replaces the process, and a process has one `Replica` | From the code |
| The documented size of a marker is wrong | Corrected earlier: 150 bytes per transaction | |
| The audit counts markers as transfers | It counts every entry that a member has signed, which docs/audit.md says | |
| libxml2 prints a payer's encoding errors | Fixed | Seen in the output of the unit tests; no test |
| 449eaa9 pays this release's resend again after a rollback of the client | True: it reads no markers. The changelog says to upgrade all senders | |
| A recovery revokes only the alias entry of a resend, whose rerun is answered from its journal | Fixed: that rerun asks the ledger. The recovery itself was not reproduced | `test_rerun_of_a_resend_that_has_paid_does_not_rely_on_its_journal` |
| `--search-from-index` does not limit a flagged message's search | Fixed | `test_search_from_index_skips_earlier_originals` |
| On a full disk, a copied binding under another `MsgId` can get AM05 for good while its original has no entry | True by reading. It pays nothing, and the refusal stays true: the original still settles under its own reference | |
| A failed rerun during a disaster leaves a receipt with a revoked certificate in `previous/` | True by reading, and unchanged. `receipt verify` of the directory then fails for that file, whose certificate is indeed revoked. Delete `previous/` | |
| Python verifies an invalid history file at each attempt; camt.053 reads 1,500 payloads a second; a resend of 100,000 UETRs takes minutes | Speed only; not changed | |
| One DT01 among concurrent flagged requests with a window of 10 s | Not examined | |
| A marker in the currency `XXX`, of a member without an account | Refuted in one run: a resend from another host got its original's answer | No test |
| Python's shared balance read outlives or cuts short a caller's deadline | Refuted in one run with a paused majority: each of seven calls succeeded, or failed at its own deadline. A failed read is not shared | No test |
| `--search-from-index` does not hold for later flagged messages | Reproduced and fixed | [bug-search-from-index-forgotten](bug-search-from-index-forgotten.md) |
| A recorded UETR that a library pays with another amount hides that payment | Reproduced and fixed | [bug-two-unused-references](bug-two-unused-references.md) |
| Concurrent flagged files of over 4,096 messages miss each other's markers | Refuted: `import_new_markers` reads batches until none is left | From the code |
| SQLite reuses the rowid in `last_revocable_record_id` | True. A later record then counts as revocable, and is only compared with more payments | From the code |
| A snapshot reorders the rows of a file without a failover | Seen by its tester. The order of a file was not promised across resends, and docs/payment-files.md names this cause too | |
