# A voter that started with a slow clock on an idle ledger could not co-sign

**Found by** an independent tester (a model) of the [quorum alert](bug-reported-margin.md).

**Symptom.** After 30 s without a transfer, one of three voters restarted with a clock that was 10 minutes behind. It was healthy, `LemarkQuorumAtRisk` counted it,
and `check-stop` approved the stop of another. The next transfer then timed out.

**Cause.** Such a replica accepts an uncertified frame only up to the last committed time plus the time since its start. That lacks the idle period before the start.

**Options.** The replica cannot report the condition: no message tells it the present time, and a clock that is behind by less than the idle period looks right.
A new gauge would have corrected the alert alone, and `check-stop` would have needed a new field. Neither would have let the voter co-sign.

**Fix.** Heartbeat replies carry the follower's clock and incarnation. If the first reply of a process is over `max_clock_skew` behind the leader's clock, the leader appends one checkpoint, whose frame has the current time.
It waits until the ledger has been idle for 5 s, the follower has the whole log, and its clock is behind the majority's too. Otherwise the others could not certify that time without it.
The frame's time is selected as for a nonce, which a replica requests after every reboot. No message or format changes.

**Cost.** One entry for each such start and each leader that sees it.

**What remains.** The voter is counted during those 5 s. If the other voters are no majority, nothing can certify the time, and payments [wait](../README.md#known-issues).

**Test.** `test_counted_voter_cosigns_after_a_restart_with_a_slow_clock_on_an_idle_ledger`, which fails without the fix.
