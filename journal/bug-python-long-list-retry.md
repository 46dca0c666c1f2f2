# The repetition of a long Python list never finished

**Found by** an independent tester (a model) of a bank's use. An [earlier fix](bug-payment-missing-from-report.md) had caused it.

**How it showed.** A list of 200,000 transfers without `created_at` settled, but each repetition timed out after about 90,000 answers.

**Cause.** All lookups of the list shared one deadline, which was checked before each group of 1,024.

**Fix.** The deadline is checked once per round, and restarts after a round that has resolved a transfer. Each group keeps its own timeout.

**Cost.** None.

**Test.** `test_repeated_list_is_answered_although_its_lookups_outlast_the_timeout`.
