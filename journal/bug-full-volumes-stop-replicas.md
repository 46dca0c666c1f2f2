# Full volumes stopped replicas and their starts

**Found by** a tester (a model), on small tmpfs volumes, in three ways:

- A snapshot was larger than the free space at the reserve. All replicas exited together, and again at each start.
- While the validator was down, the traces filled their volumes. A majority exited, and could not start.
- Another file filled two of three data disks while frames were in flight. Both replicas exited at their next log segment.

**Cause.** The reserve was only a threshold on the data volume's last measured free space. Every write that then found none was fatal.

**Invariant.** A write that finds no space is repeated, and writes are refused before that.

| Option | Result |
|---|---|
| Measure before each write | Another program can take the space in between |
| Make a snapshot's build repeatable | The images of accounts and tables change in place, and a copy costs as much as the state |
| Let every write wait | No replica exits, but reads wait for the frames in flight, which no majority can store. And a waiting seal holds the lock that an eviction needs |
| Remove unvalidated traces | The validator would charge the replica, rightly |
| Chosen: waiting, with a preallocated reserve file | The log, the signer and the trace shrink that file in steps, and then wait. Snapshots wait without it. History keeps its own retries |

A log segment that cannot be preallocated grows with its records, and trace segments shrink down to 64 KiB. The last 32 KiB of a reserve file are for the pruning permit, without which no trace could be removed.
The trace and signer volumes have thresholds of their own, relative to their size, since the default of 512 MiB would refuse all writes on a small one.
The data volume's threshold follows an estimate of the next snapshot. That is no bound, and a start forgets it: the waiting covers the rest.

**Review.** A second tester (a model) found three defects in this fix:

| Defect | Cause | Fix |
|---|---|---|
| A replica that was restarted while it waited for trace space never started, although the validator had returned | The running replica had used the whole reserve file, and only a started one prunes | Half of the trace volume's reserve file, up to 2 MiB, is left for starts |
| After a sparse copy, the reserve file reserved nothing | Its size was taken for its allocation | Only its allocated blocks count |
| With 1.5 MiB free on the signer volume, a healthy replica recorded 39,000 events a second instead of about 300,000 | Below 2 MiB on any volume, the trace avoided its mapping | That threshold is at most the one at which the volume is low, and at least 128 KiB |

Streaming the trace before the start would cover any number of restarts. It was rejected because, after a power loss, the validator would take the unrecovered trace for a damaged one.
Reserving for starts on every volume was wrong too: the signer's new state file needs more than half of its reserve file.

**Cost.** Up to 32 MiB per volume. A sync that fails for lack of space still stops the replica, because Linux may have dropped its pages.
With a dead validator, reads alone fill the rest of the trace volume in the end, and the replica thread then waits. The simulator has no waiting writes.

**Tests.** `test_full_volumes.py` and `disk_space_test.cc`, on tmpfs. `test_exhausted_volumes.py` has the expected failures. The first seven tests also passed once on ext4 images. On Btrfs images of 26 to 58 MiB, four failed: in two a start did not finish, and in two the filled volume was never reported as low.
A reserve file that cannot grow has counted as a full volume since then, which also covers quotas. That was not run on Btrfs or with a quota.
