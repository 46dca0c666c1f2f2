# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its
time. [docs/](../docs/architecture.md) describes the current product.

## Data path

| Entry | Subject |
|---|---|
| [replicated-execution](replicated-execution.md) | Why every replica executes every transfer |
| [origins](origins.md) | Taking writes on every replica |
| [shared-blocks](shared-blocks.md) | Spreading batches from their origins, to relieve the leader's uplink |
| [overload](overload.md) | Goodput and latency beyond capacity |
| [origin-admission](origin-admission.md) | Overload control in the replicas |
| [packet-rate](packet-rate.md) | What sets the p99 on three sites, and how replicas send fewer packets |
| [data-path-review](data-path-review.md) | Defects that a review found in origins, blocks and shared co-signatures |
| [replication-topology](replication-topology.md) | The routes of frames between sites |
| [rpc-server](rpc-server.md) | Replacing gRPC's C++ library by nghttp2 on event loops |
| [server-threads](server-threads.md) | Threads, flow control and peer connections in 1.0.0 |
| [replica-structure](replica-structure.md) | One replica thread, level-triggered components and subscriptions |
| [replica-layers](replica-layers.md) | Splitting the replica into layers without call cycles |
| [concurrent-barriers](concurrent-barriers.md) | Several read barriers in flight |

## Elections, time and membership

| Entry | Subject |
|---|---|
| [leader-placement](leader-placement.md) | Where the leader runs, and how soon it is replaced |
| [leader-replacement](leader-replacement.md) | Replacing a leader that does not serve clients |
| [limits-of-seven-voters](limits-of-seven-voters.md) | Why one key holder can fork seven voters, make a read stale, or stop them while one is down |
| [leads-on-bad-replicas](leads-on-bad-replicas.md) | Suspected faults of handovers, catch-up and the adversary |
| [leads-on-outages](leads-on-outages.md) | Suspected outages and limits, and what became of each |
| [overload-elections](overload-elections.md) | Timeouts under overload |
| [truncation-and-votes](truncation-and-votes.md) | Proving that a truncation or a vote is safe |
| [equivocation-recovery](equivocation-recovery.md) | Recovering from a leader that sends several logs |
| [read-freshness](read-freshness.md) | Reads while a replica misstates its log |
| [ledger-time](ledger-time.md) | Ledger time when a majority's clocks step |
| [reconfiguration](reconfiguration.md) | Changing the voters, and the configuration history |
| [governance-over-years](governance-over-years.md) | Small evidence, links outside the manifest, and reused replica IDs |
| [tls-identity](tls-identity.md) | TLS identity without a CA |
| [name-resolution](name-resolution.md) | Peer names and idle connections |

## Storage

| Entry | Subject |
|---|---|
| [log-write-path](log-write-path.md) | How the log writes and syncs |
| [signer-sync](signer-sync.md) | The second sync per checkpoint |
| [duplicate-window](duplicate-window.md) | Keeping references on disk |
| [snapshot-certification](snapshot-certification.md) | How a snapshot is taken and certified |
| [sealed-segments](sealed-segments.md) | Old receipts from sealed segments |
| [certified-catalog](certified-catalog.md) | Adopting archived history, and sharing its verification |
| [storage-identity](storage-identity.md) | Detecting wrong archives and directories |
| [hung-storage](hung-storage.md) | Archives and disks that do not respond |
| [memory-corruption](memory-corruption.md) | Checksums of the state in memory |

## Clients, payments and proofs

| Entry | Subject |
|---|---|
| [client-origins](client-origins.md) | How a client selects a replica |
| [client-batching](client-batching.md) | When the client library sends a batch |
| [python-client](python-client.md) | The Python client and the browser verifier |
| [reference-identity](reference-identity.md) | Retries, reuse and the status of a reference |
| [reference-check](reference-check.md) | Paying once at any age, without a lookup or an archive |
| [payment-file-reading](payment-file-reading.md) | Reading large payment files in bounded memory |
| [leads-on-payments](leads-on-payments.md) | The outcome of each suspicion about payment files, resends and statements |
| [payment-fields-and-resends](payment-fields-and-resends.md) | Which ISO 20022 fields are honoured, and what counts as a resend |
| [member-feeds](member-feeds.md) | Feeds and statements |
| [state-across-recovery](state-across-recovery.md) | Cursors and receipts from before a disaster recovery |
| [receipt-formats](receipt-formats.md) | Hashing and encoding of transfers |
| [proof-confidentiality](proof-confidentiality.md) | Hiding other payments from the holder of a proof |
| [verifier-rules](verifier-rules.md) | One set of rules for three verifiers |
| [safe-defaults](safe-defaults.md) | Safe defaults of the scripts and the command line |

## Speed

| Entry | Subject |
|---|---|
| [bank-traffic](bank-traffic.md) | Measuring what banks send, on several sites |
| [baseline](baseline.md) | The first complete, untuned version |
| [release-figures](release-figures.md) | Every figure of release 1.0.0, with its hosts and commits |
| [one-host-comparison](one-host-comparison.md) | The new data path against 1.0.0 on one host, and a misbehaving member |
| [throughput](throughput.md) | The first tuning of throughput and latency |
| [write-path-cost](write-path-cost.md) | The write path's CPU cost |
| [cpu-per-transfer](cpu-per-transfer.md) | A replica's CPU time per transfer, against its roofline |
| [seven-machine-latency](seven-machine-latency.md) | The p99 at 200,000/s on seven machines |
| [single-signature](single-signature.md) | One signature per transfer |
| [signature-tables](signature-tables.md) | Verifying signatures with a table per key |
| [execution-speed](execution-speed.md) | The cost of executing a transfer |
| [execution-thread](execution-thread.md) | Moving work off the replica thread |
| [audit-speed](audit-speed.md) | The speed of auditing one directory |
| [audit-age](audit-age.md) | Audits and recoveries of an old ledger, and the execution model |

## Verification

| Entry | Subject |
|---|---|
| [bugs-found](bugs-found.md) | Bugs, and what found each |
| [leads-of-clients](leads-of-clients.md) | Leads about the clients, and what became of each |
| [leads-on-verdicts](leads-on-verdicts.md) | Leads about traces, verdicts and health, and what became of each |
| [simulation](simulation.md) | The simulator and mutants |
| [fault-suite](fault-suite.md) | The black-box fault suite |
| [bad-replica](bad-replica.md) | Testing against a replica that misuses its key |
| [specification-language](specification-language.md) | Why the specification is in Murphi |
| [model-checking-bounds](model-checking-bounds.md) | Making the specification searchable |
| [unbounded-proof](unbounded-proof.md) | The proof for any size, and one set of guards |
| [trace-binding](trace-binding.md) | Binding traces to the specification |
| [output-binding](output-binding.md) | Deriving steps from finished answers, receipts and signatures |
| [planted-bugs](planted-bugs.md) | An independent test of the trace checks, the proof and the anchor |
| [trace-anchor](trace-anchor.md) | Anchoring traces in the signer directory |
| [lost-trace-tails](lost-trace-tails.md) | Checking traces whose tails were lost to power |
| [lost-trace-verdict](lost-trace-verdict.md) | The verdict after a lost tail |
| [bounded-tails](bounded-tails.md) | A power loss that keeps the verdict |
| [violation-attribution](violation-attribution.md) | Which replica a violation is charged to |
| [overlapping-faults](overlapping-faults.md) | Overlapping faults, a power loss of real processes, and ThreadSanitizer's suppressions |
| [relaxed-tests](relaxed-tests.md) | The strict forms of six relaxed tests |
| [changed-tests](changed-tests.md) | Independent checks of the tests that fixes have changed |
| [stream-simulation](stream-simulation.md) | Checking the order of streams and `is_replay` in the simulator |

## Bugs of release 1.1.0

Each file named `bug-*.md` records one bug: who found it, how it showed, its cause, the fix with the attempts that failed, its cost, and its test.
[cost-of-version-3](cost-of-version-3.md) times the fixes together.
