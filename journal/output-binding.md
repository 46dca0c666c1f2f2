# Binding outputs to steps

## Problem

Events were recorded beside the decisions, not taken from what left the process. `answer_read` said only that some barrier had just
finished, and `issue_receipts` repeated the commit. A follower recorded the leader's root, and the signer signed any bytes. Of 16 bugs
planted in answers, execution, signature checks and storage, the trace checks caught none.

## Where the step is taken

| Option | Result |
|---|---|
| More arguments at each existing call | Not built. A new path can forget the call, and the answer can change after it |
| In the RPC server, from the protobuf message | Not built. It runs on several threads while a trace is one sequence, and the simulator does not run it. So the encoding stays unchecked |
| One gate that holds every client's callback (chosen) | The service cannot reach a client without it, and takes no answer step itself |

Receipts are built on pool threads. Returning each group to the replica thread for its step would add two handoffs to every
payment. So the step is taken first, for the commit's certificate. The pool thread derives the arguments again from each finished receipt,
and sends it only if they are those of the token. Any other receipt returns to the replica thread, where its own step fails.

## Reads

An event at each arrival would double the events of reads. The answer instead carries the highest nonce that had started when the read
arrived, and the commit index at which a later barrier finished. The table of finished barriers is in `history`: the replica prunes its
own tables after 16,384 to 32,768 steps, and a feed page can leave later than that.

My first guard required the state to reach the barrier for every answer. The upgrade simulation refuted it at seed 100: a final status
needs no barrier, and one finished while its search ran.

## State

| Option | Result |
|---|---|
| A checksum that each transfer updates | Not built. It is work per transfer on the replica thread, and covers the movements, not the balances |
| Snapshot digests only | Built, but the snapshot builder has its own copy of the balances, so they say nothing about reads |
| Three accounts per checkpoint (chosen) | Hashed after execution, and again at the commit through the readers' code. It finds a systematic error at once, and a single wrong account only by chance |

The second replica to report is not the wrong one, so a disagreement charges nobody. Its mutants showed that the simulator reported no
unattributed violation before the end of a run: "charged to nobody" equalled "nobody is excused".

Balances and references stay out of the trace, since a short hash of one can be guessed. The event holds the result of the comparison.

## Cost

On a host with a load average of 70 to 85. `validator.py check-profile --duration 8` at 25,000 transfers/s, median (worst) of three:
all checks take 2.32% (2.33) of the replicas' CPU time, of which the checks of answers take 0.72% (0.73). One run of
`validator.py speed --duration 8` validated 6.9 million events/s offline.

Verifying the signatures of every certificate again would, by estimate, add about 2%, so the gate verifies at most one in 20 ms.

## Mutants

22 new bugs in `tests/mutation` are each rejected at the expected step: 19 inside the replica, and 3 by the validator. The author of the
checks wrote them, so they show that each check works, not how many bugs escape.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Answers and signatures

| Output | What its steps check |
|---|---|
| Any read | Its state is committed and reaches `min_commit_index`. Unless the answer is final, a barrier started after the read arrived, and the state is at or beyond it |
| Balance | It equals the committed account |
| Status | By ID, it is the one that the log implies, or `invalid` for a resume checkpoint that the trace has recorded. By reference, it agrees with the references and leaves in memory |
| Receipts, also in feeds | Each leaf is one that was requested. Leaves and proof hash to the certificate's root. A quorum co-signed that root, and the replica has committed it. The signatures are verified again for at most one certificate in 20 ms |
| Feed page | Its entries ascend within its cursors. None is missing among the 16 next to each cursor and after the last entry, if they are in memory |
| `pending` | The first and last ID of each run name those transfers. On a follower, a checkpoint covers them |
| Co-signature | Its root is the one that this replica computed, and the one that the leader proposed |
| Members' signatures | A follower verifies a sample again before it co-signs: 4 at once, then one in 20 ms |
| Each commit | Ledger time and three accounts are as execution left them, and the same on all replicas |
| Snapshot attestation | Its entry is committed, and all replicas sign the same digest |

A pool thread sends a commit's receipts under one `send_receipts` step. A receipt that would yield other arguments goes back to the
replica thread, and takes its own step.

The server encodes an answer after its steps. Each of its threads decodes a sample of the responses again, 16 at once and then one in
20 ms. One that differs from its answer does not leave, and is an illegal `answer_query`.
