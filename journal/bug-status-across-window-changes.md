# Status queries assumed one duplicate window and a horizon that never falls

**Found by** independent testers (models) of the protocol and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After the window was lengthened, a conflicting `created_at` was `unknown` and then `expired` | The query used the shortest window so far | `WindowHistory` derives the window and the horizon at the use from the configuration links |
| After a reset of ledger time, `expired` became `committed` | The horizon was taken to be the use's ledger time minus the window | The same: a reset leaves it at the reset time |
| A query in progress at a reset halted its replica | It chose its search by the old horizon, and traced the new one | It fails with `UNAVAILABLE` if the horizon has fallen, before or during the search |
| After a reset and a snapshot, an identical retry got "ahead of ledger time" | The origin looked for stored originals only of transfers in the past | It also looks for those that are dated in the future |

A link dates the governance entry, and not the later configuration entry that ends the old window. [The history does](bug-late-window-activation.md). Each link is verified once, instead of once per query.

**Tests.** `tests/scenario/scripts/window_scenarios.cc`.
