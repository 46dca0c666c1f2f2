# An older history restored a revoked receipt in the browser

**Found by** an independent tester (a model) of the web pages.

**How it showed.** A receipt that the page had refused became "Settled" when a history from before the recovery was added.

**Cause.** The last history replaced the loaded one.

**Fix.** The page keeps every history, verifies each, and uses the one that has all links of the others, except for changes that its own
recovery lost. If none does, there is no verdict. The verified links of a damaged history count too.

**Cost.** Each loaded history is verified at each change.

**Test.** `test_older_history_never_restores_a_revoked_receipt` and `test_recovery_in_a_damaged_history_is_kept` in
`tests/interop/test_page_input_order.py`, in Chromium from a `file:` address. `test_page_does_not_choose_between_conflicting_files` took a
prefix for a conflict, and has two different recoveries instead.
