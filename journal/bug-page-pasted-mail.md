# A receipt in a pasted mail was refused

**Found by** an independent tester (a model) of the web pages.

**How it showed.** A sign-off was reported as a bad signature line, and a history after a greeting was split into its links.

**Cause.** A part began at each header, and never ended.

**Fix.** A part ends with its format's last line, a history keeps its links, and indentation and `>` quoting are removed. The surrounding
text gets its own failure, since it can be a file without its header. Lines that a mail program has wrapped are still refused, as by the
command line.

**Cost.** None.

**Test.** `test_file_in_a_pasted_mail_verifies` and `test_history_in_a_pasted_mail_stays_whole` in
`tests/interop/test_page_input_order.py`, in Chromium from a `file:` address.
