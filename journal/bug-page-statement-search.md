# The browser missed a reference that the command line found

**Found by** an independent tester (a model) of the web pages.

**How it showed.** A query with a zero-width space or another dash gave "0 of 5007 transfers".

**Cause.** The page ignored only white space, braces and `-`.

**Fix.** It compares ASCII letters and digits, as the command line does, and lists whole references first.

**Cost.** None.

**Test.** `test_statement_search_ignores_what_the_command_line_ignores` in `tests/interop/test_page_input_order.py`, in Chromium from a
`file:` address.
