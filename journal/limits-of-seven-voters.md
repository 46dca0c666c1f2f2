# What one key holder among seven voters can always do

The ledger has seven replicas, issues a receipt for the signatures of any majority, and must work while any three are down. Three faults follow from that alone, whatever the protocol.
Each argument shows two runs that some correct replicas cannot tell apart, and that require different actions of them. B is the replica that misuses its key.

## A fork

Divide the six correct replicas into X and Y, three each, and delay all messages between them.

1. In one run B is correct and Y is down. X and B are a majority, so they must issue a receipt for a transfer x at the next index.
2. In another B is correct and X is down. Y and B must issue a receipt for a transfer y at that index.
3. In the third, B behaves toward X as in the first run and toward Y as in the second. X and Y receive exactly what they received there, so they sign as they did, and both receipts verify.

Quorums of q among n voters overlap in 2q - n, and one of those must be correct. For seven that needs q = 5, which stops the ledger when the site with three replicas is lost, and is not a majority's receipt.
So the quorum stays. Eight voters have q = 5, survive the same three crashes, and cannot be forked by one key. With seven, the two certificates prove B's fault, and the audit names it.

## A stale read

Let X and B commit x, and let a client get its receipt. Another client, which does not know that receipt, then reads at Y. B tells Y that it has signed nothing new, and X's messages are delayed.
Y and that client see the run in which X crashed before x was sent, where Y and B are a majority and must answer without x. A confirmation by a second replica does not help, because all of Y agree.
A client that knows the receipt sends `min_commit_index`, which separates the runs. While X can be reached, the barrier waits for a fifth voter.

## A stop after several logs, while a replica is down

B leads, D is down, and B has sent log x to two correct replicas and log y to two others. Each of the four has co-signed its log. The fifth has neither. B then falls silent.

1. In one run D co-signed x before it went down. B holds four signatures for x, and has given a client a receipt.
2. In another D co-signed y, and a client has a receipt for y.

B delivers no certificate to a replica, and D's messages to the others were lost, so the five have the same state in both runs. Resuming on x loses a receipt in the second, on y in the first, and on neither in both.
The logs conflict, so no ledger has both. The five must therefore wait for D, or for governors to decide in a disaster recovery. Knowing that B is bad does not help, since the receipt verifies all the same.
Signatures of D that a client or B could present would decide it only in the run in which they exist, and their absence proves nothing.

`tests/known_issues/test_compromised_replica.py` shows the fork and the stop. `test_the_ledger_resumes_when_the_replica_that_was_down_during_a_split_returns` shows that D's return ends the stop.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Limits

**With seven voters, the same split can make a read without `min_commit_index` stale.** If the key holder commits with three replicas and denies it
to the other three, who cannot reach the first three, they see exactly what they would see if those had crashed. Reads must work
then, so no barrier can tell the two cases apart. Unlike a fork, this leaves no signature as proof, only the traces.

### Who caused a fork

| Evidence | Culprit |
|---|---|
| One term's leader proposed conflicting checkpoints | That leader |
| Two candidates were elected in one term | The replicas that voted for both |
| A checkpoint is certified in one term, and the next term's leader was elected without it | The one replica that both co-signed and voted |

If other terms lie between the certificate and the election, a leader on a third branch may have released an honest signer.
If several replicas co-signed and voted, the leader may have released them and asked for their votes afterwards.
Those replicas are listed as `suspects`; add the other replicas' directories to settle it.
