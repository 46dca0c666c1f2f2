# A client discarded answers that were still arriving

**Found by** an independent tester (a model) in the role of a bank.

| How it showed | Cause | Fix |
|---|---|---|
| At 3 Mbit/s, `watch` and `statement export` saturated the link with a backlog of 16,000 entries, and failed after 30 s | Seven pages were in flight on any link, and each attempt had a fixed deadline. The confirmation by a second replica had doubled the bytes | An attempt continues while a message is arriving on its connection. `FeedReader` starts with one page, halves the number after a page of over 2 s, and doubles it otherwise. A page that times out among others is repeated alone |
| At 1 Mbit/s, the retry of 1,500 settled transfers got no answer from `submit` or the gateway | The receipts of replays are 20 times as large. Only an upload excused the origin's silence, so the client requested them again elsewhere. Lookups of UUIDs had fixed deadlines too | The origin's and the lookups' timeouts pause during a download |
| The same in Python, with UUIDs | A group of 256 lookups had one second, and the tracker cancelled it because its polls waited behind the answers | Its timeout restarts with each response, and with each observation of a busy link by the second connection |

The C++ client observes a download as a replica observes an upload: a message stays incomplete for over 20 ms. A silent or dead replica sends no such bytes, so failover is unchanged, except for up to 1 s after a slow download.

**An attempt that failed.** Awaiting every download. One replica behind a slow link then made a backlog take 8 to 16 s instead of 0.7 s. So the C++ client leaves the first replica whose download is slow,
and awaits a download only if another replica's was slow within the last `timeout`. That wastes one answer on a slow link.

**Results.** The tester's cases take about 18 s for the backlog, whose bytes need 16 s, 2.5 to 5 s for the replays, and 15 s for Python's lookups.

**Cost.** A replica that sends slowly on purpose, or whose own link is slow, holds a request for longer if [a second site](bug-slow-site-holds-reads.md) is slow too: for the time that the expected answer takes at 128 kbit/s,
and at most about half of `timeout`. A backlog reaches seven concurrent pages only after three pages. An outage during a backlog is reported after two timeouts instead of one. Each group of Python's lookups starts a thread.

**Tests.** `tests/integration/test_slow_downloads.py`.
