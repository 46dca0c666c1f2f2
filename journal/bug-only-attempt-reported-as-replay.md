# A payment's only attempt was reported as a replay

**Found by** repeated runs of `tests/integration/test_own_retries_of_files.py` on a loaded host, in the search for [another bug](bug-outdated-lookup-retries.md).

**How it showed.** The first run of a file reported 1,024 to 4,096 of its 20,000 payments as replays that "moved no money in this run".

**Cause.** `BatchAttempts` claimed an entry with the batch's signature only after a second attempt. From the code, a first attempt can execute without one in two ways; the failed runs do not tell them apart.

- A lagging origin takes a snapshot, and refuses a batch with `is_lookup_stale` that the leader has already ordered.
- After a lost stream, a repeated check of the references finds the first attempt's entries, so that no second attempt is sent.

**Fix.** In C++ and Python, an attempt counts as unanswered once it is refused with `is_lookup_stale` or the client prepares another.

**Cost.** If two concurrent calls sign the same bytes, as unsalted batches can, and a snapshot outdates one's lookup while the other executes, both can be answered without `is_replay`. That already held for a call whose stream was lost.

**Tests.** `OnlyAttemptThatExecutesDespiteItsRefusalIsNoReplay` in `tests/unit/client/stale_lookup_test.cc` and `test_only_attempt_that_executes_despite_a_stale_lookup_is_no_replay` in `tests/integration/test_reported_outcomes.py` fail without the fix. Both cover the first way only.
