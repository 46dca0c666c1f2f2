# Replacing a leader that does not serve clients

An elected bad leader could send heartbeats and drop every batch. Followers saw an idle ledger. The fix must cause no election
under overload, with full disks, or at the word of one member.

| Option | Verdict |
|---|---|
| Clients report the leader | One member could depose any leader |
| Rotate leaders on a timer | Costs a handover per period without any fault, and the bad leader still halts its share |
| A follower forwards one transfer as a probe | The leader serves only probes |
| Forwarded batches get priority | A member could jump the fair queue |
| A timeout per member, reset by any of its entries | A member fills its queue with retries, which leave nothing in the log, and so deposes a correct leader |
| Followers forward all of a client's batches, as one more flow of the fair queue (chosen) | A correct leader reaches each follower's oldest batch within one round of the queue |

The follower looks for the batch's bytes in its own log, and builds the receipts itself. So the leader has no answer to
lie with. A frame with a forwarded batch always ends with a checkpoint, since a frame of only retries is otherwise not stored.

A follower that stopped following at its own timeout would weaken the quorum whenever a minority is wrong, and the six
timeouts would rarely overlap. So it only complains, and all distrust the leader when a majority does.

Thinking as the adversary gave four variants, each now an attack:

| Attack | Without the countermeasure |
|---|---|
| `ignore_clients_across_terms` | Winning a new term each second restarts the timeout. It now belongs to the leader, not the term |
| `freeze_ledger_time` | Every transfer executes as "in the future", which is a valid result. A follower does not accept it for a time that its own clock has passed |
| `refuse_clients` | The client believes a permanent error and never reaches a follower |
| `feign_overload` | Own entries make the ledger look busy. That only stretches the timeout, from 4.8 to 19 s |

A leader that commits each oldest batch just in time stays. Telling it from an overloaded one needs a promise of throughput.

## Floods

| Option | Verdict |
|---|---|
| Measure each peer's time on the replica thread | Preemption on a busy host, and execution that a message happens to trigger, would be charged to correct peers |
| Charge fixed estimates per message (chosen) | Deterministic, so the simulator shows that no correct peer reaches the limit |

A throttled peer's messages still cost a task each, so the server also holds their receive credit, which stops the connection.
The limit gave a bad leader a new tool: changing a follower's relay in every heartbeat would make that follower flood a correct
relay with subscriptions. Relay changes are now limited too.

## A shorter handover

The message delays on the critical path, from the last frame to the first commit of the successor:

| Step | Before | After |
|---|---|---|
| The last commit | 2 | 2 |
| A heartbeat and its reply show that the successor has the log | 2 | 0: its co-signature shows it |
| The handover message | 1 | 1 |
| The votes | 2 | 2 |
| The first heartbeat, and the subscriptions | 2 | 0: followers subscribe at the handover message |
| The first commit | 2 | 2 |

The client used to reach the successor too early, was refused, and then backed off, polled and probed again. The successor
now accepts the probe and queues batches while it stands. The syncs are unchanged: two per commit, and one each for the
candidate's vote and the voters'. Sending vote requests before the candidate's own sync would save about 1 ms, and was not done.
Scenario `handover_takes_seven_message_delays` pins the count.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### A leader that does not serve clients

1. An origin watches its own log for each batch that it has sent to the leader. A correct leader gives every origin a share, so the
   batch gets its turn under any load.
2. If its oldest batch is not ordered, the origin passes it to the other followers, and each sends it too.
3. A follower complains 16 election timeouts (4.8 s) after it sent the batch, or four times as long while it sees a load that another
   leader would not remove: checkpoints that commit slowly, a slow link, or a backlog or late timers of its own. If the log is at its limit of uncommitted entries, each ordered batch restarts that time. A follower whose disk is
   nearly full does not complain. Once a majority complains, they elect another leader (`leader_ignored_clients`).

A leader could also hold ledger time back, so that every transfer is in the future. A follower complains once the leader's frames have,
for 64 election timeouts, refused transfers that its own frames would have executed.

| The leader omits | A follower complains |
|---|---|
| Snapshot markers or attestations | After 32 election timeouts without a new snapshot, in which four are overdue by its own `snapshot_interval_*` settings, and it has built all that were marked. A correct leader whose own builds fall behind hands over sooner |
| A governance proposal, such as a freeze | Once it has passed the proposal on three times, and 16 election timeouts after the first. It passes on each proposal that a client repeats, and a promotion once the learner has caught up and has the whole history |
| The nonce of a rebooted replica | The same. A replica asks the followers to pass its nonce on after three election timeouts |

Load extends these times fourfold too. `lemark governance` sends each attempt to every replica. The freeze of a suspended member has no receipt, so two replicas must confirm it.

A client whose origin is the leader itself first moves to a follower.
