# Reads of history beside a backlog of payments

**Problem.** Auditors' lookups could occupy 18 threads, feeds that catch up 4, and a backfill 5 on one replica and 8 on its peer, whatever the payments needed. Their lower priority does not cover the replica thread,
which runs every completion, or the disk.

**Choice.** While a replica's own clients have a backlog, `BackgroundPacer` runs one such job at a time, with a pause of the same length after it. Its own backfill builds one segment instead of five.
A job of over 100 ms lets the next one start, since it probably waits for an archive. In the unit test's model, jobs of 5 ms fall from 800 to 100 a second. The effect on the latency of payments was not measured.

| Not paced | Why |
|---|---|
| Members' lookups, live feeds and searches for payments | Payments wait for them |
| A follower's catch-up | It must be faster than the load, or [it never ends](bug-lag-sustains-itself.md), and the ledger lacks a voter meanwhile |

Stopping these reads during a backlog was rejected, since a backlog can last for hours.

## Rounds of archive reads

A search by time or for a first use read one object after the other: per table or segment a manifest and a bucket, and then a page, a block and the blocks of the proof. It now uses the prefetch of the search
by reference alone, and a first use reads all parts at once. That takes two rounds at any size (`FirstUseTakesTwoRoundsOfReads`), and costs about 250 KB per match. A search by date still reads its tables in turn, since the first usually answers it.

## What format version 4 has not replaced

The reference filter is gone; only the removal of its files remains. The spelling index stays, for three reasons:

- Segments before version 4 index a reference as it was spelled, and are never rewritten. The permanent keys show that a reference was used, but not where. Finding its receipt needs the member's spellings.
- During an upgrade from 1.2.0, the checks of that release's clients need the list until version 4 is active.
- The certified catalog signs the members' patterns, and replicas of 1.2.0 verify them.

A ledger that began at version 4 scans nothing and keeps an empty list.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Spellings

From format version 4 on, execution and the key tables normalise each reference. This section concerns only the entries that a ledger has from before that version.

Release 1.0.0 or a client of your own may have stored references that are not normalised. `<data>/history/spellings` lists, under a MAC, how each member's differ:
up to 16 *patterns*, such as surrounding spaces, padding to a fixed width or a UUID in upper case, and every other spelling as an *exception*, up to 16 per reference. A lookup tries all that apply.

| After | The replica reads | Until then |
|---|---|---|
| An upgrade from release 1.0.0 or 1.1.0, a missing or edited file, or the adoption of a catalog that only such a release has signed | All of those entries | It is not healthy, and answers `UNAVAILABLE` instead of `unknown` or `expired` |
| An adoption, if the certified catalog names members with patterns | The adopted ones | It gives that answer only for those members |
| Any other adoption, or a backfill | Nothing more | It gives that answer until those entries have no gap |

Until version 4 is active, a replica also needs the list for [the checks of release 1.2.0](../docs/api.md#checks-of-release-120), and refuses a member's 65,537th exception.
Meanwhile, a client of release 1.3.0 gets `unavailable` for a retry in another spelling.
Those checks then search the reference tree if the ledger is older than its duplicate window, so keep the archives reachable during the upgrade.
