# A fake clock stopped a replica's timers

A bug of the tests, and not of the product.

**Found by** the first runs of a clock step of 30 s with the default timeouts. Replicas under libfaketime lost their leader every 850 ms, also after the clock was corrected.
Their clients' batches waited for up to 80 s, and one run never saw all replicas healthy.

**Cause.** When a timer is overdue, Asio sets its timerfd to the absolute time of 1 ns on the monotonic clock. libfaketime shifts that time by the fake offset, even with `FAKETIME_DONT_FAKE_MONOTONIC`.
In a C program of five lines, the timer did not fire at -365 days, and the call failed at +365 days. The replica then sent no keepalives. A real step does not move the monotonic clock.

**Fix.** `FakeClock` preloads `tests/real_timerfd`, which passes that call to the kernel. Every test with a fake clock had this exposure.

**Test.** `test_payments_continue_during_a_long_clock_step`. Without the library it failed in one of three runs, and the other two took about 50 s longer.
