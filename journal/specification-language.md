# Why the specification is in Murphi

## Problem

One specification must be model-checked in CI, with packaged tools, and must also check every step of the running replicas. A second, hand-written
copy for the traces would be compared with nothing.

## Options

| Language | Assessment |
|---|---|
| TLA+ | CCF and etcd use it. Neither TLC nor Apalache was packaged in Debian or conda-forge, and TLC was too slow for live traces |
| Quint | It installs, but each exhaustive checker behind it is a separate download |
| Promela | It lacks functions, and its integers have 32 bits, whereas terms and indexes need 64 |
| **Murphi** | Chosen. Debian's `rumur` checks it, and its `murphi2xml` prints a syntax tree from which C++ can be generated |

## Measurements

These are from a prototype of 13 rules, which is not in the repository.

| | Generated C++ | Existing checker |
|---|---|---|
| Replay of synthetic events, without hashing or a comparison of states | 13 to 20 million a second | TLC: 11,000 a second |
| Search with three replicas, two terms and one entry | 2,743,949 states, 13 times as fast as Rumur | Rumur: the same count, at about 20,000 states a second per core |

The equal counts became the test of the generator. Rumur's own `murphi2c` could not replace the generator, since its arrays are dense and it checks no ranges.

## What it cost

- The generator is our code, and must be trusted or tested. [trace-binding](trace-binding.md) describes it.
- Murphi has no unbounded types, so a search covers only small bounds. In the prototype, that exhaustive search missed a commit of an older term's entry, which a guided walk
  found in 0.3 s.
- The prototype overstated Rumur's speed. On the real specification it explores 2,000 to 3,500 states a second ([model-checking-bounds](model-checking-bounds.md)).
- Rumur has no prover. The [proof](unbounded-proof.md) needed a second translator, from the same syntax tree to SMT.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Specification

| File | Holds |
|---|---|
| `spec/generator/` | The translation to C++, from the syntax tree that `murphi2xml` prints. The build runs it |

| File | Holds |
|---|---|
| `spec/proof/` | The inductive invariant, and the translation to SMT |

| File | Holds |
|---|---|
| `tests/model/` | The explorer over the generated C++, and the checks |

### Conventions

The generator enforces these, and refuses any Murphi construct that it does not know.

| In a rule | May use | Runs in |
|---|---|---|
| Ordinary conjuncts and statements | `replicas[self]` only | The replica itself, the validator and the searches |
| `was_*` conjuncts: "this message was sent" | `history`, with the rule's parameters as arguments | The validator and the searches |
| `record_*` statements, whose assertions are the promises with constant work per event | The same | The validator and the searches |
| `is_explored_*` conjuncts: bounds and feature switches | Anything, if the `ENABLE_*` constants can make the conjunct always true | The searches only |

So the searches and the traces have the same guards: with every bound lifted, a search takes exactly the steps that a trace may.

For traces, terms, indexes, roots and nonces have 64 bits. An array that they index becomes a sorted table in which an
absent element reads as zeros, and whose old elements are pruned. A `forall` over such a type visits the keys of one
table, and any other loop over it is refused.
