# An unbounded proof, and one set of guards

## The problem

The searches stopped at 3 terms and 3 entries, and a counterexample to P2 lay one restart beyond them. Worse, `is_explored_*`
conjuncts did not apply to traces, and some of them held safety conditions. The validator accepted three unsafe runs that no search
could visit: voters that change A, B, A, B; `restart` straight after `lose_signer`; and a frame that spans a checkpoint.

## The guards

Going through every `is_explored_*` conjunct found more hidden assumptions: nonces are fresh; a vote is for a ballot that was
requested; all replicas resume from one checkpoint, load it before they vote, co-sign or read, and take no discarded frame; a status
below the snapshot is true. `lower_mark` also counted entries from before a recovery as superseded. Each is now a guard. The
replica's code needed no change.

| Decision | Options | Why |
|---|---|---|
| Keeping bounds honest | Forbid `is_explored_*` to read state; or require that constants can lift each | The first loses symmetry breaking and the other reductions. The generator now folds each conjunct with all `ENABLE_*` on, and refuses one that is not true |
| `restart` after a loss | Forbid it until `save_signer`; or list the states that the disk can hold | The first refuses a save that was not recorded, and a crash before the discard. The guard names three ranges of states. It also has upper bounds, so the search can use it as it is |
| Frames and joint quorums | New fields; or a `forall` over a sparse table | New fields would be zero in old checkpoints, and need exceptions. The `forall` needs no state |
| Old validator checkpoints | Freeze the layout; or version each field | Traces from genesis are pruned, so a refused checkpoint ends validation. Fields have versions, and the digest of each older layout is recomputed |

The freer `restart` grew the search with 2 restarts from 1.2 to 3.2 million states. Signer loss with 2 restarts has 26.3 million,
and the old fault appears only after 26.1 million of them, at depth 46. 200,000 guided walks did not find it.

After a power loss, the validator accepted any barrier answer of that replica for good. Ending that at the replica's restart would
be wrong, because an answer from the lost tail can be consumed later. The answer's citation decides instead. A verdict that returns to
`valid` would let a host hide steps, so the verdict on the whole history stays, and the current period gets its own.

The script that first replayed the three runs interprets the generator's syntax tree, and knows no quantifier. Its `for` drops a
`return`, so a guard written as a loop would have been true for the wrong reason, and a `while` over indexes is not constant work. A
quantifier node now also gives its finite expansion as `and` or `or`. The guards are unchanged, and each run is refused at its unsafe step.

## The proof

A prototype with z3's Python API proved 30 rules with fixed voters and no signer loss. It called a checkpoint viable while a
majority could still sign it. That definition does not extend: a restored replica can return to a lower term, so viability could
grow, and an entry that is not proposed yet has no quorum. The invariant now records in ghost state why an entry stopped being
viable, which only ever happens once.

Two expected lemmas were dropped, because working through the proof on paper gave schedules against them:

- "A certified checkpoint is viable." Under a joint quorum, a replica can deny a checkpoint, lose its signer, and co-sign it after a
  later one is certified. The invariant speaks of *decided* checkpoints, which were the highest of their term when certified.
- "A checkpoint follows the joint checkpoint that its voters come from." A deposed leader can end a change that a later term
  decided. Such a checkpoint can win neither an election nor a certificate, which needs two more clauses.

| Decision | Options | Why |
|---|---|---|
| Language of the invariant | Python, as in the prototype; or Murphi | In Murphi the explorer can evaluate it on reachable states. That gives counterexamples, shows each guard satisfiable, and cross-checks the translator |
| Sets | Predicates with a sort of majorities; or one uninterpreted sort with `contains_majority(members, voters)` | Only the second can store and compare voter sets |
| Solver interface | z3's API; or SMT-LIB text | Debian's z3 is too old, and text needs no binding |
| Hypotheses | All; or a list per obligation | With only its own clause, 287 of the first 563 obligations were proved. With all clauses, cvc5 had not finished searching after 4.5 minutes on 7 loaded cores. With lists, all take 35 s of CPU time |

Most lists are unsatisfiable cores from z3 5, which found them in about a minute; seven were written by hand. All failures on the way
were missing triggers or small missing facts. None was a fault in the protocol.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### How it works

| File in `spec/proof/` | Holds |
|---|---|
| `ghost.m` | Extra state that records the past, its updates, and two assertions about answers. No rule reads it |
| `invariant.m` | The inductive invariant, as Murphi functions |
| `lemmas.m` | Intermediate results for the solver |
| `hints.txt` | The hypotheses that each obligation needs. Generated |
| `sets.smt2` | Seven axioms about sets of replicas and majorities |
| `translator.py`, `loops.py`, `obligations.py`, `smt.py` | Symbolic execution of the generator's syntax tree. No rule is rewritten by hand |

The obligations say that the start state meets the invariant, that each rule keeps it and passes its own assertions, and that it
implies the invariants of `lemark.m`. The argument has five parts:

- **Viability.** An entry is viable until a leader is elected without it or a replica abandons it. A replica's mark covers each
  viable checkpoint that it has co-signed. The highest certified checkpoint of a term stays viable, so every later leader holds it.
- **Changes of the voters.** Between two checkpoints whose quorums need not intersect lies a certified joint checkpoint that shares
  voters with the lower one. Its signers defeat any election or read barrier that is based on the lower one.
- **Signer loss.** Whatever a replica promised before the loss precedes its nonce. A certificate for the nonce therefore defeats every
  ballot whose vote the replica can forget.
- **Rollback.** A stale replica is treated as one whose state is lost. Its votes and co-signatures are ignored, and every quorum that has them is one without them.
  As a candidate it needs votes that were granted to its current process, so it leads no term twice.
- **Disaster recovery.** The resume checkpoint takes the role of genesis.

### What it rests on

- **Reused replica IDs.** In the specification an ID is one replica for ever, and no rule gives it to another. A
  [new holder](../docs/governance.md) starts with an unused signer state, so from the first reuse on, after 64 replicas, a run does not meet the
  assumption above. With a fresh ID for each holder it would, provided that no holder counts toward a quorum that names an earlier one.
  The code ensures that by checking signatures against the named configuration, and by `get_ambiguous_replicas`. That argument is not proved, and
  neither the simulator nor the trace check tests it.
