# The adversary's forged co-signatures were dropped unverified

A bug of the tests, and not of the product. This entry follows commit 8069435, and was written by a reader (a model) who did not make that change.

**How it showed.** With the attack `forge_cosignature`, the adversary fell so far behind that its peers dropped the forgeries as outdated. So they counted no rejection, for which the test waits.

**Cause.** The adversary parsed its key for each signature, and signed each frame, also those of subscriptions that it had ended.

**Fix.** It parses the key once, and forges only for frames of its current subscription.

**Check.** No assertion, limit or workload has changed. The test still needs a correct replica to verify and reject a forgery, and every current frame with a checkpoint still yields one.
The forgeries that are gone were those that no peer verified.

**Test.** The cases with `forge_cosignature` in `tests/adversary`.
