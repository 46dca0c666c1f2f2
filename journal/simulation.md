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

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### The simulator

A seed selects 3, 5 or 7 replicas, their options, the latencies, the workload, and a subset of these faults:

| Area | Faults |
|---|---|
| Network | Loss, duplication, reordering, replay of old messages; symmetric, one-way and per-link partitions; one blocked connection; false disconnects |
| Process | Kill, pause, leader transfer; a crash inside any file call or after any trace event, also during a start |
| Power | Loss on one, some or all hosts, with torn and reordered unsynced writes, erased volatile records and lost trace tails. One host reverted to snapshots of its disk. An operator confirms the others at random, and a final bare majority |
| Clock | Jumps of the wall clock and the monotonic clock, up to 10 days |
| Disk | Stalled jobs, late completions, a full disk, hung reads, failed reads, writes and syncs |
| Data directory | Empty, old, a peer's, a corrupt byte, or a mix of current, old, truncated and missing files |
| Signer directory | Missing state, a restored copy, a damaged block |
| Archives | Outages, hangs, an unmounted volume, and the loss of one archive's objects |
| Configuration | Replicas are added, promoted, demoted and removed |

Some faults directly follow a rare step, such as a truncation. Three clients submit transfers, repeat them in new batches,
submit through followers, reuse references, open accounts, and read balances, statuses and feeds from any replica.

After the faults, exactly a majority is repaired, while the others keep failing or are cut off. That majority must commit
a write and serve reads within 30 simulated seconds. Then all replicas are repaired. Every transfer must get a final
answer, every replica must become healthy, and each must serve its share of the ledger's receipts. One seed in ten may
damage the directories of a majority. If it does, no progress is promised, so the run has no final ledger to compare
answers with, and gets only the checks that need none.

### What is checked

| Checker | Checks |
|---|---|
| The in-process check and the validator | Every step of every replica against the spec |
| `PromiseChecker` | Every receipt verifies and is a prefix of the final ledger. No read is older than an earlier receipt or read. Every status agrees with the final ledger at the answer's commit index. An expired transfer never commits. A feed has each entry once |
| `LedgerModel` | No entry breaks a rule on references, conditions or streams. Every outcome, sequence number and recorded balance is that of the [execution model](../docs/audit.md#what-it-checks) |
| `SimulatedCluster` | A term has one leader. Each co-signer of a receipt holds it on disk, also after a power loss, or has a damaged disk and is recovering. No replica stops without a disk fault, no correct message is rejected, and no correct replica is throttled or deposed by complaints |

The last three use neither the spec nor the traces, so they also find a bug that the spec shares with the code.

`--coverage` prints how often each fault, rule and rare path ran. With `--require-coverage`, a rule or a path in
`tests/simulation/coverage.cc` that never ran is a failure. The test suite runs 1,000 seeds that way, and 60 under
AddressSanitizer.

### Disasters

`lemark-sim --disasters` begins each seed with one or two disasters under load and random faults. The production audit and
salvage recover the ledger from a random minority of the disks, and the new replicas lose power while they start.

| After each recovery | |
|---|---|
| An entry that an intact survivor co-signed | Is kept |
| A receipted entry that is lost | Has a refused cursor and a refused certificate, and no other transfer has its ID |
| A certificate that the new history accepts | Is in the recovered ledger |
| Resubmitted batches | Execute at most once |
| The audit of all old and new disks | Finds no fork |

If no survivor and no archive has some frame before the snapshot, the new replicas cannot become healthy. They must then commit, serve each kept receipt that the proposal does not exclude, and settle no resubmitted transfer twice.
The seed goes on with a recovery from genesis, which gets the checks above.

`tests/unit/recovery` scripts particular disasters with the same checks.

`tests/integration/test_recovery_sequences.py` runs seeded sequences of four recoveries on real processes, each from arbitrary earlier disks, archives and histories. No later source may be dropped,
no revoked key may return, and intact files must pass the audit. `LEMARK_RECOVERY_SEED_COUNT` sets the number of seeds, by default 3.

### Conditions

`lemark-sim --queues` adds a client for each member that queues, cancels and amends payments. Each must end exactly once, caps must hold at every checkpoint, and each status and list must agree with the final ledger.
With `--disasters`, none may settle between a recovery and a resumption.
`tests/unit/queue` generates histories with suspensions, cap changes and disaster recoveries, in which the execution model predicts every entry of the scheduler.

`lemark-sim --conditions` adds a client for each member that pays UUIDs in [batches of versions 3 and 4](../docs/execution.md#conditions), mostly with a duplicate window of 2 to 5 s. It retries with any `created_at`, also after a receipt or an unchecked first attempt.
Some of its batches arrive up to two windows late and without their unsigned checks, as through a bad origin. Each UUID must execute exactly once. The test suite runs 300 seeds.

### What is not simulated

- Sockets, TLS, HTTP/2, threads and trace files. The tests of real processes cover them.
- Ed25519. Programs that link the simulator use a keyed hash, which still fails for a wrong key or message.
- Real processor time, so a run says nothing about speed. The backlog scenarios assign fixed `OperationCosts`. Their
  clients resubmit, abandon and poll on timers. Three times the capacity must leave 90% of the goodput, and the backlog must drain at 80% of the
  capacity after that, a burst, a leader kill and an outage.

### Mutants

`tests/mutation/protocol_mutants.toml` lists deliberate bugs as text substitutions. The build applies them to copies of the
sources, each behind a run-time selector, and links the copies into test programs only. A pattern that no longer matches
fails the build; change it to match the new source.

`protocol_mutant_test` runs each mutant's scenario with and without the bug, and requires this of its detector:

| `detector` | Requirement |
|---|---|
| `validator` | The validator rejects the expected rule, at the first event in which the two runs differ. A mutant with `diverges_earlier` may first cause legal steps, such as an election after a wrongly granted pre-vote |
| `in_process` | The same. The replica also halts at that event, and the final ledger agrees with every receipt and answer |
| `comparison` | The validator finds that two replicas disagree at the expected rule, and charges neither |
| `scenario` | Every step is legal, and the scenario fails with the expected message, as for a feedback loop under overload |

`execution_mutants.toml` lists bugs in execution, which the [execution model](../docs/audit.md#what-it-checks) must find.
`response_mutants.toml` lists bugs in the encoding of answers. `test_response_mutants.py` requires that each halts a real replica.

To mutate other code, write another table and link it into any program. The environment variable `LEMARK_MUTANT` then
selects the mutant:

```cmake
include(${PROJECT_SOURCE_DIR}/cmake/mutants.cmake)
lemark_add_mutants(lemark_example_mutants example_mutants.toml lemark_replica)
target_link_libraries(example_test PRIVATE lemark_example_mutants)
```

The target `lemark-mutant-sim` is `lemark-sim` with the protocol mutants. It shows how many seeds a bug takes to find.

### Storage

All file access goes through `FileSystem` (`src/io`). `SimulatedFileSystem` implements it in memory for tests: a power
loss keeps a random subset of the unsynced sectors, size changes and directory changes, and any call can be made to fail.
