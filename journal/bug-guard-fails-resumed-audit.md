# A resumed audit failed every replica during an upgrade

**Found by** an independent tester (a model) of the [guard against 1.0.0](bug-older-build-destroys-log.md), which had caused it.

**Symptom.** While format version 2 was active, `--resume` and `--from-snapshot` said `INVALID` for an intact data directory.

**Cause.** The audit took the guard's subdirectory for an empty archive, which does not continue the snapshot.

**Fix.** The search for sources, which `recovery prepare` shares, skips that name in a data directory.

**Test.** `test_guard_directory_is_not_audited_as_an_archive`.
