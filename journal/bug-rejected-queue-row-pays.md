# A row that the mode `queue` had rejected paid in a rerun without it

**Found by** a tester (a model).

**How it showed.** A row reused last week's reference, got AM05 and was reissued. Its unchanged file, run again without `--mode`, paid it.

**Cause.** That AM05 has no entry, or one with the original's time. The rerun is unchecked, and its reference had left the duplicate window.

**Fix.** Before the row is reported, a `lemark-message/listed/` entry holds its reference for good. A `held/` entry would not fit a reference of 64 bytes.

**Cost.** One entry per such reference, which no later payment can then use.

**Tests.** `test_row_that_is_rejected_in_queue_mode_pays_in_no_rerun`.

## Single transfers

A transfer outside a file had the same bug on every interface. Both libraries now send that hold before they answer, if the transfer has its own `created_at` and that is later than the original's.
Without a `created_at`, the resend is checked too, and needs no hold. A file still sends the hold itself for a row whose original is lost.

**Rejected option.** Execution could store the key when it skips the transfer. That would also cover a program on the gRPC API, but it changes the state without an entry, and an origin can refuse the batch before execution sees it.
Such a program gets `reference_used` and no AM05, and [sends its own hold](../docs/execution.md#holds) if it needs one. Clients of release 1.3.0 send none.

**Cost.** One more commit before such a refusal.

**A regression**, which a tester (a model) found: the hold had the transfer's `created_at`, so a postdated one timed out, and in Python failed the other lookups of its list. It is now dated no later than the current time, and its error ends only its own transfer.

**Test.** `test_rejected_queue_transfers.py`.
