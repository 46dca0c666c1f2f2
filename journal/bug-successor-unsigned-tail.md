# A successor's batches overtook those in its unsigned tail

**Found by** seed 1517 of `lemark-sim --streams`, after [changes to the origins](origin-backlogs.md) had altered its schedule. Release 1.3.0 has the same code.

**Symptom.** Two batches of a stream without signed positions executed 95 entries after their successor. Execution skips a batch that overtakes a signed position, so such a stream stayed in order.

**Cause.**

1. A leader with hung reads resigned, and named a successor. Its last frame had no checkpoint, and held two batches of that successor's clients.
2. As a candidate, the successor already queued its own batches for its proposer. It omitted those two, because its log had them.
3. It won, discarded its unsigned tail, and ordered the queue. The stream's leader and term were unchanged, so only the resend timer sent the two batches again.

A planned handover commits the whole log first, and so has no such tail.

**Fix.** A follower already sent nothing until its log had reached the current term, because only then does the log show which batches the leader has. `LeaderStream::select_leader` now applies that rule to every role,
and `send_waiting_batches` asserts it. A candidate still admits batches. Holding them only while the candidate has an unsigned tail would have kept a second rule without a gain, since no frame closes before the election ends.

**Cost.** None was seen. `handover_takes_seven_message_delays` and `handover_delays_writes_briefly` pass unchanged.

**Tests.** `successor_keeps_order_of_batch_in_its_unsigned_tail` fails without the fix. The [stream checker](stream-simulation.md) no longer lets an abandoned batch execute under an origin that was only a candidate at that time.
