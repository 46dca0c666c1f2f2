# Python's client answered for another payment

**Found by** testers (models), in the cases below.

| What happened | Cause | Fix |
|---|---|---|
| `get_status` said rejected for a resend that the commands report as settled | Only C++ followed the AM05 entry to its original | `resend_status.py` applies the same rule, to the signed payloads and conditions |
| An auditor got `EXPIRED` for a settled transfer | `member` defaulted to the auditor, or was mistyped | An absence for a name that is no member raises `NotFoundError`. Replicas give an auditor `NOT_FOUND` too, so C++ and gRPC agree |
| A queued transfer with a used reference and another `created_at` was a replay | It had the rule of UUIDs | It follows the shared table of reference decisions |
| A cancellation hit a payment with another `created_at` | A status query also returns a conflicting use | The times must be equal |
| A settled transfer got `PermissionDeniedError` after a suspension | The denial of a retry ended the call | Each denied transfer is looked up. If that is denied too after an unanswered attempt, the outcome is unknown |
| A retry dated in the repeated hour of daylight saving time had "other content" | Such a `datetime` equals none of another zone | Times become UTC on input |
| Two answers for one queued payment both lacked `is_replay` | The claim was by index, and the payment has two | The claim is by the transfer's fields |

An alias entry of release 1.2.0 stores its keys as hashes that Python cannot compute. For such a reference, `get_status` raises an error that names the original, instead of reporting the alias's rejection.

**Regressions,** which a reviewer (a model) found. `get_status` raised "truncated input" for a payload with only the header of an alias. As in C++, only a complete alias now counts.
The lookup of a denied transfer gave a replay for a UUID from before the duplicate window without `created_at`. It now shares the rule that raises `ReusedReferenceError`.

**Tests.** `test_python_status_answers.py`, which compares the resends with `lemark status`, and `test_reference_decisions.py`.

**Cost.** A status with `created_at` that finds nothing takes a second read, as in C++. That of a resend reads both payloads.
