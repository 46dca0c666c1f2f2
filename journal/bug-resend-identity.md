# ISO 20022 resends paid twice, or got another payment's answer

**Found by** independent testers (models) of the connectors and of the clients, on real processes.

**How it showed.** With one healthy state directory, a resend under another UETR paid again if it was in the same file as its original, in a newer message
version, had a repaired name, overlapped a copy of itself, ran while another process held the database's lock, had a `TxId` that changed with its UETR, or came
after its creditor's branch had become a member. Equal salaries got each other's originals. A resend was `RJCT` while its original was in flight, or got the AM04 of an
earlier attempt. A UETR that had been `ACSC` was `unknown`, and paid again as JSON or CSV. A resent payroll held the lock for minutes.

**Cause.** Identity was decided per run, by whichever lookup ended first, and stored after the answer. Records had no content, so pairing followed the order of random UETRs.
A database error and an unequal payload both defaulted to paying. The identity held the member that a BIC resolved to, and element paths of one version.

**Fix.** `InstructionBinder` binds every transaction to one ledger reference, with `synchronous = FULL`, before anything is sent.

1. `OriginalSearch` copies into the database what only the ledger knows: the settled candidates of a flagged resend, and the content of records of the former schema.
2. `MessageMatcher` matches a whole message in one write transaction: by reference, then by rules from equal content down to equal identifiers. Each rule is one indexed scan per group.
   Where only identifiers match, every transaction of the group is bound, since nothing tells which is the resend.
3. If the bound reference has no entry, the resend is sent under it, on condition that it is unused, and the ledger decides the race. If it has one, the payloads decide between a replay and AM05.
4. CSV, JSON, the gateway's reads, and `lemark transfer`, `status` and `receipt get` follow the bindings.

A known duplicate goes through `submit_duplicate_async`, so no clock or window decides whether it is sent.

A record in the ledger fits in as a further source of step 1, and as a write between steps 2 and 3. The keys of `PaymentIdentity` are stable, and a test pins them.

**Rejected or failed.**

- A retryable error for an unequal resend whose original has no entry would block the file for good if the original has expired. Sending it under the original's reference is as safe.
- Matching in memory takes about 150 bytes per transaction of a message. A temporary table keeps the documented bound.
- At first, a match by values alone claimed its original, so that a repaired resend with that original's `InstrId` paid. Such a claim does not exclude a match by identifiers.
- At first, the record of a doubtful resend matched other messages, and a new payment got AM05.
- Sorting all of a flagged message's candidates, to prefer settled ones, was quadratic: 10,000 equal messages took over 180 s. The sort has a limit.

**Cost.** One run of each, on a loaded machine:

| | Before | After |
|---|---|---|
| `submit` of 100,000 transactions | 1.1 s | 3.2 s |
| Database, per payment | 48 bytes | 265 bytes |
| One pacs.008 through the gateway | 5.4 ms | 9.9 ms |

A JSON transfer costs one local read. A resend can settle under its original's UETR. More doubtful resends get AM05, and keep it under that UETR. A flagged resend of a
rejected payment gets that rejection. The former release does not see the records that this one writes.

**Open.** An unflagged resend from another or a lost state directory: `tests/known_issues/test_resend_from_another_state_directory.py`.
After a branch is admitted, the rerun of a CSV row with its BIC gets AM05, and that of a file with the BIC of another branch is refused:
`tests/known_issues/test_rerun_after_branch_admission.py`.

**Tests.** `tests/integration/test_resend_bindings.py`, `test_random_resends.py`, `test_resend_finds_its_original_after_the_creditor_has_become_a_member`,
`test_used_reference_never_pays_after_the_duplicate_window_is_lengthened` and `Iso20022Settlement.ResendMayUseTheElementsOfAnotherVersion`.
`tests/upgrade/test_state_directory_of_release.py` covers the former schema.
