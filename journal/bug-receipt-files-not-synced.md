# After a power loss, a complete report had empty receipt files

**Found by** an independent tester (a model) of a bank's use, with a file system that was shut down.

**Cause.** `submit` synced its report and its journal, but only flushed the receipt files.

**Fix.** It syncs them and their directory before it publishes the report.

**Cost.** One sync per receipt file, of which there are at most 1,000 by default.

**Test.** `test_receipt_files_are_synced_before_the_report_is_published`.
