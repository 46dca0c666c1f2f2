# `lemark watch` synced its cursor but not its output

**Found by** two independent testers (models), who read the code.

**How it showed.** A trace of the system calls of `lemark watch --cursor-file F > OUT` has a sync of `F` and none of `OUT`. A power loss could thus leave a gap in `OUT`. No real power loss was run.

**Cause.** `save_cursor` only flushed standard output.

**Fix.** It syncs standard output before it saves the cursor, unless that is a pipe, socket or terminal.

**Cost.** One more sync per page, with `--cursor-file` and output to a file.

**Test.** `test_output_is_synced_before_its_cursor` in `tests/integration/test_watch.py`.
