# A retry inherits the position or the skip of another signature

**Found by** a tester (a model) of the core, with raw gRPC and no fault but a paused leader.

An origin joins a single transfer to an open batch of the same transfer, whatever their signatures. That saves ordering each resubmission, and it was sound until signatures covered a position.

| How it showed | Cause | Fix |
|---|---|---|
| An abandoned debit executed under the next leader, ahead of its retry's funding, and got AM04 | The retry made the old bytes live again, at their old offset in the window | A retry drops the abandoned batch and queues behind its own predecessors. If that batch is its member's only waiting one, it stays, and takes the retry's signature when it is next sent |
| A batch got a final skip and settled | It took the skip of the attempt that it had joined, and was then ordered for its successor | A skip answers only the signature that execution skipped. Any other gets `UNAVAILABLE` |

The only waiting batch stays because its age times the leader. Dropping it at each retry would let a leader omit a member for good.
Putting the condition into the batch key, which another bug needed, fixes neither row.

**Cost.** A dropped batch may be sent twice, which counts toward the member's allowance for waste. A resubmission that joins an attempt without its predecessor waits for a backoff.

**Tests.** `joined_retry_scenarios.cc`. All fail without the fix.
