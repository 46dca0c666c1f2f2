# A callback that retried twice blocked the C++ client's destructor

**Found by** an independent tester (a model), as a lead about [an earlier fix](bug-client-destructor-retries.md).

**How it showed.** `~Client` did not return if each failure's callback submitted two requests.

**Cause.** The destructor limited only the length of a chain, so it admitted up to 2^100 requests.

**Fix.** It also counts the tree of requests that descends from each first one. A tree may have 100, and all trees share a further 100,000.

**Rejected.** A limit of 100 per tree alone would drop callbacks of a finite fan-out that had worked. A shared limit alone would let one endless tree use up the retries of every other request.

**Cost.** A finite tree that exceeds both limits loses callbacks too.

**Tests.** `DestructorEndsACallbackThatResubmitsTwice` in `tests/unit/client/submit_test.cc`.

## Still open: the request after the limit gets no callback

If a callback retries after every failure, either some request gets no callback or the destructor never returns. The client cannot tell such a chain from a long finite one, so any limit cuts some finite chain.
The asynchronous methods return nothing and a callback must not throw, so only a change of the API could refuse a request in another way. The discarded request is never sent.
`test_destructor_runs_every_callback_of_a_long_finite_chain` in `tests/known_issues/test_client_limits.py` shows it.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### C++ library

`~Client` fails the unanswered requests with `unavailable`, and returns after their callbacks. Requests that those callbacks start fail in the same way.
After a chain of 100 such requests, the next one is discarded, and its callback is destroyed without running.
If callbacks start several requests each, the chains that branch from one request have 100 requests together, and all such trees share a further 100,000.
