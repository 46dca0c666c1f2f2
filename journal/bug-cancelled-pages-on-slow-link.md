# A feed's page times out on a slow link that could carry it

**Found by** an independent tester (a model) of the clients. It is [fixed](client-flow-control.md#reads); the rest describes the state before.

**How it showed.** With seven replicas and 256 kbit/s, the gateway answered a page of 700 payments with HTTP 503 after 30 s. Two copies need 9 s, but it downloaded almost seven.

**Cause**, from the code and the byte counts. The C++ client cancels each slow page until [a second site](bug-slow-site-holds-reads.md) has been slow.
The cancelled pages are already in the replicas' socket buffers, and share the link with the awaited one, which then exceeds its allowance.

| Design that was not built | Why |
|---|---|
| Close the connection of a cancelled page | It also carries submissions, even those of other clients with the same key |
| Await the first slow page | One slow replica then [holds the feed](bug-client-slow-download.md) |
| Keep the first attempt open beside the second | It is the likely fix, also for [two slow sites](bug-two-slow-sites.md). But a read's retries and its confirmation assume one attempt at a time |

**Test.** `test_slow_link_carries_no_discarded_pages` in `tests/integration/test_slow_downloads.py` counts the pages, at 1 Mbit/s and at the original 256 kbit/s. There its timeout is 45 s instead of 30, because the two pages alone take 23 s, and longer through a proxy that is short of CPU.
