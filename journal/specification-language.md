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
