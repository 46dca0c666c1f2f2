# A large Python list never settled on a slow link

**Found by** an independent tester (a model) of networks.

**How it showed.** At 10 Mbit/s, 1,000 transfers of 1 KB sent 75 MB in 60 s, and none settled. At 2 Mbit/s no feed page arrived.

**Cause.** The status poll waited behind the upload and timed out, so the tracker cancelled the upload, on each replica in turn.

**Fix.** The tracker estimates the link's rate. It starts at 100 Mbit/s, falls to a quarter with each cancelled large call, and rises with
each completed one. A replica is not left while its large calls can still be on the link, and the timeouts of attempts and of its polls
grow by that time. A first attempt left the polls' timeout alone, and failed: the replica closed the connection at the end of each upload,
probably at the resets of polls that had expired unsent.

**Cost.** A failover during a large batch or a feed read starts later by its size at the estimated rate: 80 ms per MB at first, and four
times that after each failover without a success between.

**Test.** `test_large_list_settles_over_a_slow_link` in `tests/integration/test_python_client_progress.py`.

**It was not enough on slower links**, as an independent tester (a model) of the change found: 0 of 2,000 transfers of 1 KB settle in 30 s at 2 Mbit/s, which carries them in 9 s.
An attempt that ends at its deadline or by keepalive does not lower the estimate, and each retry uploads the whole batch of 1 MB again.

An attempt lowered the estimate after every large call that failed later than estimated. That list then settled in 27 s, or in 23 s with a divisor of 16, but 1 MB at 1 Mbit/s
still settled nothing. It was not kept, since an outage of the ledger would lower the estimate too, and so delay later failovers. Not tried: batches whose size follows the estimate.
[bug-client-slow-link](bug-client-slow-link.md) has the fix for those links, and for the C++ client.
