# Corrupt memory

## Problem

One flipped bit in a follower's committed balance gave wrong answers until the next restart. The replica kept certifying snapshots, because the
snapshot builder has its own copy of the balances, and execution reads only the speculative balance.

## Options

| Option | Verdict |
|---|---|
| Compare the balances with the builder's at each snapshot | Not built. Answers are wrong until then, and an idle ledger takes no snapshot |
| Check that each currency sums to zero | Not built. It misses sequence numbers, caps, names and references, and needs a scan |
| A checksum in each record, checked at each use, and a scrub for the rest | Chosen |

An account's checksum is a sum, and an update adds its difference. Computing it again from the fields would make it match a corrupt value.

To reload, the process executes itself. Rebuilding `Replica` in place would keep the same heap and need every job to be drained, and an exit
relies on a supervisor, which `lemark cluster up` lacks.

A snapshot that differs from a majority's now reloads too. Before, a follower stopped, and a leader never noticed: it found no majority
for its own digest, so it attested nothing.

## Cost

The execution benchmark, at about 1,000 ns per transfer, varied by 20% between runs on the loaded machine, so it could not show the cost.
Instead, each version of the tables was built as a shared library, and one process called them in turn with batches of 512 transfers over
1,000 accounts: two account lookups, a reference lookup and insert, the movement and its commit. The figures are the increase of the median
over the unchecked tables, which took 82 to 174 ns, in each of three runs. A second copy of the unchecked library differed by under 2 ns.

| Version, each including the earlier ones | Added ns per transfer |
|---|---|
| First: a multiplier per field, XXH3 over movements, 8 bytes per reference, a parity check per probed slot | 44, 28, 34 |
| Plain sums, and 2 bytes per reference | 38, 24, 28 |
| One parity check per miss; the currency compared inline; no second probe before an insert | 28, 18, 18 |
| No branch per slot when a shard grows | 20, 14, 15 |
| The currency mixed into the seed instead of hashed (separate runs, with hashing timed on both sides) | 10, 12, 10 |

The guess had been 2 ns for the first version, and then that the multiplications were the cost. Both were wrong: the cost is spread over all the
checks. The last three rows mostly remove other work, so they offset the checks more than they shorten them. The goal of a few nanoseconds is missed.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Corrupt memory

| State | Checked before it is used by | Also checked every |
|---|---|---|
| Accounts: names, both balances, sequence numbers, caps, and their index | Execution and queries | 0.1 s per 2,048 accounts |
| References, keys and other tables in memory, and their indexes | Execution, queries and snapshots | 0.1 s per 2,048 records |
| Filters of the duplicate window | Queries and compaction | 0.1 s per 4 to 8 runs: 7 minutes at 10.8 billion references (computed) |
| Ledger time and the retention horizon | Execution and queries | 0.2 s |
| Configuration | Snapshots, governance changes, and the caps in answers | 0.2 s |
| Changes that await a commit or a snapshot, and the snapshot builder's balances and tables | Commit, rollback and snapshots | |
| The Merkle tree's frontier | | 0.1 s |
