# Ledger time when a majority's clocks step

## Problem

The leader took the latest time that a majority of clocks had reached. With four of seven clocks a year ahead for two seconds,
one frame got that time. Ledger time never falls, so the retention horizon was 360 days ahead, and every later transfer was `expired`.
Replicas often share a time source, so a majority is no protection. The simulator had stepped only replica 0 far ahead.

A ledger that was off for a month needs exactly such a step, and the replicas' clocks cannot tell the two cases apart.

## Options

These were compared by reasoning and in scenarios; none has a measurable cost.

| Option | Result |
|---|---|
| Advance only by elapsed monotonic time | After an outage, every new transfer is in the future for good |
| Require all clocks to agree on a step | One clock in 1970, or one dead replica, blocks the return from an outage. Seven replicas with one time source still pass |
| Let ledger time fall when the clocks do | A backward step lowers the horizon below forgotten references, so a retry pays twice. Safety must not rest on a clock |
| Advance beyond elapsed time up to the frame's latest `created_at` | Right in both cases, but one member with the same wrong time source, or one that waits for the step, moves the ledger |
| The same, up to the median of the recently active members | After each short outage, the members above the median are refused until it catches up |
| The latest `created_at`, clamped to half the window beyond the median | The scenario with one wrong member put receipts 2.5 days in the future |
| **The latest `created_at` that is at most half the window beyond the median** | Chosen. One member cannot expire the others' transfers, and nobody waits after an outage |

Two additions came from reading the chosen rule against ordinary use:

- A ledger that is off over a weekend, and then gets a file dated Friday, would have booked it on Friday. So a clock that has not
  stepped since the process started is believed if it is at most half the window ahead, which expires nothing even if it is wrong.
- A backward step froze ledger time, and after 5 s every transfer was in the future. The leader now advances by elapsed time as far as
  `created_at` needs, and followers accept that by their own clocks without the step.

Elapsed time is that of the `RunningClock`, which counts at most one heartbeat interval between two ticks. A host that steps its
monotonic clock too, as a resumed virtual machine does, therefore gains nothing.

## What remains

If a majority of replicas and half of the active members are wrong together, ledger time follows them.

## The way back

| Option | Result |
|---|---|
| Set the horizon to the right time minus the window | Compaction has already dropped those references, so a retry pays twice |
| Rebuild the window from history | Every replica would read five days of history inside one entry, and transfers that were answered `expired` would execute |
| Set the horizon to the time of the proposal | Governors sign offline for hours. Transfers of those hours were answered `expired`, and would execute |
| **Governors name a time in the near future, which becomes both ledger time and horizon** | Chosen. Nothing that was created before it changes its status |

A member whose clock followed the step has settled transfers dated in the future. Their references stay retained, unless ledger time
went a further window beyond them. The leader scans the segments whose `created_at` range overlaps, and refuses the reset in that case.
