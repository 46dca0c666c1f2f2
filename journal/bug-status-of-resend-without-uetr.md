# The status of a resend without its UETR went from `expired` to `committed`

**Found by** an independent tester (a model) of the [earlier fix](bug-final-status-of-resend-changes.md), which covered only UETRs.

**How it showed.** A resend had lost its UETR, so its reference was its `TxId`, and its `CreDtTm` preceded the duplicate window.

- It got DT01. On its host, the status with that `created_at` became `committed` once a later attempt had settled.
- It got its original's `ACSC`. On any other host, that status was `expired`.

**Cause.** The alias entry of such a resend has the current time, so a query with the resend's time misses it. Only for a UUID was the query repeated without the time.
The sending host then followed its own record to the original's latest use, and other hosts had no record.

**Fix.** An `expired` answer for any other reference is followed by that second query too. If it finds a later alias entry, the original's reference is queried with the same `created_at`, as an unchanged UETR would be.
A host that has the record still follows it, unless the resend got DT01. Only reads change.

**Rejected.** Following the alias entry whatever the time, as for a UUID. A reference such as `RENT` can recur, and each earlier transfer that had expired under it would become `committed` on every host.

**Cost.** One more lookup, of all history, before `lemark` or the gateway answers `expired` for the member's own reference. If that history is unreadable, the answer is `unavailable`.

**Remains.** The alias entry lacks the resend's `CreDtTm`, and its format is final. So a query for the resend cannot be told from one for another transfer with that reference.

- A paid resend whose `CreDtTm` is over a window before its original's, or after its alias entry's, is `expired` on other hosts.
- Another transfer that has expired under that `TxId` is `committed` on the sending host, with the original's receipt. With this fix, it is on other hosts too if its `created_at` matches the original and precedes the alias entry.
  That is the lesser error: `expired` for a paid resend invites a second payment.
- A later transfer under that `TxId` hides the alias entry from the second query.

`tests/known_issues/test_status_of_resend_without_uetr.py` shows the first two.
It also shows a regression of this fix: after a DT01, the first holds on the sending host too. No record has the `CreDtTm` that got DT01, so following the host's record would make that attempt `committed` again.
The fix stays, because the regression needs a second attempt whose `CreDtTm` has expired too.

**Tests.** `test_expired_resend_without_uetr_stays_expired` and `test_late_resend_without_uetr_is_committed_on_every_host` in `tests/integration/test_final_status_of_resends.py`. Both fail without the fix.
