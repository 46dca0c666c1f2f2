# Page faults in the mapped trace blocked the replica thread

**Found by** a tester (a model), on Btrfs and ext4 devices whose flushes took 0.6 s. Two to four leaders were deposed in a minute.

**Cause.** A sync write-protects the pages of a mapping. The next store faults, and waits for the device in `page_mkwrite`.

| Option | Why not |
|---|---|
| Always write from another thread | A kill would lose events that peers have seen. Waiting for that thread before each send puts a handoff on every payment |
| A journal in `/dev/shm` | The host can edit it, and an offline validation before the restart would lack its events |
| Prefault the pages from another thread | A sync protects them again at an unknown moment, and a waiting fault can hold the lock of the address space |

**Fix.** `TraceAppender` stores to the mapping while the disk is fast. After a slow sync or store, another thread writes with `pwrite`, and the replica thread waits at most 20 ms for it.
A kill during a longer stall looks like a power loss, whose tail the signer's backups bound. The streamer waits for that thread, or a complete answer could lack a cited event.

**Cost.** Two clock readings per event, and a handoff per event from a slow sync until eight fast ones. The first stall of a disk that turns slow still blocks the replica thread, and can cost one election.

**Tests.** `SlowTraceDiskTest`. They stall the other thread's writes. Only the tester's script has real faults.
