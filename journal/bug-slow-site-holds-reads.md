# A slow site held a client's reads

**Found by** an independent tester (a model) of the [fix for slow downloads](bug-client-slow-download.md), which had caused all three cases.

| How it showed | Cause | After the fix |
|---|---|---|
| A gateway's feed failed after 30 s when the three replicas of its nearest site sent 160 kbit/s each | The C++ client took any two slow replicas for a slow link of its own, although those of one site share a link | 0.2 to 2.2 s |
| A repeated Python list of 1,000 UUIDs took 24.5 s when only the nearest replica was slow | Python awaited every download of lookups | 1.5 s |
| A Python list with 16 or more lookups took 7 s on a half-open connection | Answers on only the second connection counted as a busy link, which restarted the timeout | 1.2 s |

**Fix.** Both libraries await a download only if one from another site was slow too. With a single site, they compare its replicas. Python cancels the first slow call after its attempt's timeout, keeps the answers that have arrived, and avoids that site for 8 s. No attempt failed.

**Cost.** If the client's own link is slow, C++ can discard one answer per replica of the nearest site. With seven replicas, in one run each, the tests of slow links took 0.4 to 5.6 s longer.
Python's two cases still take a second longer than before it awaited downloads. [Two slow sites](bug-two-slow-sites.md) still hold a request, although a third may be fast.

**Tests.** `tests/integration/test_slow_sites.py`.
