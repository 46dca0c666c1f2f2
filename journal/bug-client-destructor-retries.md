# A callback that always retried blocked the C++ client's destructor

**Found by** an independent tester (a model) of the clients, as a [lead](leads-of-clients.md).

**How it showed.** `~Client` did not return if a callback submitted again after every `unavailable`.

**Cause.** A closed client fails each request at once with `unavailable`, and the destructor waits for every callback.

**Fix.** During destruction, the client counts the length of each chain of requests that callbacks start. It discards the 101st request of a chain without running its callback.
The caller's last answer is then `unavailable`, which is true: the outcome is unknown.

| Design that was not built | Why |
|---|---|
| Another error code | Existing callers would take an unknown outcome for a final one |
| Discarding the first request | A caller with a limited number of retries would never get to report its failure |

**Cost.** One exception to the rule that each callback runs exactly once. It also applies to a finite chain of over 100 requests that continues after every failure.

**Tests.** `DestructorEndsACallbackThatAlwaysResubmits` and `DestructorLimitsEachChainOfRetriesSeparately` in `tests/unit/client/submit_test.cc`.
