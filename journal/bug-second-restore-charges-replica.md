# A second restore, or an early copy, charged a correct replica

**Found by** a tester (a model), as two bugs.

**How it showed.** A machine was restored from an older snapshot, and then from a newer one. Or its trace was copied, it restarted, and the validator's checkpoint was copied last.
The replica was charged with "a process starts only once".

**Cause.** The reader's segment held another process, so it went back to the start of that process, which the validator had read before.

**Invariant.** Restores make a replica's history a tree of processes, and its directory holds one path. A reader meets those paths in any order, and no order gives a violation for a correct replica.

**Fix.** The validator records each *rewind*, where the reader goes to another branch. A process that it read before a rewind is skipped, as a lost tail. One that repeats within a branch is still charged.

That fixed both scripts, but not the invariant. The generated test and a reading of the code found more:

| Found by | What happened | Fix |
|---|---|---|
| Reading | An abandoned process came back after its effects were replayed, so its nonce looked used | A process that was cited before it arrived is late |
| Seed 114 | The same, if that citation was still open | The same |
| Seed 71 | A newer process was queued before an older one, and each waited for the other | A stall makes the events around a pending rewind late, and a gap |
| Seeds 792, 1694 | A late event with a false guard hid the rollback behind it, while another trace was judged | Late events pass before any is judged |
| Seed 2 | The checkpoint held a citation of an event after the end of a copy | That opens the copy's tail, as does an owed co-signature |
| Reading, seed 1489 | The validator stood in a segment without an event, which names no process | It reads that segment again |
| Reading | The closing seal of an early copy was applied to the checkpoint's later process | It applies only to a process without a lost tail |
| Reading | A permit of the abandoned branch let the replica prune unread segments with the same numbers | No permit is sent until the stream has shown its position, and after a rewind until the next checkpoint |

**Wrong guesses.** For seed 71 I rebuilt the one waiting event, which failed if it also needed another replica's rollback. For seed 792 I blamed an old process's signer state, which can bound a newer rollback.
That was not its cause, but a rewind now ends a trace's completeness anyway.

**Cost.** The checkpoint has state version 5, which 1.3.0 cannot read. After a rewind, a stall can leave the replica's queued events with only the local checks. The verdict is then `partial`.
A validation from genesis has no rewind.

**What remains.**

- After a restore, the live validator starts with the process that holds its segment number. An earlier unread process of that branch is a lost window, which only an offline run checks.
- A file backup that copies the trace directory before the signer directory of a running replica is no snapshot. Its restore has the files of a host that removes synced events, and is charged.
- A checkpoint of 1.3.0 keeps a false violation. Remove it, as an unreadable one.

**Tests.** `GeneratedRestoreTest` restores, restarts and commits at random, while the live validator polls, times out and restarts. It validates copies of arbitrary times with and without the checkpoint, and requires that a forged commit at the end is charged by every reader.
`SnapshotPairTest` has the single cases, and `test_no_sequence_of_restores_charges_a_replica` runs such sequences on the programs.
