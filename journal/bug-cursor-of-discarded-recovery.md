# The cursor of a discarded recovery shared a slot

`lemark-sim --disasters --seed 100095` failed: a second recovery discarded the first, both had the cursor slot 5, and the codec decoded the old cursor to the index 4.3 * 10^13. One such pair in 47 shares a slot.

| The slot's epoch is | Before | Now |
|---|---|---|
| The latest | No entry was skipped. A replica refused the index as beyond its commit index, in other words | The replica adds the documented refusal, for every client |
| Ended by a third recovery | The client named the resume cursor of that epoch's end, which skips its entries. This was found by reading | More than 2^32 beyond that end, the cursor gets the documented refusal |

The codec alone cannot always refuse: the history has no trace of the discarded recovery, and a slot must hold every index. So the simulator follows a decoded cursor to a replica, and requires an index above 2^32 and the same refusal.

A cursor is still accepted if the two offsets differ by less than the epoch's length. For an epoch of 10^9 entries, that is about one pair in 3 million. The wrong resume cursor remains for about one in 800,000.
Cursors have 53 bits, and stored ones must keep working, so they have no room for more of the recovery's digest.
