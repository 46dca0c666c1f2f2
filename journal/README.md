# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its
time. [docs/](../docs/architecture.md) describes the current product. Some entries end with "Rules in release 1.3.0": the thresholds and cases that the manual leaves to maintainers.
[The bugs](bugs.md) have an index of their own. [unreleased-features](unreleased-features.md) lists the entries whose code is only in the history.

## Data path

| Entry | Subject |
|---|---|
| [replicated-execution](replicated-execution.md) | Why every replica executes every transfer |
| [origins](origins.md) | Taking writes on every replica |
| [one-batching-interval](one-batching-interval.md) | How often groups, blocks and checkpoints close, and which handoffs were worth removing |
| [shared-blocks](shared-blocks.md) | Spreading batches from their origins, to relieve the leader's uplink |
| [overload](overload.md) | Goodput and latency beyond capacity |
| [flow-control](flow-control.md) | Replays in a stream, and admission by queueing delay |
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
| [slow-is-not-dead](slow-is-not-dead.md) | Timeouts that follow measured disks and links, and ledgers of 64 voters |
| [truncation-and-votes](truncation-and-votes.md) | Proving that a truncation or a vote is safe |
| [checkpoint-survey](checkpoint-survey.md) | Asking every voter before a new connection counts |
| [fork-proofs](fork-proofs.md) | Stopping the ledger when two certificates conflict |
| [one-protocol-version](one-protocol-version.md) | Running only beside the previous release |
| [limits-review](limits-review.md) | Attempts to refute the arguments that a known issue has no fix |
| [limits-second-review](limits-second-review.md) | A second review of those arguments, and of what is built |
| [equivocation-recovery](equivocation-recovery.md) | Recovering from a leader that sends several logs |
| [read-freshness](read-freshness.md) | Reads while a replica misstates its log |
| [ledger-time](ledger-time.md) | Ledger time when a majority's clocks step |
| [confirmed-time](confirmed-time.md) | Final answers under clock steps and resets |
| [ledger-time-by-vote](ledger-time-by-vote.md) | One rule for ledger time, deadlines while it lags, and confirmed time across a recovery |
| [reconfiguration](reconfiguration.md) | Changing the voters, and the configuration history |
| [many-members](many-members.md) | Polls, signature tables and the history file with 2,000 members |
| [history-cache](history-cache.md) | A command's start after many governance changes |
| [governance-over-years](governance-over-years.md) | Small evidence, links outside the manifest, and reused replica IDs |
| [tls-identity](tls-identity.md) | TLS identity without a CA |
| [name-resolution](name-resolution.md) | Peer names and idle connections |

## Storage

| Entry | Subject |
|---|---|
| [log-write-path](log-write-path.md) | How the log writes and syncs |
| [signer-sync](signer-sync.md) | The second sync per checkpoint |
| [duplicate-window](duplicate-window.md) | Keeping references on disk |
| [permanent-key-store](permanent-key-store.md) | Keeping every key for good, and its cost at a billion |
| [execution-of-version-4](execution-of-version-4.md) | Letting execution decide whether a payment is new |
| [key-import](key-import.md) | Taking an existing ledger to format version 4 |
| [catch-up-time](catch-up-time.md) | Where the time of a catch-up and of a restart goes |
| [snapshot-certification](snapshot-certification.md) | How a snapshot is taken and certified |
| [sealed-segments](sealed-segments.md) | Old receipts from sealed segments |
| [certified-catalog](certified-catalog.md) | Adopting archived history, and sharing its verification |
| [storage-identity](storage-identity.md) | Detecting wrong archives and directories |
| [hung-storage](hung-storage.md) | Archives and disks that do not respond |
| [liquidity-queue](liquidity-queue.md) | Open payments, a scheduler without hidden state, and netting |
| [returns-and-recalls](returns-and-recalls.md) | A return proves its original with a receipt, and only partial returns use memory |
| [delegated-keys](delegated-keys.md) | Several keys per member, their offline proof, and four eyes with one token per file |
| [configuration-count-in-salts](configuration-count-in-salts.md) | How a final leaf shows the configuration of its opening, for exact payload verdicts |
| [open-payments-in-clients](open-payments-in-clients.md) | What changes once a receipt need not be final |
| [one-file-per-operation](one-file-per-operation.md) | Operations in one table, and undo and snapshots written once for all state tables |
| [memory-corruption](memory-corruption.md) | Checksums of the state in memory |
| [background-reads](background-reads.md) | Reads of history beside a backlog of payments, and why the spelling index stays |
| [leads-on-lost-data](leads-on-lost-data.md) | Suspected losses of data, and what became of each |
| [bucket-lifecycle-rules](bucket-lifecycle-rules.md) | A bucket's lifecycle rules are read |

## Clients, payments and proofs

| Entry | Subject |
|---|---|
| [payload-check](payload-check.md) | The reader compares a payload with its transfer |
| [client-origins](client-origins.md) | How a client selects a replica |
| [client-streams](client-streams.md) | How the libraries send checked transfers, and keep their signed order |
| [paused-streams](paused-streams.md) | Pausing streams instead of refusing requests, which failed |
| [replica-thread](replica-thread.md) | What wakeups, intervals and sends cost, and what limits the leader |
| [slow-leader-machine](slow-leader-machine.md) | Why a saturated leader compares its execution time with its followers', and why the replica thread has a higher weight |
| [window-without-spare-voter](window-without-spare-voter.md) | Why transfers waited for seconds after the loss of a site, and why the windows then grow |
| [drain-after-outage](drain-after-outage.md) | Why a client starts with a low window after an outage |
| [figures-of-a-development-tree](figures-of-a-development-tree.md) | Three sites between 1.3.0 and 1.4.0, with etcd, feeds and 2,000 members |
| [speed-of-version-5](speed-of-version-5.md) | Where the time goes in release 1.4.0, and what it reaches on three sites |
| [stolen-time](stolen-time.md) | Why the leader leaves a machine whose hypervisor withholds its processors |
| [three-sites](three-sites.md) | What limits real payments on separate machines |
| [where-the-time-goes](where-the-time-goes.md) | The stages of a transfer beside their limits, and why the slowest are slow |
| [slow-origins](slow-origins.md) | Clients leave an origin that is short of CPU |
| [shared-requests](shared-requests.md) | What a backlog waits for: copies and polls across clients, paced reads, and the origins' shares |
| [credits-and-balances](credits-and-balances.md) | Credits that cover slow commits, and confirming a busy balance from memory |
| [origin-backlogs](origin-backlogs.md) | The origins' windows under overload: jitter, equal rates, many members, and the suspected causes that were small |
| [client-backlogs](client-backlogs.md) | The C++ library's cost per receipt under a backlog: time slices, indexes, and cheap copies and polls |
| [client-copies-and-order](client-copies-and-order.md) | Three cases in which a C++ copy or poll lost its position, or waited for a request that got no receipt |
| [client-deadlines-of-retries](client-deadlines-of-retries.md) | Why a C++ retry took twice its timeout, and why a repetition got its own AM05 entry as a replay |
| [intake-under-overload](intake-under-overload.md) | What copies, polls and refusals cost an origin, their separate limits, and why a stream still starts over |
| [client-flow-control](client-flow-control.md) | The clients' window, gradual moves, open read attempts and the cost of the load generator |
| [client-batching](client-batching.md) | When the client library sends a batch |
| [request-cost](request-cost.md) | CPU time and packets of one request, a reconnect storm, and why TLS records and signing stay with libraries |
| [python-client](python-client.md) | The Python client and the browser verifier |
| [reference-identity](reference-identity.md) | Retries, reuse and the status of a reference |
| [reference-check](reference-check.md) | Paying once at any age, without a lookup or an archive |
| [payment-search](payment-search.md) | Indexing payment identities in history, and what stays of the checks of release 1.2.0 |
| [payment-file-reading](payment-file-reading.md) | Reading large payment files in bounded memory |
| [leads-on-payments](leads-on-payments.md) | The outcome of each suspicion about payment files, resends and statements |
| [held-references](held-references.md) | Unpaid and refused payments keep their references, and are not forgotten |
| [order-independent-matching](order-independent-matching.md) | A flagged payment stops its original whenever that arrives, and `expired` is final |
| [stateless-payment-tools](stateless-payment-tools.md) | Resends without markers or a database, and what that loses |
| [payment-fields-and-resends](payment-fields-and-resends.md) | Which ISO 20022 fields are honoured, and what counts as a resend |
| [member-feeds](member-feeds.md) | Feeds and statements |
| [push-feeds](push-feeds.md) | Pushed feeds |
| [postgres-export](postgres-export.md) | Exporting each entry exactly once, and counting rejections |
| [state-across-recovery](state-across-recovery.md) | Cursors and receipts from before a disaster recovery |
| [receipt-formats](receipt-formats.md) | Hashing and encoding of transfers |
| [proof-confidentiality](proof-confidentiality.md) | Hiding other payments from the holder of a proof |
| [verifier-rules](verifier-rules.md) | One set of rules for three verifiers |
| [outside-programs](outside-programs.md) | Load balancers, gRPC clients, schemas and mails; governance with thousands of members |
| [safe-defaults](safe-defaults.md) | Safe defaults of the scripts and the command line |
| [gateway-reports](gateway-reports.md) | Statements, the account list and camt.054 over HTTP, and load balancers |
| [java-library](java-library.md) | A client of the gateway that believes only receipts |

## Speed

| Entry | Subject |
|---|---|
| [bank-traffic](bank-traffic.md) | Measuring what banks send, on several sites |
| [baseline](baseline.md) | The first complete, untuned version |
| [release-figures](release-figures.md) | Every figure of release 1.0.0, with its hosts and commits |
| [figures-of-1.1.0](figures-of-1.1.0.md) | The one-host figures of release 1.1.0 |
| [interface-speed](interface-speed.md) | Files, the gateway, Python and the audit in 1.3.0, and what still limits them |
| [interface-speed-of-version-5](interface-speed-of-version-5.md) | Files, the gateway, Python and single requests in 1.4.0, beside release 1.3.0 |
| [python-backlog](python-backlog.md) | Backlogs, resubmissions, feeds and balances in the Python client |
| [one-host-comparison](one-host-comparison.md) | The new data path against 1.0.0 on one host, and a misbehaving member |
| [throughput](throughput.md) | The first tuning of throughput and latency |
| [write-path-cost](write-path-cost.md) | The write path's CPU cost |
| [cpu-per-transfer](cpu-per-transfer.md) | A replica's CPU time per transfer, against its roofline |
| [seven-machine-latency](seven-machine-latency.md) | The p99 at 200,000/s on seven machines |
| [single-signature](single-signature.md) | One signature per transfer |
| [signature-tables](signature-tables.md) | Verifying signatures with a table per key |
| [transfer-cost](transfer-cost.md) | The cost of one transfer on each replica |
| [execution-speed](execution-speed.md) | The cost of executing a transfer |
| [execution-thread](execution-thread.md) | Moving work off the replica thread |
| [serial-time-of-a-payment](serial-time-of-a-payment.md) | The cache misses of a payment with a UUID and an identity |
| [stalls-and-key-costs](stalls-and-key-costs.md) | Page faults and cache evictions that stalled commits, and the cost of the keys of version 5 |
| [audit-speed](audit-speed.md) | The speed of auditing one directory |
| [finality-across-recovery](finality-across-recovery.md) | Which final answers a disaster recovery can keep, and who confirms its time |
| [recovery-epochs](recovery-epochs.md) | Ordering disaster recoveries, and selecting a branch and its keys |
| [lost-ranges](lost-ranges.md) | Continuing without entries that a disaster has destroyed |
| [online-backups](online-backups.md) | Incremental backups of a running replica |
| [recovery-drills](recovery-drills.md) | Drills, and recoveries that a verifier did not know |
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
| [inferred-rollbacks](inferred-rollbacks.md) | Verdicts after a restore, an unreadable trace or a reused ID |
| [validator-lag](validator-lag.md) | The validator's lag through pauses and kills |
| [bounded-tails](bounded-tails.md) | A power loss that keeps the verdict |
| [violation-attribution](violation-attribution.md) | Which replica a violation is charged to |
| [overlapping-faults](overlapping-faults.md) | Overlapping faults, a power loss of real processes, and ThreadSanitizer's suppressions |
| [relaxed-tests](relaxed-tests.md) | The strict forms of six relaxed tests |
| [final-check](final-check.md), [final-check-of-release-130](final-check-of-release-130.md) | The counts of the final checks of releases 1.2.0 and 1.3.0, and what they left open |
| [changed-tests](changed-tests.md) | Independent checks of the tests that fixes have changed |
| [changed-tests-of-version-4](changed-tests-of-version-4.md) | An independent review of the fault tests that changed since release 1.2.0 |
| [changed-tests-of-flow-control](changed-tests-of-flow-control.md) | An independent review of later changes of tests, and of the removed known issues |
| [changed-tests-of-release-130](changed-tests-of-release-130.md) | An independent review of the last changes of tests before release 1.3.0, and the checks that were restored |
| [changed-tests-of-the-data-path](changed-tests-of-the-data-path.md) | An independent review of the tests that changed with paused streams and the liquidity queue, and of the AVX2 field multiplication |
| [changed-tests-of-version-5](changed-tests-of-version-5.md) | An independent review of the tests that changed since release 1.3.0, and of the 13 that were loosened before it |
| [intermittent-tests](intermittent-tests.md) | The causes of the tests that failed now and then |
| [earlier-bug-scripts](earlier-bug-scripts.md) | Which reproductions of earlier bugs pass, and why the others end in their setup |
| [stream-simulation](stream-simulation.md) | Checking the order of streams and `is_replay` in the simulator |
| [fast-ci](fast-ci.md) | A shorter CI |
