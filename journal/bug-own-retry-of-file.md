# The first run of a file reported its own payments as replays

**Found by** an independent tester (a model) of the banks' interfaces.

**How it showed.** After a follower had paused, about 20,000 of 30,000 rows with upper-case UUIDs had `is_replay`, although no earlier run existed.

**Cause.** A snapshot outdated the rows' lookup, so the library's retry was refused while its first attempt executed. `InstructionSubmitter` looked the rows up again, and took every entry for an earlier call's.

**Fix.** A call keeps the attempts of its refused sends, and an entry that one of them has signed is no replay, as in `ReferenceResolver`.

**Test.** `tests/integration/test_own_retries_of_files.py`. It failed in 3 of 3 runs without the fix.
