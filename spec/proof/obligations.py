"""The formulas whose validity proves that the invariant is inductive, and that it implies the promises."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from generator import syntax
from generator.conventions import EffectAnalysis, require, select_calls
from generator.parser import parse_specification

from proof import smt, translator
from proof.loops import LOOP_ANNOTATIONS, execute_loop
from proof.smt import Term
from proof.translator import Execution, create_symbols, get_sort

PROOF_DIRECTORY = Path(__file__).resolve().parent
START_NAME, THEOREMS_NAME = "startstate", "theorems"


@dataclass(frozen=True)
class Obligation:
    """`goal` must follow from `facts` and any of `hypotheses`, for all values of `symbols`."""

    step_name: str  # A rule, START_NAME or THEOREMS_NAME.
    name: str
    symbols: tuple[Term, ...]
    hypotheses: Mapping[str, Term]
    facts: tuple[Term, ...]
    goal: Term

    def get_title(self) -> str:
        return f"{self.step_name}: {self.name}"


def load_proof_text() -> str:
    return "".join((PROOF_DIRECTORY / name).read_text() for name in ("ghost.m", "invariant.m", "lemmas.m"))


def format_declarations(symbols: tuple[Term, ...]) -> list[str]:
    return [f"(declare-const {symbol.text} {symbol.sort})" for symbol in symbols]


def build_range_invariant(state: translator.State, scalar: translator.ScalarField) -> Term:
    keys = scalar.create_keys()
    return smt.build_forall(keys, translator.build_range_condition(state[scalar.path](keys), scalar.type))


class Proof:
    def __init__(self, specification: str) -> None:
        self.model = parse_specification(specification + load_proof_text())
        self.check_conventions()
        self.fields = translator.list_state_fields(self.model)
        self.state: translator.State = {
            scalar.path: partial(Term, ".".join(scalar.path), get_sort(scalar.type), is_declared=True)
            for scalar in self.fields
        }
        self.invariants = self.translate_claims("invariant_", self.create_execution(), {})
        self.lemmas = self.translate_claims("lemma_", self.create_execution(), {})

    def check_conventions(self) -> None:
        analysis = EffectAnalysis(self.model)

        def list_nodes(code: object) -> list[object]:
            names = analysis.find_effects(code).called_functions
            return list(syntax.walk_nodes([code, [self.model.functions[name] for name in names]]))

        has_for_loop = any(isinstance(node, syntax.For) for node in list_nodes(self.model.rules))
        require(not has_for_loop, "lemark.m", "the prover cannot translate a `for` loop in a rule")
        for name, function in self.model.functions.items():
            for node in list_nodes(function) if name.startswith("track_") else ():
                if isinstance(node, syntax.Assignment):
                    variable = syntax.get_root_variable(node.target)
                    require(variable.name == "ghost" or not variable.is_global, name, "write only ghost")

    def create_execution(self) -> Execution:
        return Execution(self.model, dict(self.state), execute_loop)

    def translate_claims(self, prefix: str, execution: Execution, bound: dict[str, Term]) -> dict[str, Term]:
        """Returns the functions whose name has `prefix`, quantified over their parameters outside `bound`."""
        claims = {}
        for name, function in self.model.functions.items():
            if name.startswith(prefix):
                parameters = [parameter for parameter in function.parameters if parameter.name not in bound]
                symbols, range_condition = create_symbols(parameters, "any.")
                claim = execution.call_function(function, bound | symbols)
                body = smt.build_implication(range_condition, claim)
                claims[name] = smt.build_forall(list(symbols.values()), body)
        return claims

    def format_prelude(self) -> str:
        """Declares the state before a step. Its values are in range, which each step must preserve."""
        cursors = (annotation.get_cursor() for annotation in LOOP_ANNOTATIONS.values())
        lines = ["(set-logic UFLIA)", (PROOF_DIRECTORY / "sets.smt2").read_text()]
        constants = (translator.GENESIS_VOTERS, translator.CONSTANTS["MAX_RESTART_COUNT"])
        lines += format_declarations((*constants, *cursors))
        for scalar in self.fields:
            keys = scalar.create_keys()
            value = self.state[scalar.path](keys)
            lines.append(f"(declare-fun {value.symbol} ({' '.join(key.sort for key in keys)}) {value.sort})")
            lines.append(f"(assert {build_range_invariant(self.state, scalar).text})")
        return "\n".join(lines)

    def list_step_names(self) -> list[str]:
        return [START_NAME, THEOREMS_NAME, *(rule.name for rule in self.model.rules)]

    def list_obligations(self, step_name: str) -> Iterator[Obligation]:
        if step_name == START_NAME:
            return self.list_start_obligations()
        if step_name == THEOREMS_NAME:
            return self.list_theorems()
        return self.list_rule_obligations(next(rule for rule in self.model.rules if rule.name == step_name))

    def list_start_obligations(self) -> Iterator[Obligation]:
        execution = self.create_execution()
        ghost = next(variable for variable in self.model.variables if variable.name == "ghost")
        execution.execute_block((syntax.Assignment(ghost, None), *self.model.start_state), {})
        is_empty = smt.build_equality(translator.GENESIS_VOTERS, translator.ZERO_VALUES[smt.REPLICA_SET])
        for name, goal in self.translate_claims("invariant_", execution, {}).items():
            yield Obligation(START_NAME, name, (), {}, (smt.build_not(is_empty),), goal)

    def list_theorems(self) -> Iterator[Obligation]:
        promises = {
            promise.message: self.create_execution().evaluate_expression(promise.condition, {})
            for promise in self.model.invariants
        }
        lemmas = self.translate_claims(f"{THEOREMS_NAME}_lemma_", self.create_execution(), {})
        hypotheses = self.invariants
        for name, goal in (self.lemmas | lemmas | promises).items():
            yield Obligation(THEOREMS_NAME, name, (), hypotheses, (), goal)
            if name not in promises:
                hypotheses = hypotheses | {name: goal}

    def list_rule_obligations(self, rule: syntax.Rule) -> Iterator[Obligation]:
        """The guard is the one that traces must meet: it lacks the is_explored_* conjuncts."""
        execution = self.create_execution()
        parameters, range_condition = create_symbols(rule.parameters, "step.")
        symbols = tuple(parameters.values())
        guard = (range_condition,) + tuple(
            execution.evaluate_expression(conjunct, dict(parameters))
            for conjunct in rule.conjuncts
            if conjunct not in select_calls(rule.conjuncts, "is_explored_")
        )
        hypotheses = self.invariants | self.lemmas
        for name, goal in self.translate_claims(f"{rule.name}_lemma_", execution, parameters).items():
            yield Obligation(rule.name, name, symbols, hypotheses, guard, goal)
            hypotheses = hypotheses | {name: goal}
        if ghost_update := self.model.functions.get(f"track_{rule.name}"):
            execution.call_function(ghost_update, parameters)
        execution.execute_block(rule.body, dict(parameters))
        ranges = [
            build_range_invariant(execution.state, scalar)
            for scalar in self.fields
            if execution.state[scalar.path] is not self.state[scalar.path]
        ]
        execution.add_check("values stay in range", smt.build_and(*ranges))
        for check in execution.checks:
            yield Obligation(rule.name, check.name, symbols, hypotheses, guard + check.facts, check.goal)
        for name, goal in self.translate_claims("invariant_", execution, {}).items():
            if goal != self.invariants[name]:
                yield Obligation(rule.name, name, symbols, hypotheses, guard + execution.facts, goal)
