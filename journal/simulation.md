# Simulation and mutants

## Cost of a seed

100,000 seeds must be practical, so the aim was 50 ms each.

| Change | CPU per seed |
|---|---|
| A keyed hash in place of Ed25519, before snapshots, history and the validator were simulated | 68 ms |
| With those three | 83 ms |
| Keys derived by a hash too, and libraries initialized before the fork | 72 ms |
| OpenSSL's PEM decoder memoized; it was 18% of a run, since every restart loads the key | 51 ms |

These are single runs on a loaded 32-core machine. Real Ed25519 was not measured. Reconfiguration and more faults were added
later, and raised the cost again.

The replacement defines libsodium's symbols in the executable. A second implementation of `crypto/signature.h` was the
alternative, but it would break at link time whenever that header gained a function.

Each seed runs in a forked process. Threads would be cheaper, but a failed `LEMARK_CHECK` or an endless loop would end the
whole search without naming its seed.

## An oracle without the spec

Every answer carries the commit index that it was read at. So the checker needs no search for a linearization: it requires
that index to be at least every index that any client had seen, and at the end compares the answer with a model of the final
ledger at that index. The final ledger comes from receipts alone, so the checker knows nothing of the storage format.

## A clean run proves little

The first 12,000 seeds with snapshots and history found no bug in the replica. Stricter checks and more kinds of fault then
found six. With a progress limit of 7 s, the one slow seed was a real bug. Asking a random replica for each old receipt had
hidden a replica that never repaired its history.

The mutants measure the search. Of the first 34, the random simulation found 31 within 200 seeds. Two of the others need a
forged message, and `late_sync_counts` needs a delayed completion across a truncation. Their scenarios find all three.

## The run of 100,000 seeds

Seeds 1 to 100,000 ran once each, at about 90 ms of CPU per seed, but on two commits, and two failed.

| Commit | Seeds | Failures |
|---|---|---|
| 2aa9666 | 30,001 to 80,000 | Seed 72815: an election that nobody could win. The next row's commit fixes it |
| 74c5e78 | 1 to 30,000, and 80,001 to 100,000 | Seed 84194: a false alarm, in [bugs-found.md](bugs-found.md) |

No seed gave a wrong answer or lost a receipted transfer. A second run, on the code of 913ed0b alone, passed 99,999 in under 6 minutes on
32 cores. Seed 64818 was a real bug.

Of the later passes, the first three shared the host with other work and were not completed. The failures are in [bugs-found.md](bugs-found.md).

| Commit | Seeds | Failures |
|---|---|---|
| 66938e1 | From 1 to beyond 69,262 | 69262 |
| d845aeb | From 1 to beyond 25,945 | 7326, 8291, 17935, 25945 |
| 0239872 | 1 to 5,000 | None |
| 5c6dbcf | 1 to 100,000 | 76181, a false alarm, and 88301, a wrong status |
| bd463a9 | 1 to 100,000 | None |

## Mutants

| Option | Verdict |
|---|---|
| `#ifdef` or run-time switches in the production source | Clutter, and one mistake from shipping |
| One patch and one build per mutant | About 35 links and as many compilations in each test run |
| Substitutions on copies of the sources, behind a run-time selector | Chosen. One extra program, and all mutants run in under a second |

The price is that a refactoring breaks a pattern, and with it the build. That happened within minutes of the first commit.
The alternative, a mutant that silently stops applying, is worse.

"The first illegal step" needs evidence that does not come from the validator. The simulator is deterministic, so the test
runs the scenario with and without the bug, and requires the rejected event to be the first in which the runs differ. For a few
mutants a legal step differs first, because pre-votes are not steps of the spec; the table marks them.
