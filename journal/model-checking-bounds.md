# Making the specification searchable

## Problem

With three replicas, two terms and one entry, the first specification had 16,164,141 states. Rumur explores 2,000 to 3,500 states
a second per core on it, because it copies the state for each of several thousand rule instances. No second term fitted in CI.

## What each change gave

Three replicas, counted by the generated C++.

| Search | 1 term, 1 entry | 2 terms, 1 entry | 2 terms, 2 entries |
|---|---|---|---|
| As written | 34,105 | 16,164,141 | not run |
| A replica continues alone from an invisible step to its next send; replicas leave term 0 in order (measured only together) | 1,264 | 643,801 | not finished in 100 s |
| Also one candidate per term, as a switch | not run | 72,754 | 14,149,954 |

- The partial-order reduction needs guards that stay true. "Some replica is in this term" did not, and became "a candidate asked for
  votes in this term".
- The reduction is not in the specification, where it would add two lines to every rule. The explorer implements it, and the test adds it to the
  text that Rumur reads. The equal counts therefore check the reduction's two implementations as well as the generator.
- Murphi's scalarsets would give full symmetry, but replica sets are bit masks, as in the code, and a scalarset cannot be a shift count.
- Reads exceeded 30 million states with three readers. One reader gives 1,012,874.
- The generated search tests each conjunct as soon as its parameters are bound, instead of for every instance. That is why the larger bounds run only there.
- Compiling Rumur's 3 MB verifier takes 10 s with `gcc -O1` and 31 s with `clang -O1`, whose result is twice as fast. At these sizes the totals are equal, so it is gcc.

## Walks

A walk draws a rule and a replica, and then one of the enabled argument lists. Each walk has its own rule weights, with faults 3 to 300 times
rarer, and freezes all but a bare majority in phases. Six mutants run in walks. The hardest ones, a vote that ignores the checkpoint's
term and votes counted over the union of two configurations, needed 2.9 and 1.6 million steps (the second 6.3 million
after an unrelated edit changed the random choices).

## A counterexample, and a wrong fix

The snapshot search found that a replica could issue a receipt at a snapshot's checkpoint that had no certificate of its own. I first required
that certificate in `install_snapshot`. The simulator then rejected 7 of 20,000 correct runs: a later certificate often is the only one that
commits such a checkpoint. My second guess, that no receipts are issued there, failed too, since old receipts carry older certificates.
The assertion was what was wrong. The promise is that a certificate covers the entry, and it now says so. The searches found no protocol bug.

## Where the time of the checks goes

The two searches of 26 million states were the suspects when the checks reached 11 minutes on 8 cores, but a state costs only 3 us.
Most of the time went into building a program for each of about 60 configurations. CPU seconds, in single runs on a loaded machine:

| Per configuration | Before | After | Change |
|---|---|---|---|
| Compiling the explorer | 11.3 | 3.9 | The guards were instantiated for four visitors, and now once (6.3); then `-O1` |
| Searching 3.2 million states | 9.6 | 10.0 | |
| `murphi2xml` | 3.1 | 1.6 | It copies syntax trees, so a larger malloc cache helps |
| Generating Rumur's verifier | 27.9 | 24.4 | The same |
| Compiling it | 21.1 | 13.2 | `-DNDEBUG`, which removes only Rumur's own assertions; measured with field reordering and symmetry code off too |
| Running it on 60,270 states | 44.7 | 42.6 | |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Model checking

The bounds are small. The [proof](../docs/proof.md) has none, but the searches do not depend on its translator, and they give a
counterexample. Each search has three replicas unless it says otherwise. The counts of states are of release 1.1.0, except that of `rollbacks`; the second command prints the current ones.

Two reductions apply. Replicas leave term 0 in the order of their numbers, except in a reconfiguration. And a replica that
takes a step which sends nothing continues alone until it sends, since no other replica can tell when that step happened.

Rumur and a breadth-first search over the generated C++ both run these, and must count the same states and transitions:

| Feature | Terms | Entries | Also | States |
|---|---|---|---|---|
| `terms` | 2 | 1 | | 60,270 |
| `split_votes` | 2 | 0 | Several candidates per term, 1 restart | 38,244 |
| `unsigned_tails` | 1 | 2 | | 49,822 |
| `roots` | 1 | 1 | 2 roots | 679 |
| `restarts` | 1 | 1 | 3 restarts | 37,532 |
| `signer_loss` | 1 | 1 | 2 restarts or losses | 125,721 |
| `rollbacks` | 1 | 1 | 2 replicas, 1 restart or rollback | 29,859 |
| `snapshots` | 1 | 2 | | 58,979 |
| `reads` | 1 | 1 | 2 replicas, 1 barrier | 4,782 |
| `all_quorums` | 1 | 1 | 2 replicas, any change of the voters | 101,925 |
| `reconfiguration` | 1 | 2 | 2 replicas, from {r0} to {r1} | 18,896 |

The generated C++ alone runs these. It identifies a state by a 64-bit hash.

| Feature | Terms | Entries | Also | States |
|---|---|---|---|---|
| `three_terms` | 3 | 1 | | 3,539,362 |
| `two_entries` | 2 | 2 | | 8,790,963 |
| `split_votes` | 2 | 1 | Several candidates per term | 516,464 |
| `unsigned_tails` | 1 | 3 | | 3,688,625 |
| `restarts` | 2 | 1 | 2 restarts | 3,169,617 |
| `signer_loss` | 2 | 1 | 2 restarts or losses | 26,278,599 |
| `snapshots` | 2 | 1 | 1 restart | 985,532 |
| `reads` | 1 | 1 | 1 barrier | 1,001,047 |
| `concurrent_reads` | 1 | 1 | 2 replicas, 2 barriers in flight | 652,595 |
| `reconfiguration` | 1 | 2 | From {r0, r1} to {r1, r2} | 441,323 |
| `denials` | 2 | 1 | 1 restart | 9,925,430 |
| `recovery` | 2 | 2 | Resumed from entry 1 | 73,518 |

Guided random walks run with 8 terms, 10 entries, 6 restarts and every feature but disaster recovery and rollbacks: 5,000 each with 3, 5
and 7 replicas, 5,000 in which {r0, r1, r2} changes to {r2, r3, r4}, and 5,000 with 3 replicas of which one is rolled back. Another 5,000 lift every `is_explored_*` bound.
A walk takes only enabled steps, makes faults rare,
and lets changing majorities act while the others stand still. A counterexample is shrunk before it is printed.

Every rule must fire: `load_recovery` and `load_earlier_recovery` in their search, and all others in the walks. Each mutant with a configuration must break a promise there.
