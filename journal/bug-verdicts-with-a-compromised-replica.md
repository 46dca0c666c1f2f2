# What the validator misses or misjudges with a compromised replica

The fault suite and the design of the bounded tails recorded these five limits.

## No trace is pruned after a violation: fixed

One bad replica can so fill every replica's trace disk, unless operators answer the alert.

**Attempt.** Replicas hard-linked their segments into a subdirectory at the first pruning after a violation, and then pruned as usual. That worked, but an independent tester (a model) of it noted that it broke the documented promise
that nothing is removed after a violation: only the segments present at that moment survived. I undid it. `test_violation_stops_pruning_and_outlasts_the_loss_of_the_checkpoint` checks the promise.

**Fix.** The same links, but pruning resumes only below twice the disk's reserve. So nothing goes while there is room, and the segments up to the violation never go.
Moving the later ones to the archives lost: a ledger may have none, and those events got only the local checks, whose results the checkpoint keeps.

## Only local checks after a violation: open

**Attempt.** I kept judging the guards across replicas after a violation, with the charged replica as an open gap. `AttributionFuzzTest` failed at its third seed: an edit of one trace got three replicas charged.

The illegal step, and the messages that are rebuilt for it, enter the history. Correct replicas that have acted on them then contradict it. A limit to later terms does not help, by reading: a key holder can write any future term into the history first.
The verdict is `invalid` by then, so the loss is only the name of a second bad replica. Expected failure: `test_second_bad_replica_is_charged_after_a_violation`.

## `valid` although a replica sent forgeries: reported

A refused forgery has no valid signature, so it proves nothing to a third party. Take a run in which r1 sends r0 a forged co-signature and omits that from its trace, and one in which r0 invents the refusal. The traces are the same, so a charge hits a correct replica in one of them.
A lower verdict without a charge is possible, but the project requires that forged messages never commit *and* that the traces of such runs pass validation. `valid` says that every step was legal, and a refusal is a legal step.
So the report lists the sender and the receiver of each refusal, and an alert fires. `test_report_names_the_sender_of_refused_forgeries` replaces the expected failure that asked for another verdict.

## A feigned power loss hides answers: open

A real and a feigned power loss leave the same files, and a real one must keep the verdict. So only a sync before each answer helps.

**Attempt.** A build synced the trace and the anchor after each step that answers a client. Three replicas on one overloaded host, two alternating runs of each build:

| | Without | With |
|---|---|---|
| Pipelined reads per second at one replica | 21,700 and 11,900 | 570 and 600 |
| p50 at 5,000 transfers/s | 25 and 19 ms | 49 and 40 ms |

It was not kept. It puts the replica thread behind the trace disk, and it stops only a host without the key, whose replica has checked each hidden answer itself. A key holder can omit an answer from its trace anyway, since no other trace cites it.
Holding the answers for a shared sync on another thread would cost less throughput; that was not built. Expected failure: `test_host_cannot_hide_answers_by_feigning_a_power_loss`.

## The wrong one of two replicas can be charged: no fix without signed messages

A sender that omits a message from its trace, and a receiver that invents it, leave the same traces. So a rule that names the bad sender in the first case names a correct one in the second.
To charge neither would leave every forged frame unattributed. To tell them apart, each message needs a signature that the receiver stores: 64 bytes beside an event of 22, and a signature and a verification per message. That was not built.
The report and the runbook name both replicas. Expected failure: `test_false_record_of_a_message_does_not_charge_its_supposed_sender`.
