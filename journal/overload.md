# Goodput beyond capacity

## Problem

With origins, a leader kill at 25,000/s no longer started a collapse. Overload from all members still did. At 240,000/s of `bank`, goodput fell from 66,000/s
in the first second to about 3,000/s, and was under 10,000/s for the next 8 s after the surge.

## Steps

Single runs of 10 to 13 s on three sites at 160,000/s, with resubmissions and polls, 100,000 accounts, and the leader in site a. The first second gave 52,000 to 73,000/s in the first five.
The mean includes that second and the drain.

| Change | Mean goodput/s | What the profile showed next |
|---|---|---|
| None | 15,900; 13,800 | A replica received 130 to 180 MB/s, and refused 75 to 89% of the batches. Clients spent a sixth of their host on scanning unanswered batches. Each poll searched every recent segment |
| A client window by Little's law; polls skip recent segments; reads slow down with the replica thread | 28,800 | A batch that timed out freed its slot, so nearly expired batches cycled through the window. Fast replays opened it. A cancelled batch got `not_leader`, which moved its client |
| A request holds its slot until the response; replays and refusals do not open the window; no redirection | 35,000 | Polls filled the leader's thread |
| Most of a large read request is refused while writes wait (3285c1f, 07b976c) | 45,200 | Clients gathered on the leader, whose own batches had no window. It sent 130 MB/s, and every frame waited behind that |
| Clients avoid the leader (84ed3d9) | 22,800 | They gathered there anyway, once the followers seemed to fail |
| The leader's own uncommitted bytes count against a window, and each origin's window covers its round trip (94ea40e) | 54,500; 64,100 on other machines | |
| The same, without avoiding the leader (ebe61e7) | 49,600; 59,300 | |

Avoiding the leader gained 8 to 10% in overload, in one run on each set of machines. At 50,000/s its p99 was worse on both (116 and 223 ms against 96 and 127), so it went.

## Options

| Option | Why not |
|---|---|
| Refusals alone | A refused batch has already used the network that replication needs |
| Newest first in the client's queue | A client's transfers execute in the order of submission |
| A fixed bound on the wait in that queue | It would fail transfers during an outage that their timeout covers, and bulk files. The bound applies only once transfers keep expiring while the ledger answers |

## Limits

- The window is in the C++ library. Another client that floods a replica gets flow control and refusals, and was not measured on three sites.
- A resubmission at another origin is verified and stored again.
- A poll of an open transfer still takes a job on the history thread.
- In these runs 12 to 21 generator processes reported a limit, so the storm was weaker than scheduled.

[origin-admission.md](origin-admission.md) continues from these limits.
