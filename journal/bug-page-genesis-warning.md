# The warning about a replaced genesis disappeared

**Found by** an independent tester (a model) of the web pages.

**How it showed.** Adding a foreign genesis twice gave "Settled" with no warning.

**Cause.** The page compared a genesis only with the previous one.

**Fix.** It compares with the first one since the slot was empty.

**Cost.** None.

**Test.** `test_genesis_warning_stays_until_the_first_genesis_is_back` in `tests/interop/test_page_input_order.py`, in Chromium from a
`file:` address.
