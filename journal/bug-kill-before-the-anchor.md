# A kill during a start was reported as a lost trace

Found by an independent tester (a model) of storage.

**Symptom.** A kill between the header of a new segment and the new anchor left a first start `partial` for good, and a later one with a lost window.

**Cause.** No anchor described the last segment, so its end was unconfirmed.

**Fix.** A segment without events that the current anchor does not reach ends as `killed`, because a process publishes its anchor before its first event. After a rotation, the anchor and the volatile position must both be at the end of the previous segment.

**Cost.** None.

**Test.** `test_kill_during_a_first_start_keeps_the_verdict`, `test_kill_during_a_later_start_loses_no_tail` and `test_kill_at_each_file_operation_of_a_start_keeps_both_verdicts`.

## Several killed first starts

An independent tester (a model) of this fix killed two first starts in a row, which left the verdict `partial`: without an anchor, only the trace's first segment could end as `killed`. Any segment can, if the chain back to the first is whole, has no event, and records only kills. Test: `test_repeated_kills_during_a_first_start_keep_the_verdict`.
