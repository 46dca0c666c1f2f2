# Archives and disks that do not respond

## Problem

With one of two directory archives blocked like a hard NFS mount, all 24 lookup threads ended up waiting for it, so default payments
and even feeds of local data stopped. A blocked read of the leader's duplicate window stopped writes for 9 s, while its heartbeats continued.

## Archives

A blocked file system call cannot be cancelled, so each call runs on another thread that can be abandoned.

| Option | Verdict |
|---|---|
| One timeout | At 10 s it exceeds the clients' timeouts, and at 0.5 s a slow archive is never readable |
| Ask both archives at once | Doubles the requests, which S3 charges for |
| 0.5 s for each archive, then the full timeout for those that were slow | Chosen |

After a timeout the archive is stalled, and reads skip it. The blocked call ends the stall when it returns. It may never return, so the archiver
probes at intervals of an eighth of the stall's duration, which blocks about 80 threads in a week (computed).

An archive that took 0.4 s for each read was never stalled, and stayed the preferred one. A feed of 5,000 entries then timed out after 30 s,
against 0.3 s from the other archive. So a read of over 0.1 s now makes the next one try the others first. Two slow archives alternate.

## The leader's disk

| Signal for resigning | Verdict |
|---|---|
| A frame has been on the pool for too long | A frame of 1,024 retries on slow disks exceeds any such limit on every leader, so it would never commit |
| One read has taken too long | A slow background read, which nobody waits for, would cause an election |
| Both | Chosen |

A handover waits for the pending frames, and the blocked one is among them, so the leader resigns instead and names its successor.

The replica thread could reach the disk in two ways: a status query repeated its lookup there if a snapshot had made it stale, and the
archiver read catalog pages under a mutex that each tick takes. Both are gone.

## Governance

Each account held a copy of its owner's blocked flag, so a change visited all accounts. The flag is now in one record per owner, and the
table lists the accounts that have a debit cap.
