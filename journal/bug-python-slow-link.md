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

**Test.** `test_large_list_settles_over_a_slow_link` in `tests/integration/test_python_client_progress.py`. The C++ client still has this
bug: `tests/known_issues/test_command_on_slow_link.py`.
