# A stray TOML file discarded the genesis in the browser

**Found by** an independent tester (a model) of the web pages.

**How it showed.** With `auditor.toml` among the files, no receipt got a verdict.

**Cause.** Every `*.toml` replaced the genesis before it was parsed.

**Fix.** Only a file that parses as a genesis replaces it. Any other gets its own failure.

**Cost.** None.

**Test.** `test_stray_toml_file_gets_its_own_verdict` in `tests/interop/test_page_input_order.py`, in Chromium from a `file:` address.
