# A settled UUID had the status `expired`

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** A resend with a new `created_at`, over one duplicate window after the original, was a replay. The status for that `created_at` was `unknown`, and later the final `expired`.

**Cause.** A status by time looked only for a use that conflicts by the duplicate window, although a UUID names one payment at any age.

**Fix.** If such a query with `any_spelling`, which every library sets, finds no entry for a UUID, the replica looks up its latest use. It answers with that one if its `created_at` is not later.
A later use does not count: it can follow the answer `expired`, and a final status must not change.

**Cost.** One more barrier and lookup for each `unknown` or `expired` of a UUID with `created_at`. If that history is unreadable, the answer is `UNAVAILABLE`.

**Test.** `test_status_of_a_late_resend_is_that_of_its_original`.
