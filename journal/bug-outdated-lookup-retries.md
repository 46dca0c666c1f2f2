# `submit` gave up after ten outdated lookups

**Found by** CI: `tests/integration/test_own_retries_of_files.py` got no summary from `submit`. CI kept no error text. This was the only such failure in repeated runs of that test.

**How it showed.** A file of 20,000 rows with upper-case UUIDs ended after a few seconds with "the lookup of its reference was repeatedly outdated", although `--timeout` was 300 s. Nothing was paid twice.
With a snapshot every 50 or 500 entries and another member's load of 3,000 transfers/s, 6 of 6 runs failed.

**Cause.** Each snapshot outdates the lookups before it. `InstructionSubmitter` allowed ten sends of a row, however early they ended. The alias entry of a resend had the same limit. The libraries retry until their timeout.

**Fix.** `RetryLimit` ends the retries only after both ten sends and the client's timeout. An alias entry that expires is still tried ten times, since that means a wrong clock.

**Cost.** A row whose lookup is always outdated fails after `--timeout`, and not sooner.

**Tests.** `RowSettlesAfterManyRefusals` and `AliasEntryIsStoredAfterManyRefusals` in `tests/unit/client/stale_lookup_test.cc` fail without the fix. They first required an exact number of batches, which a resend on a slow host would change, and now require a minimum.
The integration test now also asserts the exit status, and shows the error text; an independent tester (a model) judged it stricter. On a loaded host it failed in 6 of 61 runs, for this bug or [another](bug-only-attempt-reported-as-replay.md), and in none of 117 after both fixes.
