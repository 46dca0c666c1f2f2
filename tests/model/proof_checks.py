"""Checks that the proof in spec/proof is neither vacuous nor insensitive. CTest runs this file."""

import re
from dataclasses import replace
from functools import cache

import pytest
from generator.configuration import load_specification, load_toml
from generator.parser import parse_specification
from proof import smt
from proof.hints import is_proved, load_hints
from proof.obligations import PROOF_DIRECTORY, Proof, load_proof_text
from proof.solver import run_solver

from model.checkers import apply_edits, run_explorer

MUTANTS = load_toml("mutants.toml")
HINTS = load_hints()
RULE_NAMES = [rule.name for rule in parse_specification(load_specification({})).rules]
WALK_CONSTANTS = load_toml("configurations.toml")["walk_defaults"] | {"MAX_TERM": 4, "MAX_INDEX": 5}
WALK_VARIANTS = [
    {"GENESIS_VOTERS": 0b011, "TARGET_VOTERS": 0b111},
    {"ENABLE_RECOVERY": True},
    {"ENABLE_ROLLBACKS": True, "ENABLE_READS": False, "ENABLE_SNAPSHOTS": False},
    # With every feature enabled, a walk rarely reaches lower_mark.
    {"MAX_TERM": 3, "MAX_INDEX": 3}
    | dict.fromkeys(["ENABLE_READS", "ENABLE_SIGNER_LOSS", "ENABLE_SNAPSHOTS", "ENABLE_DENIALS"], False),
]
WALK_COUNT = 400
# A replica is a set with one member.
BIT_VECTOR_DEFINITIONS = """
(set-logic BV)
(define-sort ReplicaSet () (_ BitVec {replica_count}))
(define-sort Replica () ReplicaSet)
(define-fun empty_set () ReplicaSet (_ bv0 {replica_count}))
(define-fun no_replica () Replica empty_set)
(define-fun get_first ((members ReplicaSet)) Replica (bvand members (bvneg members)))
(define-fun intersect_sets ((left ReplicaSet) (right ReplicaSet)) ReplicaSet (bvand left right))
(define-fun complement_set ((members ReplicaSet)) ReplicaSet (bvnot members))
(define-fun add_replica ((members ReplicaSet) (replica Replica)) ReplicaSet (bvor members replica))
(define-fun contains_replica ((members ReplicaSet) (replica Replica)) Bool
  (distinct (bvand members replica) empty_set))
(define-fun count_replicas ((members ReplicaSet)) (_ BitVec 8) (bvadd #x00 {bits}))
(define-fun contains_majority ((members ReplicaSet) (voters ReplicaSet)) Bool
  (bvugt (bvmul #x02 (count_replicas (bvand members voters))) (count_replicas voters)))
(define-fun find_common_member ((left ReplicaSet) (right ReplicaSet)) Replica (get_first (bvand left right)))
(define-fun find_missing_member ((left ReplicaSet) (right ReplicaSet)) Replica
  (get_first (bvand left (bvnot right))))
"""


@cache
def get_proof():
    return Proof(load_specification({}))


def add_ghost_state_and_invariant(specification):
    text = specification.replace("startstate begin", load_proof_text() + "startstate begin clear ghost;")
    for name, function in parse_specification(text).functions.items():
        call = f"{name}({', '.join(parameter.name for parameter in function.parameters)})"
        if name.startswith("track_"):
            pattern = rf'rule "{name.removeprefix("track_")}".*?==> begin'
            text = re.sub(pattern, rf"\g<0> {call};", text, count=1, flags=re.DOTALL)
        elif name.startswith(("invariant_", "lemma_", "theorems_lemma_")):
            for parameter in function.parameters:
                call = f"forall {parameter.name}: {parameter.type.name} do {call} end"
            text += f'invariant "{name}" {call};\n'
    return text


def test_each_guard_holds_in_a_reachable_state_that_meets_the_invariant():
    """The generated C++ evaluates the invariant here, so this also checks the translator independently."""
    fired_rules = set()
    for constants in WALK_VARIANTS:
        specification = add_ghost_state_and_invariant(load_specification(WALK_CONSTANTS | constants))
        result = run_explorer(specification, "walk", WALK_COUNT)
        assert not result.failure, result.format_counterexample()
        fired_rules |= result.fired_rules
    assert fired_rules == set(RULE_NAMES)


@pytest.mark.parametrize("rule_name", RULE_NAMES)
def test_solver_finds_no_contradiction_in_the_premises_of_an_obligation(rule_name):
    prelude = get_proof().format_prelude()
    for obligation in get_proof().list_obligations(rule_name):
        # A new leader drops no checkpoint and no term, so its loops have no iteration.
        if rule_name == "become_leader" and obligation.name.endswith("after an iteration"):
            continue
        hint = HINTS.get(obligation.get_title(), [])
        assert not is_proved(prelude, replace(obligation, goal=smt.FALSE), hint), obligation.get_title()


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_breaks_the_induction(name):
    proof = Proof(apply_edits(load_specification({}), MUTANTS[name]["edits"]))
    prelude = proof.format_prelude()
    edited_rules = [rule.name for rule in proof.model.rules if rule not in get_proof().model.rules]
    for step_name in edited_rules or [MUTANTS[name]["rule"]]:
        for obligation in proof.list_obligations(step_name):
            if not is_proved(prelude, obligation, HINTS.get(obligation.get_title(), [])):
                print(f"{name} breaks {obligation.get_title()}")
                return
    pytest.fail("the mutant is proved")


@pytest.mark.parametrize("replica_count", range(1, 9))
def test_set_axioms_hold_for_bit_masks(replica_count):
    bits = " ".join(f"((_ zero_extend 7) ((_ extract {bit} {bit}) members))" for bit in range(replica_count))
    definitions = BIT_VECTOR_DEFINITIONS.format(replica_count=replica_count, bits=bits)
    text = (PROOF_DIRECTORY / "sets.smt2").read_text()
    axioms = re.findall(r"\(assert \(forall \(([^\n]*)\)\s+\(! (.*?):pattern", text, re.DOTALL)
    assert len(axioms) == text.count("(assert")
    for bindings, body in axioms:
        query = definitions + bindings.replace("(", "(declare-const ")
        for name in re.findall(r"(\w+) Replica\)", bindings):
            query += f"(assert (= {name} (get_first {name})))"
        assert run_solver(f"{query} (assert (not {body})) (check-sat)") == ["unsat"], body
