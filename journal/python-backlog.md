# Backlogs, feeds and balances in the Python client

## Problem

The C++ library's cost per receipt grew with its backlog, and nobody had measured Python's. `benchmarks/python_backlog.py` does, with payloads of 500 bytes and a steady load of 35% of the peak.
All figures are single runs, with three replicas and the client on three cores of a host with a load average of 25 to 160. Peak rates vary by 30% between runs.

| The C++ library's cause | In Python |
|---|---|
| Timers that scan every batch | No. It has four batches in flight, and scans its queue only after a deadline has passed |
| Signing again after timeouts, and go-back-N | At most those four batches. Without resubmissions, an outage's backlog drained at 1.3 times the peak |
| Copies of transfers that have receipts | **Yes.** With a resubmission timer of 1 s, it drained at 0.23 to 0.27 of the peak |
| None | **The garbage collector** took 54 us per receipt, against 17 without a backlog. The queue's 16 MiB held up to 200,000 transfers |

## Changes

One thread, an outage of 10 s, a timer of 1 s and four threads of status polls. Each row adds to the previous one. The peak of these rows has no polls.

| Change | Share of the peak | CPU per receipt, us |
|---|---|---|
| None | 0.23 | 258 |
| A receipt answers the queued repetitions of its transfer | 0.44; 0.41 | 122; 157 |
| A future with one callback is one object instead of five, and a call does less | 0.56; 0.57 | 99; 100 |
| A queue of about 10,000 transfers | 0.70 | 81 |
| Without payloads: a queue of 200,000, and of 15,000 | 0.36, and 0.65 | 145, and 89 |

**A repetition stays in the queue.** C++ joins it to the open request. That request has an earlier position, so after a failure of the first call it could pass a funding that the second caller submitted in between.
In the queue it keeps its own position and deadline, and needs no new rule for failures. One that has joined a batch is sent, since its attempt may create the entry.

**The queue holds 8,192 transfers.** That costs a caller an earlier block in an outage. A callback that submits would then have deadlocked the workers, so the library's own threads never wait for space.

**That limit first broke the order of a loop.** A tester (a model) found it. In an outage, the limit blocked a loop of 15,000 calls until its funding timed out. The next call started another sequence, and its debit got AM04.
The limit now ends once the oldest unanswered transfer has used half its timeout, so the loop finishes and fails as a whole. Raising the error instead would end loops that release 1.3.0 never blocked.
A call that is still blocked when its sequence fails, as by the 16 MiB, does raise it. A loop that is running and not blocked at that moment continues with a new sequence, since its calls equal a retry.
The cost is that an outage of over half the timeout drains from the long queue again. The tests are in `test_python_backlog.py`.

**Callers yield before the queue's lock.** Sixteen busy threads got 17,000 transfers/s instead of 13,600, and 200 got 13,100 instead of 10,100. Those figures include the cheaper call.
A lock class that polls was tried first, but a `KeyboardInterrupt` inside its `__enter__` would leave it locked.

**`timeout_ms` is the batch's deadline.** The origin refused an attempt after 750 ms, and a refusal does not double the attempt's timeout, so a longer queue at the origin would refuse every attempt. That is from reading: under a fivefold overload, no attempt had that refusal.

**Each attempt still has a new signature.** That costs about 5 ms for each of at most four batches per failure. Repeating the bytes would need a second way through `StreamOrder`, for no gain that these runs could show.

## Result

The peak is that of the same threads and polls, without a backlog or resubmissions. Each cell has receipts/s, the share of that version's peak, and the CPU time per receipt.
None of these runs left a payment unanswered, or paid a thread's payments out of order.

| Case | Before | After |
|---|---|---|
| Outage, one thread, timer and polls | 3,400; 0.27; 246 us | 11,600; 0.83; 67 us |
| The same with 16 threads, each resubmission through the next of 4 clients | 3,300; 0.37; 266 us | 6,700; **0.77**; 123 us |
| Burst, 16 threads, timer and polls | 7,200; 0.93; 109 us | 8,400; **0.64**; 102 us |
| A burst of 4 s, 16 threads | | 6,400; **0.53**; 129 us |
| A burst of 4 s, one thread | | 10,100; **0.78**; 85 us |
| Outage, 16 threads, 4 clients, no timer | | 12,100; 1.14; 68 us |
| Outage, lists | | 23,600; 1.13; 35 us |
| Outage, 200 threads with blocking calls | | 2,500; 0.86; 342 us |

What stands in the way of 0.8:

- A resubmission costs the interpreter 35 us even if it is never sent, including the caller's own objects.
- Clients share nothing, so each sends a resubmitted transfer once, and each has its own queue. Sharing receipts would need a verifier and a commit index per process.
- In the bursts with 16 threads, the queue was not full, batches had 390 transfers, and nothing was resubmitted. So the threads contend with each other, with over one switch per transfer. Removing the futures' lock did not clearly change that, and the cause is unknown.

Wrong guess: that sending the copies was the whole cost. A first definition of the peak included resubmissions, and gave shares of up to 1.4.

## Feeds

Confirmed pages had doubled the work: both replicas' pages were hashed and parsed, with 24 calls of `read_raw` per leaf.
The second page now reuses the receipts of ranges with equal leaves, `parse_leaf` uses `struct`, and `RangeTree` works by levels instead of recursively. They were not measured apart.

| CPU per entry, us; two alternating runs | 1.2.0 | Before | After |
|---|---|---|---|
| A feed of consecutive entries | 50; 54 | 60; 60 | 23; 20 |
| One entry in three | 257; 255 | 275; 266 | 121; 113 |
| A list | 42; 42 | 42; 41 | 42; 43 |
| One future each | 41; 39 | 40; 41 | 37; 41 |

A list's 35 to 42 us are 10 for the caller, 5 for the signature's hashes, 12 for the receipts, and gRPC. No part is large.

## Balances

Python now confirms a busy account's balance [as C++ does](credits-and-balances.md#balances). Side by side under a fivefold overload, 7 of 61 reads compared receipts before, and none of 84 after.
The longest took 0.56 s and 0.45 s, so that run did not reproduce the waits of seconds. Replicas of 1.3.0 still need the receipts.
