# Hiding other payments from the holder of a proof

## The problem

A creditor recovered another customer's payment from its own evidence file in 7 s, by hashing guesses until one matched the
first sibling in the batch's tree. Rows of a CSV file have consecutive references, one time and no payload, so only the
creditor and the amount are unknown. We listed every hash that a party can hold:

| Hash | Guessable in format version 1? |
|---|---|
| Siblings in the batch's tree, its root, and the signature over the root | Yes |
| A ledger leaf of the same batch, in a receipt, range proof, statement or consistency proof | Yes. The party's own leaf gives the commitment, term, time and debtor sequence; the other creditor's sequence is a small number |
| A ledger leaf of another batch | No. Its commitment covers a signature that the party has never seen |
| A payload digest | It appears only in the party's own leaves |

So both trees need secret entropy per transfer. A retry must stay the same transfer, and the clients of 1.0.0 must keep working.
They verify the member's signature whenever they fetch a payload, also for a payment from a newer client.

## Options

Only the last two rows were built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A salt in the payload, reference or `created_at` | It changes the transfer, so a retry from an old client gets AM05. Deriving it from the key fails after a rotation |
| One batch per creditor | No format change, but it reorders a file or needs a signature per transfer, at 54 to 79 us each |
| A skipped decoy transfer between real ones | No format change, but it doubles parsing and leaves the ledger's tree exposed |
| A salt inside the transfer digest, a commitment per transfer, or a new leaf field | Old verifiers reject the new evidence or receipts |
| Refuse the batch path to creditors | It would also cover old batches, but old clients could then fetch neither payloads nor evidence, and creditors would lose the proof of the signature |
| **Salts as extra leaves of the batch's tree** | Chosen. To an old verifier it is a batch of twice the size. The digest that identifies a retry is unchanged |
| **A salt in a leaf field that is otherwise 0** | Chosen. Verifiers do not check that field, and compact receipts already carry it. The leader draws one key per frame, so old clients' leaves get it too |

We first expected that the client alone could fix this. It cannot: nothing in a leaf is both chosen by the client and outside
the transfer's identity, except the signature.

The leaf's salt has only 64 bits. Confirming one exact guess takes 2^63 hashes on average, and each unknown field multiplies that.

## Cost

CPU time per transfer for batches of 256 with 1 KB payloads, in 12 alternating runs on a heavily loaded AMD EPYC:

| | Version 1 | Version 2 |
|---|---|---|
| `parse_batch`, on pool threads | 666 to 955 ns, median 809 | 881 to 1,211 ns, median 1,077 |
| `make_transfer_body`, on the replica thread | 9 to 12 ns | 16 to 29 ns |

A frame and a batch each grow by 16 bytes. Sealed leaves and compact receipts also hold the salt. A batch of one transfer has neither salt.

Commit dac2771 hashed the salts and tree nodes in vector lanes. It took 1,049 to 1,596 ns against 881 to 1,148, so the next commit removes it.

## Activation

`rules_version` needs a governance decision, which operators can forget. Instead, the peers' hello, whose version range 1.0.0 already
tolerates, announces the format version. The leader writes the lowest announced one.

It must not fall back when a replica is down after a restart, so the log's version is a lower bound. The first attempt used only
committed frames. A scenario with a power loss showed that the last certificate need not be durable, so the last frame counts too.

A replica that never connected kept even a new ledger at version 1. So the first frame considers only the replicas that have connected.

Clients read the active version from each response. Trying version 2 and falling back on a refusal would let a later batch overtake a refused one.

## What remains exposed

Entries from before the activation, and the batch path of clients that still sign version 1. Their hashes are signed and cannot change.
