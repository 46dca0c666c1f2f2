# Direction controls changed the payload that the browser displayed

**Found by** an independent tester (a model) of the web pages.

**How it showed.** The signed bytes `00.001 RUE` appeared as `EUR 100.00`.

**Cause.** Decoded text entered the page with its format characters.

**Fix.** All text shows control and format characters as highlighted code points, and a payload shows invalid bytes likewise.

**Cost.** Joiners and variation selectors in ordinary text are highlighted too.

**Test.** `test_payload_shows_control_characters_and_invalid_bytes` in `tests/interop/test_page_input_order.py`, in Chromium from a `file:`
address.
