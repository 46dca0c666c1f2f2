# After an outage, clients start with a low window

## Problem

On three sites that complete 135,000 to 160,000/s in a surge, the backlog of an outage of 10 s drained at 55,000 to 100,000/s, also without resubmissions.
For two or three seconds, the origins had no queue, and the clients' threads were busy for a third of the time.

A log of some clients' windows showed why. A window had no limit before its first refusal, so 2,000 clients sent a backlog of 250,000 batches at once.
The origins admitted a few thousand each, and refused the rest with their longest retry delay, 1 s. All clients then paused together. Many resumed with a limit of one batch, which grows slowly after a refusal, and not at all by replays.

**Wrong guesses:** that the load generator had too few threads, although eight instead of four changed nothing; and that [the clients of one origin](client-origins.md) had all moved to its neighbour, which one run did show.

## Options

| Option | Judgement |
|---|---|
| Every new stream starts low | A failover would cost a client with 2,000 open batches eight more round trips |
| Shorter retry delays | The refused uploads and their resends would remain |
| **A stream starts with four batches if transfers have waited for 1 s** | Chosen. The limit doubles in each round trip while the origin reports no queue, and expires after 2 s like any other, so slow disks keep their rate |

## Result

An outage of 10 s at 25,000/s, in alternating runs:

| Resubmissions | | Receipts in the best second | Mean rate of the drain | Longest wait, s |
|---|---|---|---|---|
| None | Before | 76,000; 111,000 | 67,200; 88,300 | 15.3; 14.1 |
| | After | 150,000; 142,000 | 101,900; 106,100 | 13.3; 13.5 |
| Every 300 ms | Before | 100,000; 74,000 | 83,000; 63,800 | 17.5; 18.7 |
| | After | 127,000; 111,000 | 87,300; 86,200 | 15.6; 16.4 |

The mean includes the tail, in which only the two largest members have a backlog. They are in one site, and an origin serves about 45,000/s, while the origins of the other sites idle. Spreading a member's backlog over remote origins was not built.
