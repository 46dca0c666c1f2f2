# An empty page ended an S3 listing, and some transient failures were not retried

**Found by** an independent tester (a model) of the archives, as a lead from reading the code.

**Symptom.** With a mock whose first page is truncated and empty, as a versioned bucket's can be, every listing was empty. A rebuild then finds no segment, and an archive looks unused.

**Cause.** The client continued after the last key, so it stopped at a page without one. It also did not retry `RequestTimeout`, a broken TLS handshake, or a 5xx with a long body.

**Fix.** Listings follow `NextContinuationToken`, and one that cannot be completed is an error. Those failures are retried.

**Cost.** None.

**Test.** `test_empty_listing_pages_and_request_timeouts_are_no_failure`.
