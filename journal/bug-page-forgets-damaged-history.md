# The page forgot a damaged history, and counted a payment twice

**Found by** a tester (a model), in Chromium. After a history with a damaged start, an older history and a revoked receipt, the page showed a green "Settled". A receipt with its evidence was "2 settled".

**Cause.** An input without a known header counted as a receipt, which the next input replaced. The summary counted inputs.

**Fix.** A file with a history's or a recovery's header anywhere, or an unknown one with "history" in its name, is a history, and blocks every verdict until it is removed.
Nothing shows what an empty file of another name was, and a refusal would let any stray file hide all verdicts. So it stays, with its failure first, and every other verdict has a reservation and is not green.
Proofs of one entry, and an opening event whose final leaf is present, count once.

**Regression,** which a reviewer (a model) found. A saved mail's DKIM header counted as a possible history, or as a history if the mail's name had that word, so no receipt was green.
The page now drops a mail's header section. An unknown part of a mail may be a history only if it is an attachment with "history" in its name.

**Tests.** `test_page_input_order.py`, in Chromium. An older test had expected "2 settled" for two copies of a receipt.
