# A recovery left entries to a corrupt archive copy

**Found by** an independent tester (a model) of the operator's tools. One bit of an archived object was flipped, and the surviving disk had the entries intact.
`prepare` did not copy them, and the new replicas never became healthy.

**Cause.** `prepare` compared only the size of each frames object with its manifest.

**Fix.** It checks the digests of all three objects, and copies from the first segment that no archive has intact. If no source has that segment, it stops.
`--allow-damage` then keeps the snapshot and all later entries, and lists the missing range; falling back to genesis would have revoked every later receipt.

**Cost.** `prepare` reads the archived objects from 10 million entries before the oldest surviving log on. Older ones stay unread, since no disk could replace them.

**Tests.** `test_recovery_copies_what_the_archive_has_damaged` and `test_a_lost_old_segment_needs_consent_and_costs_no_later_entry`.
`test_recovery_uses_no_tampered_snapshot_or_archive` asserted that `prepare` succeeds with a corrupt only copy. It now requires a refusal, and the same
checkpoint with `--allow-damage` or with the other archive.
