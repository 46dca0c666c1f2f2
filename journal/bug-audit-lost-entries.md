# The audit misjudged whether a directory had lost entries

**Found by** independent testers (models) of the verdicts and of the core.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The disk of a retired replica was accused of losing entries | Co-signatures were matched by an ID that a new replica had reused, and `r0.1` was not a replica's name | They are matched by the key that the directory's own history has for the ID | `test_new_replicas_take_the_ids_of_the_founding_voters` |
| A backup with an uncommitted tail passed, although it lacked committed transfers | Counts of transfers were compared | The first committed transfer after the common entries is looked up, for 8 bytes of `TMPDIR` per frame | `test_an_uncommitted_tail_does_not_stand_in_for_committed_transfers` |

Two leads from reading were changed without a test. `resubmitted_as` is searched from the lost disk's last certificate on. A zero signature is accepted only on a lone checkpoint,
with a warning if the history has no recovery from it.
