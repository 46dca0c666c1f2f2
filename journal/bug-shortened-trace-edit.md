# The adversary's edit of a trace's end sometimes removed an event instead

**Found by** a run of the reproduction of [valid-before-catch-up](bug-valid-before-catch-up.md), whose setup once got `partial` for `edit_trace_tail`, and expected `invalid`.

**Cause.** The attack flipped the lowest bit of the last event's time. A record omits an unchanged value, so an earlier time can make it a byte shorter. The trace then ends before its anchor, as after a failure of the trace's disk.
The replica discards every unsealed event that it cannot authenticate, the edited one too, and reports a lost tail. A loop of the attack reproduced it: the first edit that shortened the record gave `partial`.

**Fix.** The verdict is right, since no edited event is accepted and any host can remove unsynced events. The attack adds a microsecond, which does not shorten a record, and docs/traces.md names such edits among the removals.

**Test.** The disk attacks' test of `edit_trace_tail`, which requires `invalid`, and could fail in the same way.
