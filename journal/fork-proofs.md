# Stopping the ledger when two certificates conflict

## Problem

One misused key can fork seven voters. On 1.2.0, a side with a majority kept issuing receipts until someone audited both.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is a proof? | Two certificates, and a consistency proof that the longer tree has another prefix | Equal indexes only: the sides rarely place checkpoints at the same ones |
| Who builds it? | The longer side. A replica whose commit stalls broadcasts its certificate | Clients: they would fetch a consistency proof per certificate |
| Which proofs count? | Those after the latest disaster recovery, with a current replica among each certificate's signers | All that verify: a fork before the resume checkpoint would stop the ledger that was recovered from it |
| Where is it stored? | Beside the key | The data directory, which the host may edit |
| How does a replica stop? | `Messenger`, `Certifier` and `AnswerGate` refuse | Exiting: it could then tell no peer that returns later |

A wrong guess: clients first reported their latest certificate. After a move to the other side, that is one of the new side. They now report the one of a second earlier, and the last one of each term.

## Limits

`watch` saw the other side as an omitted transfer, and exited before its next report. It now shows its previous certificate to every replica for 3 s first.
A client keeps a proof only in memory. One that runs for under a second reports nothing. Sides that have committed different configurations cannot verify each other's later certificates.

## Changed tests

Three tests in `test_bad_replica.py` and the one in `test_diagram_mark.py` waited for ten forged certificates, which no longer arise. They now wait for `fork_detected`, and their load may end unanswered.
The audit test no longer waits for an election after the fork. The recovery test removes the proofs, so that one side can reach a later snapshot. Their checks of the audit, the diagram and the recovery are unchanged.

## A client whose own report stops the replicas

`watch` failed once in a full test run: it timed out after 60 s with "no majority confirmed". If the replicas stop before its first read on the other side, no answer reaches the check of certificates,
so the client held the proof and never reported it. A read that fails now ends with that proof. The test has a second case in which the replicas have already stopped.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Forks

Each replica compares the certificates of its peers and clients with its committed log, at most one per sender and election timeout. Two certificates conflict if their terms fall as their indexes rise,
or if the longer tree does not begin with the shorter one. A replica that has such a proof saves it as `<signer>/fork-proof`, and repeats it to its peers. From then on, also after a restart, it does not vote, co-sign or answer.

Both certificates must follow the latest disaster recovery, and each needs a signer that is still a replica. So neither a discarded branch nor the keys of removed replicas can stop a ledger.
Replicas of release 1.2.0 get no proof.
