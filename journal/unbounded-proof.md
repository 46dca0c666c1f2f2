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
