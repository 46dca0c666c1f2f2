# A settled UUID had the status `expired`

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** A resend with a new `created_at`, over one duplicate window after the original, was a replay. The status for that `created_at` was `unknown`, and later the final `expired`.

**Cause.** A status by time looked only for a use that conflicts by the duplicate window, although a UUID names one payment at any age.

**Fix.** For a UUID, any use whose `created_at` is not later matches.
A later use does not count: it can follow the answer `expired`, and a final status must not change.

**An attempt that failed.** A second lookup, of the latest use. Another tester reused the UUID through raw gRPC, and the status fell from `committed` to `expired`.

**Cost.** Unless the transfer has committed, a query for a UUID with `created_at` searches all history, like one without. If that history is unreadable, the answer is `UNAVAILABLE`.

**Tests.** `test_status_of_a_late_resend_is_that_of_its_original` and `test_status_of_a_resend_stays_committed_after_an_unchecked_reuse`.
