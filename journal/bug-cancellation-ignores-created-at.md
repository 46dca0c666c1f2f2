# A cancellation ended a payment with another `created_at`

**Found by** a tester (a model).

**How it showed.** `payment cancel --created-at` for the second use of a reference cancelled the first, on the command line and at the gateway.

**Cause.** A status query with `created_at` also returns a conflicting use, and neither caller compared the receipt.

**Fix.** `check_named_payment` requires equal times, for cancellations and amendments. The refusal names the payment's time.

**Cost.** A resend is named by its reference alone, or with the original's time.

**Tests.** `tests/integration/test_reused_reference_targets.py`.

**Regression,** which a reviewer (a model) found. A payment with a UUID could not be cancelled with the `created_at` of its replay, and then settled.
A UUID names one payment, so C++ and Python no longer compare its time.
