# Python's client let debits overtake, and calls outlast their timeouts

**Found by** testers (models), in the cases below.

| What happened | Cause | Fix |
|---|---|---|
| A debit got AM04 after its funding's batch had timed out, or had failed to be signed | The failed batch left the stream, and its successor was signed as the first | A list, or a thread's asynchronous calls, is a `TransferSequence`. After such a failure none of it is signed again |
| A list executed out of order after the duplicate window had grown | A batch that looked expired by the client's clock and window left the stream | It leaves only once two replicas answer `EXPIRED` for its time and an unused reference |
| A call took two to five timeouts | A batch had the latest of its deadlines, and the wait for the queue had none | The deadline starts with the call, and a timer ends each transfer at its own |
| A repeated list blocked for a timeout per 32 transfers, and with it all other lookups | One thread continued after each failure | Each sequence has its own thread, and stops at a failure |
| A retry whose receipt was in an unreadable archive stopped all new payments | No batch could follow a refused attempt | Twice a second, a successor may follow it. Execution decides whether that is in order |
| A lost payment failed its whole list | The permanent error was retried, and given to a whole group | Two replicas confirm it per transfer, as `LostEntriesError` |
| 50,000 expired transfers never got their answers | One read per transfer | 256 per read |
| All threads verified an updated history file | No lock | One thread verifies each version |
| `timeout=math.inf` ended the lookup thread; invalid strings raised foreign errors | No bound, no check | Both are checked at the interface |

Limiting a batch to transfers of similar deadlines would have needed no timer, but a token that takes longer than that interval per signature could then never keep up.

**Regression,** which a reviewer (a model) found. 2,048 payloads of 60 kB timed out on a healthy link of 28 Mbit/s, because a group's deadline ran while it waited for its own list.
The first fix restarted the timeout at each answer to the list only until a group entered the queue. A second tester (a model) showed that one group of 60 MB then still timed out at 13 Mbit/s.
Each answer now restarts it until the transfer joins a batch. An outage still ends the call after one.

**Tests.** `test_python_failure_order.py`, `test_python_deadlines.py` and `test_python_lost_payments.py`.

**Cost.** After one failure, transfers that do not depend on it fail too, and must be repeated. Lookups of different calls no longer share a read. A batch that looks expired costs two reads. A list took 29.8 instead of 27.2 µs of CPU time per transfer, as the means of three alternating runs on a busy host.
