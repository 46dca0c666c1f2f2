# Half a receipt appeared as authentic under an earlier "Settled"

**Found by** an independent tester (a model) of the web pages.

**How it showed.** The second half of a rejected receipt gave "All 2 inputs are authentic" above the previous verdict.

**Cause.** That half is a valid checkpoint, so the page took it for the auditor's own, and kept the earlier receipt.

**Fix.** A checkpoint that is pasted or named as a receipt is refused. Any other one removes the earlier receipts and statements, is listed
before the valid proofs as proving no payment, and is not counted as an authentic input.

**Cost.** A checkpoint must be a file, and a receipt to compare with it is added with it or after it.

**Test.** `test_cut_receipt_is_refused_and_is_no_checkpoint` and `test_checkpoint_of_any_name_never_passes_for_a_receipt` in
`tests/interop/test_page_input_order.py`, in Chromium from a `file:` address.
