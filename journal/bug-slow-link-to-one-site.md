# A client on a slow link discarded every answer while it reached only one site

**Found by** an independent tester (a model) of the [fix for a slow site](bug-slow-site-holds-reads.md), which had caused it.

**How it showed.** At 1 Mbit/s, with the other sites stopped or unreachable, the gateway answered a repeated file of 1,500 rows with HTTP 503 after 30 s.

**Cause.** The C++ client awaited a download only after a slow one from another site, even if no replica of another site answered.
Python compared the healthy replicas, but does not update that set while only a minority answers. Its 256 lookups at 500 kbit/s then took over 50 s, in one run.

**Fix.** The C++ client compares only healthy voters, and awaits the download if there is no other. Without a majority, Python leaves out the replicas that have missed a poll with the longest timeout.
The file takes 5 s, and the lookups 17 to 32 s on a loaded machine.

**An attempt that failed.** A test of the Python case on real processes. Its duration varied too much for a time limit, so the test drives the tracker instead.

**Cost.** While the other sites count as failing, a slow site can hold a request for up to half of `timeout`.

**Tests.** `test_repeated_file_is_answered_while_the_other_site_is_down` and `test_python_awaits_a_download_once_the_other_sites_are_unreachable` in `tests/integration/test_slow_downloads.py`.
