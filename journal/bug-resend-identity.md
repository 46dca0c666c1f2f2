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
3. If the bound reference has no entry, a certain resend is sent under it, on condition that it is unused, and the ledger decides the race. If it has one, the payloads decide between a replay and AM05.
4. CSV, JSON, the gateway's reads, and `lemark transfer`, `status` and `receipt get` follow the bindings.

A known duplicate goes through `submit_duplicate_async`, so no clock or window decides whether it is sent.

[Markers](bug-resend-from-another-host.md) are a further source of step 1, and a write between steps 2 and 3. The keys of `PaymentIdentity` are stable, and a test pins them.

**Rejected or failed.**

- A retryable error for an unequal resend whose original has no entry would block the file for good if the original has expired. It gets AM05.
- Matching in memory takes about 150 bytes per transaction of a message. A temporary table keeps the documented bound.
- At first, a match by values alone claimed its original, so that a repaired resend with that original's `InstrId` paid. Such a claim does not exclude a match by identifiers.
- At first, the record of a doubtful resend matched other messages, and a new payment got AM05.
- Sorting all of a flagged message's candidates, to prefer settled ones, was quadratic: 10,000 equal messages took over 180 s. The sort has a limit.

**Bugs of the first fix.** An independent tester (a model) of the fix found six on real processes. All but the last were regressions.

| How it showed | Cause | Fix |
|---|---|---|
| After a killed run, a reordered and repaired resend paid thousands of payments twice | A doubtful match, paired by position, was sent under the unused reference of another payment | `Binding::may_execute`: a doubtful resend is sent only if it is flagged and an identifier names its only possible original. JSON and `lemark transfer` refuse its UETR otherwise |
| With placeholders for all identifiers, new payments got AM05 or another's receipt | A placeholder `MsgId` counted as an identifier, and no rule compared the creditor | Such a `MsgId` needs a flag or another identifier. Without an identifier, the creditor must be equal |
| A refused resend had the status `settled` | A certain binding was trusted, although another payment had used its reference | Status queries compare the entry's payload with the keys that the binding stores |
| After the upgrade, a flagged resend and the retry of its original both paid | A record of the former schema without an entry was ignored for a flagged resend | It is imported as a doubtful candidate, under which nothing else is sent |
| The rerun of a flagged file paid an original that had settled meanwhile | A recorded reference was never searched again | A reference that only flagged messages have is provisional until it settles. Each run searches, and rebinds it to a settled original |
| A resend with a changed identifier paid again after the upgrade | Only the former records with the resend's own key were imported | All entries of the `MsgId` are imported |

`tests/integration/test_doubtful_resends.py`, the second test of `test_random_resends.py` and `test_state_directory_of_release.py` show them. The last had asserted that a resend
settles under a former record without an entry, which nothing shows to be its payment. It asserts AM05 instead, and that the original then settles once.
The status of a resend's UETR costs one payload read, and each rerun of an unsettled flagged transaction one search. The figures below precede these fixes, which add two columns per payment.

**Bugs of the second fix.** Another independent tester (a model) found five on real processes. All but the last were regressions.

| How it showed | Cause | Fix |
|---|---|---|
| After a killed unflagged run, a flagged resend paid a payment that another host had settled | An unflagged record counted as final before it was sent | Every unsettled reference is provisional. An unflagged one yields only to a later record: an imported one of its `MsgId`, or an equal payment with its `TxId` or from another host |
| A flagged rerun paid an original that this host had replayed | `created_at` stood for "bound by this sender", but a replay also sets it. Other bindings kept a replaced reference | The column `is_imported`. All bindings of a replaced reference move to the settled one |
| A flagged rerun got AM05 for an unrelated payment, and its paused first run then settled | The repeated search compared no creditor | A match by `InstrId` alone needs the same creditor or `MsgId` there. With the same creditor it stays open |
| The flagged resend of an unsent record of the former schema got another payment's receipt | A close match in other messages preceded the record, which has no values | Such a record precedes all other messages |
| A repaired resend that had executed paid again with a new `InstrId`, and its replay had no status | Its record had no values | It keeps them if it can execute, and they differ from the original's |

Keeping the values of every resend that may execute failed: a resend with another date then passed for the original. So the replay of a repair that changed only a date
or an identifier should still have the status `unknown` (from the code, not run). `test_doubtful_resends.py` shows the five, except the fourth: the second fix had given the unsent message of
`test_state_directory_of_release.py` another text, which hid it. That test has its former text again, and a message of its own for the unflagged resend.
The fixes cost one column, one index of bindings, and one search for the first flagged resend of an unflagged payment. They were not timed.

**Cost.** One run of each, on a loaded machine:

| | Before | After |
|---|---|---|
| `submit` of 100,000 transactions | 1.1 s | 3.2 s |
| Database, per payment | 48 bytes | 265 bytes |
| One pacs.008 through the gateway | 5.4 ms | 9.9 ms |

A JSON transfer costs one local read. A resend can settle under its original's UETR. More doubtful resends get AM05, and keep it under that UETR. A flagged resend of a
rejected payment gets that rejection. The former release does not see the records that this one writes.

**Tests.** `tests/integration/test_resend_bindings.py`, `test_random_resends.py`, `test_resend_finds_its_original_after_the_creditor_has_become_a_member`,
`test_used_reference_never_pays_after_the_duplicate_window_is_lengthened` and `Iso20022Settlement.ResendMayUseTheElementsOfAnotherVersion`.
`tests/upgrade/test_state_directory_of_release.py` covers the former schema.

## A flagged resend after another attempt

**Found by** a third independent tester (a model), and by the author of the third fix.

**How it showed.** A flagged resend met the record of a rejected or unexecuted attempt. Four cases paid twice and one changed a committed status, all of which 449eaa9 handles.
A flagged repair of an unflagged attempt paid twice. A flagged rerun got AM05 for a transaction that a paused first run then settled. An unflagged resend with only placeholders paid as new.
A resend with a new identifier and its unsent original, which 449eaa9 had recorded, both paid.

**Cause.** Three rounds of patches had given the repeated search its own conditions: the order of rows, who had imported a row, and a condition per rule. Each guessed that a settled payment was another one.
A rejected reference counted as unused, replacing a reference deleted the records of other messages, and a doubtful match replaced a reference that a running process still held.

**Fix.** One rule: while its reference has no entry, a flagged transaction is compared with every settled payment by the rules of a first search, unless both were new in the same message.

- The matcher only proposes the original. The ledger says whether the reference has an entry, and one that has is never replaced.
- A certain match moves all records to the settled reference, and deletes none.
- A doubtful match first uses the reference up with a transfer of the amount 0, and then answers AM05. If the first run wins that race, its entry is the answer.
- The same comparison links the payments of one `MsgId` that an earlier release and this one have recorded without knowing of each other.
- Under a placeholder `MsgId`, a transaction without identifiers is compared with earlier files, as in 449eaa9. A match gets AM05, never a receipt.

**Rejected.** Cancelling the reference after a certain match too: the client libraries would report a settled payment's UETR as rejected.
A retryable error in place of AM05 would block the file's report for the whole duplicate window.

**Cost.** More AM05. After a killed run, a flagged resend is refused if an earlier message has a settled payment with equal values, such as last month's, and its UETR is then used up.
A member that sends only placeholders cannot pay one creditor the same amount in two files.

**Tests.** `test_random_resends_from_several_hosts.py` generates payments with hidden identities, and checks every report against the ledger's entries. It was written after the rule, and passed 44 seeds, 8 of them with one unwritable state directory.
`test_flagged_resend_after_other_attempt.py`, `test_doubtful_resends.py` and `tests/upgrade/test_resend_of_unsent_record_of_release.py` have the single cases.

Four tests asserted a payment in doubt, and assert the refusal instead:

| Test | It asserted | It asserts |
|---|---|---|
| `test_resend_with_only_placeholders_neither_pays_nor_gets_a_receipt`, and the second test of `test_random_resends.py` | A second file with only placeholders pays | AM05. Two such messages of one file both pay |
| `test_flagged_resend_does_not_get_the_status_of_an_equal_payment`, for another `MsgId` | The flagged resend pays beside an equal settled payment | AM05, and no receipt |
| `test_flagged_rerun_that_is_refused_for_a_later_payment_can_never_settle` | The rerun is not refused | It is refused, and the first run's transfer cannot settle |
