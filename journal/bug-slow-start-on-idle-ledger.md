# A voter that started with a slow clock on an idle ledger cannot co-sign (open)

**Found by** an independent tester (a model) of the [quorum alert](bug-reported-margin.md).

**Symptom.** After 30 s without a transfer, one of three voters restarted with a clock that was 10 minutes behind. It was healthy, `LemarkQuorumAtRisk` counted it,
and `check-stop` approved the stop of another. The next transfer then timed out.

**Cause.** Such a replica accepts an uncertified frame only up to the last committed time plus the time since its start. That lacks the idle period before the start.

**Options.** The replica cannot report the condition: no message tells it the present time, and a clock that is behind by less than the idle period looks right.
A new gauge would have corrected the alert alone, and `check-stop` would have needed a new field. Neither would have let the voter co-sign.

**Failed attempt.** Heartbeat replies carry the follower's clock and incarnation. In commit bbf6c07c, if the first reply of a process was over `max_clock_skew` behind the leader's clock, the leader appended one checkpoint with the current time.
It waited until the ledger had been idle for 5 s, the follower had the whole log, and its clock was behind the majority's too. The test below passed, but an independent tester (a model) of that commit found two faults:

| Trigger | Result | Cause |
|---|---|---|
| Three of five voters run on a ledger that is idle for 25 s. One is killed, and another starts at once with a slow clock | Reads failed for 24.5 s, and the term reached 12, without any write. Before the commit, they succeeded at once | `get_majority_time` counts a dead voter's clock for two election timeouts. Only the slow voter could complete the checkpoint, which it held back, and barriers waited for it |
| The voter with the slow clock wins the election | The original symptom | Only followers were compared with the leader's clock |

Requiring newer clock reports would narrow the first window but not close it, since a voter can fail just after its report. An outage of reads is worse than the original bug, so the commit was reverted.

**State.** Open, and a [known issue](../README.md#known-issues). Correcting the clock ends the wait.

**Test.** `tests/known_issues/test_slow_start_on_idle_ledger.py`, which is expected to fail.
