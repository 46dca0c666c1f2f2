# The configuration count in a leaf's salt

## Problem

A payload's agents are compared with the BICs of one configuration. For a queued payment, that must be the one of its opening, but its final leaf looked like that of any transfer in a batch of several.
The verifiers [guessed from `created_at`](liquidity-queue.md#readers-that-overlooked-the-wait), and said `incomplete` if any possible configuration agreed. So a member could get a wrong agent past the gateway by
dating a batch before a change of BICs, which release 1.2.0 reported as a mismatch. An honest payment that had waited never got `match`, and one that was wrong at its opening could.

## Options

| Option | Why not, or its price |
|---|---|
| Always use the BICs of the final leaf | An honest message becomes a mismatch while it waits |
| The evidence and the feeds carry the opening's receipt | Nothing proves that a transfer had none, and a lost range can hold it |
| The opening's index follows the final leaf's fields | Users' own parsers of statements would fail on the first payment that has waited |
| The opening's index replaces the salt | Neighbours from one batch could guess the leaf |
| One bit of the salt says "has waited" | Still a guess after two changes |
| A count of fixed width in the salt | 7 bits leave 56 secret ones, and still need a value for "too many" |
| **A count in an Elias gamma code** | Chosen. Exact for every wait, with the layout unchanged |

| Changes during the wait | Secret bits |
|---|---|
| 0, and every plain transfer | 63 |
| 1 or 2 | 61 |
| 3 to 6 | 59 |
| 63 to 126 | 51 |
| 1,023 to 2,046 | 43 |

An open payment grows by 8 bytes. The three verifiers lost their search over earlier configurations and its 5 s of clock skew, and an evidence file has at most one more configuration.
The execution model checks the count of every leaf, so an audit finds a false one.

## Wrong guess

Rules version 2 does not imply format version 4: governors can activate it earlier, and a recovery from an old backup keeps it. Leaves are built from frames without a configuration, and the salts of
stored frames of version 3 cannot change. Refusing the activation would not have covered the recovery. So in that state execution sets `detail` to 1 in the frame's result, which asks for the code, at 1 byte per transfer. Frames of version 4 imply it.
