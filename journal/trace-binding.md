# Binding traces to the specification

## Problem

Every production step must be checked against the specification, live, at over 200,000 events a second, on seven machines with
no common clock.

## What others do

I read CCF's `tla/consensus/Traceccfraft.tla` and etcd-io/raft's `tla/README.md`.

- **CCF** writes one hand-made predicate per event (`IsRcvAppendEntriesRequest` and so on). An event does not determine the action,
  so a predicate offers alternatives, such as the handler alone or `UpdateTerm` followed by it, and TLC searches. Several events
  map to "unchanged". Lost messages need an extra action that drops a prefix of the inbox. The binding is a second specification
  of about 700 lines.
- **etcd** needs a build tag, and all nodes must write to one file on one machine to keep causal order. Its README gives a few minutes
  for 3,000 events, growing faster than linearly.

Both costs come from one cause: the event says less than the action.

## Options

| Option | Result |
|---|---|
| Search, with a model checker | Not built. The published rates are four orders of magnitude short |
| A hand-written C++ monitor | Not built. It would be a copy of the specification that nothing compares with the original |
| `murphi2c` | Not used: dense arrays, no range checks |
| One event is one rule with all arguments, and the checker is generated (chosen) | No binding file and no search. A rule without a `Step`, or the reverse, does not compile |

The generator splits each rule by naming conventions (`was_*`, `record_*`, `is_explored_*`), which it checks statically. So one
file gives the check inside the replica, the history check and the bounded model.

## Order without a clock

- **Merging by Lamport time** needs every stream to advance, so an idle replica would block all. Not built.
- **Demand-driven (chosen).** An event's history part runs once its cited event has run and its `was_*` guards hold. Rules are otherwise
  local, so every such order is a behaviour of the specification, and the model checker has covered it.
- **When is a waiting event wrong?** A timeout would raise false alarms. The validator polls instead: an event is written before its message
  leaves, so a poll that started after the receiver's event arrived, and reached the end of the sender's file, must have brought the
  cause. Offline validation uses the same rule, which is why it can run against a live cluster.

## Speed

The first version checked 3.6 to 3.9 million events a second on a real trace, on a host with a load average of 50. The profile was
flat except for decoding (28%) and Ed25519 (10%).

| Change | Events/s in alternating runs, same host |
|---|---|
| Decode into one reused record, and append to the digest buffer once per chunk | 3.6 to 4.2 million |
| Verify only the last seal of a trace, since each signs all before it | 3.8 to 5.2 million in the two quiet pairs; two other pairs were noise in the opposite direction |

docs/performance.md has the current figures.

## Found on the way

- The first real trace was rejected: a replica that had only received messages raised the Lamport time in the stamp of its last event.
- Checksums alone let a host edit a trace and repair them. Seals signed with the replica's key close that, at one signature per 4,096
  events. A keyed checksum per record was dropped, because the offline validator has no secret key.

## Clearing 5 million events a second

A trace with elections took 4.3 million a second, and the profile was flat: some 25 small functions, each a call. Position-independent code
inlines no function with external linkage. Medians of seven alternating runs on 1.75 million events; the host's other tenants moved
single runs by 30%, so only the last row is a clear gain.

| Change, cumulative | Million events/s |
|---|---|
| Before | 5.4 |
| `-fno-semantic-interposition` | 6.8 (5.2 against 5.1 in another round) |
| Differences of one or two bytes decode without a branch | 5.6 |
| Flatten the per-event path, move failures out of line, inline the tables' last-hit test | 8.1 |

A quarter of the decoder's samples were then vector loads of values that had just been stored one by one. The arguments are now copied
before they change, and that file is not vectorised. This was not measured alone.

## Making the replicas emit 200,000 events a second

Single runs of 4 s at 25,000 transfers/s, with one batch per frame. A frame is 8 events, and a read about 1.

| Transfers per frame | Reads/s | Events/s | p99 ms |
|---|---|---|---|
| 1 | 1,300 | 203,000, but only 23,500 transfers/s | 1,020 |
| 2 | 1,300 | 124,000 | 37 |
| 4 | 122,000 | 205,000 | 70 |
| 8 | 183,000 | 268,000 | 83 |

One transfer per frame needs 175,000 signature checks a second and has no headroom, so the benchmark uses 8 per frame and adds reads.
When small messages began to leave on the sender's thread, that first row fell to 8,400 frames/s, with the leader's replica thread at 98%. Frames
less than 500 us apart now go through the I/O thread, which coalesces them: 17,900/s. The program that replayed traces at a fixed rate is no longer needed, and was removed.

## Two mutants that the validator missed

- **A skipped log sync.** The event reported what the caller believed. It now also carries the index that the log store itself last synced.
  A store that omits the system call would still pass; the simulator's power losses cover that.
- **`expired` for a transfer that history holds.** No step described the answer. Now a search that finds nothing is `confirm_absence`,
  and `answer_expired` must follow it. The second event is derived from the answer as it is finished, not recorded beside the decision, since a bug
  in the decision would skip it.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Rules, events and code

A rule, its event (`Step::name`) and the method `Consensus::name` that records it have one name. The event's arguments are
the rule's parameters after `self`. `Consensus` only changes state; the callers in `src/protocol/` decide when.
Those of the last six rules are in `src/service/`, and call through `AnswerSteps`. Two more rules, `answer_read` and
`issue_receipts`, accept the traces of release 1.0.0. `roll_back_signer` is a fault: a start with any signer state. Only the searches and the
simulator take it, and the validator rejects it in a replica's trace.

| Rule, event and method | The replica | In `src/consensus/` | Called from |
|---|---|---|---|
| `restart` | starts with intact signer state and an empty log | `consensus.cc` | `durable_signer.cc` |
| `lose_signer` | finds its signer state missing or stale | `consensus.cc` | `durable_signer.cc` |
| `suspect_signer` | has no volatile record, and is [unconfirmed](../docs/architecture.md#unconfirmed-replicas) | `consensus.cc` | `durable_signer.cc` |
| `confirm_signer` | counts in a bare majority again, because its nonce has committed | `consensus.cc` | `durable_signer.cc` |
| `vouch_for_signer` | does so on an operator's word | `consensus.cc` | `durable_signer.cc` |
| `load_configuration` | reads the genesis voters | `consensus.cc` | `replica.cc` |
| `load_recovery` | reads the checkpoint from which governors resumed the ledger | `consensus.cc` | `disaster_recovery.cc` |
| `load_earlier_recovery` | reads that of the recovery before, or that there is none | `consensus.cc` | `disaster_recovery.cc` |
| `save_signer` | has synced its signer state | `consensus.cc` | `durable_signer.cc` |
| `forward_nonce` | takes a peer's nonce in order to pass it to the leader | `consensus.cc` | `protocol_log.h` |
| `append_nonce` | as leader, appends the nonce of a replica whose signer state is lost or unconfirmed | `consensus.cc` | `protocol_log.cc` |
| `find_nonce` | finds its nonce in its log | `consensus.cc` | `durable_signer.cc` |
| `restore_signer` | votes again, because the others certified its nonce | `consensus.cc` | `durable_signer.cc` |
| `reject_message` | refuses a peer's message | `consensus.cc` | `messenger.cc` |
| `observe_term` | learns of a later term | `election_steps.cc` | `election.cc`, `heartbeat_handler.cc`, `protocol_log.cc`, `disaster_recovery.cc` |
| `step_down` | becomes a follower within its term | `election_steps.cc` | `leadership_handover.cc`, `heartbeat_handler.cc`, `protocol_log.cc`, `branch_resolver.cc` |
| `start_election` | stands in the next term | `election_steps.cc` | `election.cc` |
| `grant_vote` | chooses its one candidate of the term | `election_steps.cc` | `election.cc` |
| `send_vote` | sends its vote or its request, once that is durable | `election_steps.cc` | `election.cc` |
| `become_leader` | has a quorum of votes, and drops its unsigned tail | `election_steps.cc` | `protocol_log.cc` |
| `stage_quorum` | learns the voters of its next checkpoint | `log_steps.cc` | `protocol_log.cc` |
| `append_frame` | as leader, appends a frame | `log_steps.cc` | `protocol_log.cc` |
| `accept_frame` | appends a frame from a peer or from its disk | `log_steps.cc` | `protocol_log.cc` |
| `recheck_signature` | has verified a member's signature in that frame a second time | `log_steps.cc` | `protocol_log.h` |
| `sync_log` | has synced its log, as the log store confirms | `log_steps.cc` | `protocol_log.cc` |
| `lower_mark` | is released from an entry that can never commit | `log_steps.cc` | `protocol_log.cc` |
| `deny_checkpoint` | tells a peer that it lacks a checkpoint, and will never co-sign it | `log_steps.cc` | `branch_resolver.cc` |
| `abandon_checkpoints` | is released from checkpoints that no quorum can have co-signed | `log_steps.cc` | `branch_resolver.cc` |
| `truncate_log` | rolls back to a checkpoint | `log_steps.cc` | `protocol_log.cc` |
| `install_snapshot` | replaces its log by a committed snapshot | `log_steps.cc` | `protocol_log.cc` |
| `raise_mark` | promises to hold a checkpoint | `commit_steps.cc` | `certifier.cc` |
| `cosign_checkpoint` | sends its co-signature | `commit_steps.cc` | `certifier.cc` |
| `advance_commit` | has a certificate for its own checkpoint | `commit_steps.cc` | `protocol_log.cc` |
| `report_state` | has committed its ledger, and hashes a sample of that state | `commit_steps.cc` | `protocol_log.cc` |
| `attest_snapshot`, `attest_catalog` | signs the digest of a snapshot, or of a catalog of the archives | `commit_steps.cc` | `durable_signer.cc` |
| `start_barrier`, `answer_barrier`, `confirm_barrier`, `finish_barrier` | asks, answers, counts an answer, and has a quorum for a read | `read_steps.cc` | `read_barrier.cc` |
| `suspend_barrier`, `resume_barrier` | switches between its barriers in flight | `read_steps.cc` | `read_barrier.cc` |
| `answer_query` | answers a read | `read_steps.cc` | `answer_gate.cc` |
| `answer_status` | reports the status of a transaction ID | `read_steps.cc` | `answer_gate.cc` |
| `answer_pending` | reports submitted transfers as `pending` | `read_steps.cc` | `answer_gate.cc` |
| `confirm_absence` | has searched history in vain for a transfer from before the [final horizon](../docs/architecture.md#final-answers). If the search omitted a committed index, `horizon` is 0 and the step is illegal | `read_steps.cc` | `receipt_lookup.cc` |
| `answer_expired` | reports that transfer as `expired` | `read_steps.cc` | `answer_gate.cc` |
| `send_receipts` | sends receipts under one certificate | `read_steps.cc` | `answer_gate.cc` |
