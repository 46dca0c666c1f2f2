# Several read barriers in flight

In 1.0.0 a read waited for the barrier in progress and then for its own, so up to two round trips. A replica also forgot silent peers
after 1.2 s without reads, and with a site lost the next read waited 150 ms for them.

| Option for the specification | Verdict |
|---|---|
| Give `finish_barrier` a nonce, and index all barrier state by it | Not built. The traces and validator checkpoints of 1.0.0 would need a second set of rules |
| One counter, where an echo confirms every earlier value | Not built. The proof's lemmas about `finish_barrier` would change |
| Keep one current barrier, and add `suspend_barrier` and `resume_barrier` | Chosen. Old traces are traces without the two steps, and the messages are unchanged, so it works during an upgrade |

The proof needed copies of four invariants and one lemma, whose hints are those of the originals. The cost is two events per overlapped barrier.
A barrier that finishes also serves the reads of earlier ones, so a lost message delays nothing while reads keep coming.
The validator keeps about 1 KB for each barrier that was suspended when its replica restarted or the voters changed.

## Status polls

A poll for a committed reference in the tables in memory skips the lookup in the stored references, and needs no job.
`pending` and `unknown` with a `created_at` still search history: a use that has just left the duplicate window can
match that time (reference-identity.md), and memory cannot exclude one.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Reads

Reads see committed state and are linearizable on every replica, without leases. The replica asks its peers, with a fresh
nonce, for the highest checkpoint that each has co-signed, and answers once its commit has reached a majority's replies, and
[one more](../docs/trust-model.md#reads) if there is one. Such a barrier serves every read that arrived before it, and starts within a millisecond.
Under load, it starts with the next co-signature, and its messages share the co-signatures' packets. The [probes](../docs/architecture.md#leader-placement) show which peers are silent, so
reads do not wait for a lost site.

`committed`, `invalid` and a page whose `last_index` is below the commit index are final, and need no barrier. A transfer that has committed since the last snapshot is found in memory by its reference.
