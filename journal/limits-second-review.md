# Second review of the arguments that a known issue has no fix

[limits-review.md](limits-review.md) has already attacked all 14 arguments of the design's table, by reasoning only. This review, by an independent tester (a model), does not repeat those attacks.
It tests the first argument on processes, and compares each row's best possible result with the code and the documents. Only row 1 and the report of rows 33 and 34 were run. The rest is from reading.

| Row | Subject | The argument | The best possible result |
|---|---|---|---|
| 1 | Reverted replicas, while the other signers are silent | Stands only if no party presents a certificate. See below | The survey is built. A client's certificate is ignored, and a reply expires after 4.8 s even if its sender is still replaying |
| 3 | A complete clone of an archive | Stands only for a clone that is replicated until the switch | Built: the marker changes before each eviction, so the original counts as an outage when it returns |
| 4, 47 | Lost leaves | Stands only without a stored frontier or a member's receipt | Partly built. Governors sign `lost_ranges`, and the configuration report prints them. No replica component reads them, so replicas stay unhealthy, and an upgraded ledger never reaches format version 4. Nothing states which UUIDs can pay again |
| 11 | Release 1.0.0 on unguarded directories | Stands | Built: `min_peer_protocol_version` is the guarded version |
| 23 | A deposed leader's tail | Stands for one disk | Built: the entries are kept, and the proposal names the range |
| 24 | One key forks seven voters | Stands | Built. Sides with different configurations cannot verify each other's certificates, and `watch` can exit before it reports |
| 28 | One replica's false answer | Stands | Built: a second replica confirms. A `pending` ID still rests on one |
| 30 | Several logs while a replica is down | Stands | Built: the ledger waits |
| 31 | An omitted promotion or nonce | Stands for promotions, and is refuted for nonces | Demotion is built. Followers do not pass a nonce on |
| 33, 34 | Denied messages, and feigned power losses | A trade-off against latency, not an impossibility | Built: a violation names both replicas. No hash chain is signed, and traces still fill their disks after a violation |
| 43 | A majority's disks fill with a frame in flight | Refuted, unless space that was reserved in advance fails too | Half built. Health names the disks, but the leader still changes every few seconds, and no space is reserved |
| 50 | Overwritten bytes at the end of a log | Stands only if the signer directory is lost too | The stop is built. The decision does not use the signer's mark |
| 51 | A client knows only replaced replicas | Refuted where a stable address exists | A new history file works. Genesis has no stable address, and clients do not save the links that they have verified |
| 52 | Endless retries in `~Client` | Stands | Built: chains end at 100 requests, and branching ones at 100,000 |

## Row 1: a client's certificate can arrive in time

The argument says that the reverted and the lagging replicas have the state of a run in which nothing more committed. The first review adds that a client's receipt can expose the loss only after it.
That holds only if no other party speaks during the survey. A certificate proves itself, and it contains the co-signature that the reverted replica has forgotten.

Of three voters, r0 was reverted with its volatile record, r2 lagged, and r1 stayed down (`test_other_holders_of_certificates.py`, two runs of each case):

| The certificate is held by | Result |
|---|---|
| A running learner | No stale balance is served |
| A member, which sends it to r0 and r2 with `ExchangeForkReport` before any leader is elected | Both accept the call, and then elect a leader. The balance is 80 instead of 200 |

`ForkMonitor::compare_certificate` drops a certificate that is ahead of the commit index, whereas `Certifier` verifies a peer's and calls `check_freshness`.
Passing a client's certificate to the same code would stop the reverted replica. The libraries already send one to a replica each second, and would have to send it to every replica while no leader is known.
The limit would then need every holder of a certificate to be silent, clients included. Until that is built, the trust model should say that only replicas are consulted.
