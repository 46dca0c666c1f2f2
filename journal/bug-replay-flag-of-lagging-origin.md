# Two calls each claimed to have made one payment

**Found by** independent testers (models) of recorded runs and of the protocol.

**How it showed.** A gRPC client sent a signed batch again, to a follower that was 0.3 s behind. Both answers lacked `is_replay`. Concurrent calls at two replicas did the same without any fault.

**Cause.** An origin finds its batches in its own log, and took an equal signature for its own submission. The log did not say whose copy the leader had ordered.

**Fix.** The origin gives each admitted batch a 32-bit submission ID, from a counter with a random start. Groups and passed-on copies carry it, and a frame of version 3 stores it.
Only the origin with that ID answers without `is_replay`. A request that joins a copy from a peer is a replay too; a tester of the core showed that case separately, with both libraries' kind of salted batches. Below version 3, a batch that the origin has not sent yet is a replay, and a sent one still counts as its own.

## Rejected designs

- **A read barrier beside the submission.** On a slow link the replies can follow the batch's own commit, so the only call would be a replay. A barrier before it costs every payment a round trip, and neither decides between concurrent calls.
- **A notice from the leader.** It is lost with the leader, and the old frame can arrive first.
- **The stream's ID in the frame.** A copy that a peer passes on travels in that peer's stream.

**Cost.** 4 bytes per batch in each group and frame. Both formats change within version 3.

**Tests.** tests/integration/test_replay_flags.py and tests/scenario/scripts/replay_scenarios.cc. `only_submission_is_no_replay_after_snapshot_install` covers the reverse error, whose fix is in [bug-stream-order](bug-stream-order.md).

The larger frames shifted the timing of `overload_keeps_goodput_and_spares_small_member`. Its last transfer then committed after the simulator's audit had fixed the ledger's end, which made a correct balance look wrong. The overload scenarios wait for their last transfer.
