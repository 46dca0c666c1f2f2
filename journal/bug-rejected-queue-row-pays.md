# A row that the mode `queue` had rejected paid in a rerun without it

**Found by** a tester (a model).

**How it showed.** A row reused last week's reference, got AM05 and was reissued. Its unchanged file, run again without `--mode`, paid it.

**Cause.** That AM05 has no entry, or one with the original's time. The rerun is unchecked, and its reference had left the duplicate window.

**Fix.** Before the row is reported, a `lemark-message/listed/` entry holds its reference for good. A `held/` entry would not fit a reference of 64 bytes.

**Cost.** One entry per such reference, which no later payment can then use. A single transfer that is sent again with another mode is a new request, and is not covered.

**Tests.** `test_row_that_is_rejected_in_queue_mode_pays_in_no_rerun`.
