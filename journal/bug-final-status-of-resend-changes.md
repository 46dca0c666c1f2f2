# The final status of a resend changed

**Found by** an independent tester (a model) of the banks' interfaces.

**How it showed.** Without any fault:

- A resend under a new UETR got DT01. Its status with that `created_at` went from `expired` to `unknown`, and to `committed` once a later attempt had settled.
- A resend got the `ACSC` of an original without a UETR. After the duplicate window, another transfer reused the original's `TxId`. The resend's status became `unknown`, and its rerun got AM05.

**Cause.** An alias entry names its original by the reference alone, and was resolved to that reference's latest use, without the query's time.

**Fix.** If the queried time has expired and the alias entry is that of a DT01, the original's reference is queried with the same time, as an unchanged UETR would be.
If the latest use of a reference that is no UUID is another payment, `lemark` and the gateway also look it up by the resend's time, which finds a use within one duplicate window of it, and by its day.

**Cost.** Up to two more lookups before an AM05 or `unknown` for such a resend.

**Remains.** A resend whose `CreDtTm` is over a window away from its original's still gets AM05 after a reuse, as in 1.1.0. Nothing is paid by that answer.
The alias entry would have to hold the original's time, and its format was final by then. `tests/known_issues/test_resend_behind_reused_reference.py` shows it.

**Tests.** `tests/integration/test_final_status_of_resends.py`. Both fail without the fix.
