# Credits under slow commits, and balances of busy accounts

**Problem.** [Four collapses](shared-requests.md#on-three-sites) remained on three sites. Two had another cause than was suspected.
The runs here used five cores of one host at a load average of 70 to 200, so only counts and large differences mean anything.

## Slow commits

A request holds 4 KiB of [credit](flow-control.md#limits-per-party) plus its size until it commits. So 16 MiB admit about 3,200 single transfers per commit latency at one origin.
The largest member sends 5,800/s, and up to three copies of each. With commits of 1 s, the excess waited unverified and expired, and its successors were out of order.

The reproduction has two of three replicas with syncs of 80 to 600 ms for 8 s, and one member. At 5,000/s over 50 connections, half of the load completed, and the p99 was 7.0 s.
The host could not carry the copies of that rate, so the table has 30% of the rate, of the connections and of the credit: 13,500 transfers.

| Variant | p50 | p99 | Requests that expired unverified | Replays ordered |
|---|---|---|---|---|
| Before | 2.1; 2.2 s | 6.9; 6.8 s | 2,100; 4,100 | 2,000; 2,100 |
| **The credit grows with the quorum's sync time** | 1.5; 1.4 s | 2.3; 2.6 s | Under 150 | 18,100; 16,100 |
| Ample credit, by the setting | 1.4 s | 2.4 s | Under 150 | 18,200 |
| With that, a copy waits only if it is later than its original by the measured commit latency | 1.4 s | 2.4 s | Under 150 | 17,900 |
| With that, no copy waits while commits are slow | 1.4 s | 2.5 s | Under 150 | 17,100 |
| With that, a copy waits for as long as commits take | 2.0 s | 5.1 s | Under 150 | 2,300 |

The limits grow by their own size for each 50 ms of the sync time, up to six times, which bounds the memory while disks hang. With fast disks, nothing changes.
Releasing the credit when a batch leaves for the leader was not built: joined retries never leave, and nothing else bounds their memory.

**A longer `CopyDelay` cannot help.** If every copy waits, a call at time t is sent one commit after the calls of t - 300 ms. So 300 ms of calls complete per commit, and the delay grows without bound.
A bounded wait delays originals and copies alike. The copies remain: a slow ledger needs the capacity for them, until a successor can sign a predecessor of another stream.

## Balances

Two replicas rarely read a busy account at the same index, so the client read the receipts in between. Those come from the history threads, which have a low priority, and each needs its own proof.
A page that starts over 8,192 entries before the commit, which is 40 ms at 200,000/s, also counted as a feed's backlog. That is paced while payments queue, and its newest queries run first.

Now the client asks a further replica for the account at the newer answer's index. That replica reverts the movements of its latest frames, in memory. The receipts remain for old replicas, an index beyond
524,288 entries or 4,096 frames, and scans that would pass each committed entry over 256 times. If the newer answer is a bad replica's, the older one shows that its index is recent enough.

Three replicas on two cores, with `batched` at 70,000/s for 6 s, which exceeds their capacity, and 10,768 reads of balances:

| Variant | Reads' p50 | Reads' p99 | Reads missed | History queries that timed out |
|---|---|---|---|---|
| Before | 154; 166; 114; 70 ms | 4.1; 4.5; 4.6; 2.9 s | 23; 42; 21; 6 | 1,004; 927; 1,347; 583 |
| An account's page of the last 5 s is not paced | 84; 105 ms | 3.6; 2.9 s | 24; 1 | 722; 341 |
| **From memory** | 101; 62; 63 ms | 0.60; 0.35; 0.24 s | 0 | Under 150 |

The second row was not kept. Neither change has run on three sites. The trace checks do not cover `earlier`: a wrong one confirms nothing, unless another replica has given the same wrong balance. Python followed [later](python-backlog.md#balances).
A test context that never polls takes four replicas in turn, and a failed comparison now makes four requests. With a replica that forges balances, its 8 reads took over a minute, probably since every pair included that replica. Contexts that poll exclude the failed pair.

## Not changed

**Small members.** In the run on three sites, one of the two replicas in the site with twenty members was hardly an origin: it took a tenth of the other's requests. So those members shared a seventh of the ledger.
Admitting every member below an equal share of the log would lengthen the common queue until the other origins' windows yield that rate, by an estimate to 200 ms, close to the banks' timer.
So the windows of origins with few members must shrink in the same change, which needs runs on three sites.

**Clients that never slow down.** Both sides collapse. Three replicas on one core got a surge of 60,000 transfers from a generator on four.

| Congestion control | Requests | Refused | Answered with receipts | Receipts that reached the callers in time |
|---|---|---|---|---|
| With | 62,700 | 2,200 | 60,500 | 57,900 |
| Without | 321,000; 313,000 | 261,000; 254,000 | About 60,000 | 8,200; 8,300 |

In the last run the log grew by about 28,000 entries in 13 s, a third of the rate with congestion control. The generator, whose threads were saturated, then delivered under a third of those.
On three sites, the four smallest members of the site with six kept a p99 of 160 to 230 ms in such a run, so the ledger still served the streams that it had not refused.

Wrong guesses: that `CopyDelay` caused the first collapse, that the comparison of balances fails to converge, and that exempting its pages from pacing would suffice.
