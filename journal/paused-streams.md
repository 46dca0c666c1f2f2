# Pausing streams instead of refusing requests

**Removed:** commit e2ae8b46 has this design, which [collapsed on three sites](three-sites.md#overload). Origins [refuse](flow-control.md#one-controller) again, and the tests below are restored.

**Problem.** Clients that never slow down got [30 to 60% of the capacity](client-flow-control.md#a-collapse-that-remains). In the first profile, 30,000 transfers/s caused 432,000 requests/s for 13,000 receipts.
The RPC threads used 2.0 of the 3 cores, at 4.6 us per request, and no function stood out. So the count of requests was the cause, and not their cost.
Each refusal made the client send its whole signed backlog again, of which only the first few were admitted.

## The design

An overloaded origin pauses the streams of the members above their share. Whenever its queue is short, it resumes one stream, and admits all of it. Members take these turns by virtual time.
The pause costs no answer, and so causes no request. If the oldest batches have timed out meanwhile, the others are refused once, and reservations keep the turn open until they are signed again.

| Option | Result |
|---|---|
| Only withhold HTTP/2 credit, and read in order | Not built. Every request would be read just after its timeout |
| A limit per member, as before | Not built. A stream's backlog then drains more slowly than it ages |
| Pause after a message | 18,000 admitted batches/s were cancelled. A new stream got 256 requests through |
| **Pause before a message** | Chosen. `Stream::handle_message_length` |
| A ticket counts for only 200 ms, so that a blocked member pauses no other | It admitted one backlog per 150 ms at any capacity. Old tickets now count as far as old ones depart |
| A member within its share resumes at once | At the start of a surge every member is, and one origin collected 11,000 batches |
| A queue limit of 50, 150 and 300 ms | 8,400, 12,300 and 10,800 receipts/s, in single runs. At 50 the origin idled while a client signed |
| **75 ms** | Chosen over 100 ms, with which `controlled_overload_spares_small_member` failed in 2 of 7 seeds, against none. That scenario is marginal in either design |
| Turns of three times the pause, so that most requests are fresh | Simulator: 442 against 432 receipts/s, and 407 against 418. Removed |
| No preference for old requests | 654 newer transfers passed one in the simulator, so it stays for requests without a position |
| A window that shrinks as soon as it is saturated | The same scenario failed in 5 of 21 runs, against 2. Removed |

Reads are now also paced while the origin is overloaded. Before, only a saturated `CongestionWindow` paced them, and polls took over the replica thread whenever admission kept that window empty. This was not measured alone.

## Measurements

Three replicas shared three cores, with one RPC thread each. `bank` traffic on 600 connections had 2,000/s, and a surge of 22,000/s for 9 s, with `--timeout 5`. The best seconds completed about 23,000.
The host was loaded: one build's rate varied by a factor of two, and the generator was often saturated. The pairs alternated, with one generator. The first of each row had a limit of 100 ms.

| Clients | Receipts/s in the surge, before | After |
|---|---|---|
| Without congestion control | 7,400; 13,300; 6,300; 9,100 | 12,600; 12,500; 16,200; 10,200 |
| With it | 13,100; 13,500; 15,700 | 22,500; 12,300; 15,500 |

Without congestion control, the replicas read 23,000 to 48,000 requests/s instead of 76,000 to 113,000. The smallest member's p99 was 0.8, 4.1, 0.6 and 2.7 s, against 1.1, 0.6, 1.3 and 1.5 s. **So that did not improve.**

`controlled_surge_keeps_goodput_of_ordered_streams` has a nominal capacity of 500/s. It gets 515, 48 without pauses, 468 without reservations, and 528 without the extended timeouts.
With a limit of 100 ms and a surge of 6 s instead of 4, it got 432, and 418 with 16 streams per member instead of 64.

## What remains

- **Resubmissions.** A pause of over 300 ms makes a bank resubmit on another stream, and that copy is admitted too. A quarter of the receipts were replays that had to be ordered for a successor.
- **The upload.** A resumed stream's expired requests are still received and decrypted. Socket calls, TLS and copies were most of the RPC threads' profile. A smaller HTTP/2 window would only delay that.
- **The start.** Overload is detected after 300 to 400 ms, when the first resubmissions and polls have begun.
- **Small members** wait behind the origins' windows, and a follower outside the quorum still lags and redirects. `DISABLED_controlled_overload_spares_member_that_ignores_redirects` shows the latter. Pacing the ledger by that follower was not tried.
- **Three mechanisms.** `CongestionWindow` and the credits are unchanged, and the code grew by about 330 lines.

Wrong guesses: that a pause makes the excess free, and that the cap of 1 MiB on the window's floor caused the origins' tail at 70,000/s. Their queues were long only where ordering had stalled too.

## Changed tests

| Test | Change and reason |
|---|---|
| `AdmissionControllerTest`, `StreamAdmissionTest` | Rewritten for pauses. The tests of retry delays are gone with them. `AdmitsOlderRequestsFirst` moved, with another workload, and an overload may take 700 ms to end instead of 500 |
| The `controlled_*` scenarios and `slow_disks_cause_no_refusal` | They count pauses instead of refusals, with the same limits. Their requests have a fixed network delay, which keeps a stream in order |
