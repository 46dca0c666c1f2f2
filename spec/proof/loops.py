"""The Hoare rule for the loops of cut_log. Each lowers a cursor, and clears an array above it."""

from dataclasses import dataclass

from generator import syntax
from generator.syntax import SpecificationError

from proof import smt
from proof.smt import Term
from proof.translator import (
    ZERO_VALUES,
    Execution,
    FieldReader,
    Indexes,
    Reference,
    Scope,
    create_symbols,
    list_state_fields,
)


@dataclass(frozen=True)
class LoopAnnotation:
    cursor_field: str
    array_field: str
    invariant_name: str  # A function of invariant.m.

    def get_cursor(self) -> Term:
        return Term("cursor." + self.cursor_field, smt.INTEGER)


# By the loop's condition.
LOOP_ANNOTATIONS = {
    "replicas[self].checkpoint_index > index": LoopAnnotation(
        "checkpoint_index", "checkpoints", "is_checkpoint_cursor"
    ),
    "replicas[self].last_term != term": LoopAnnotation("last_term", "runs", "is_run_cursor"),
}


def build_state_equality(left: Execution, right: Execution) -> Term:
    """Fields with the same index types share one quantifier."""
    equalities: dict[tuple[Indexes, Term], list[Term]] = {}
    for scalar in list_state_fields(left.model):
        variables = [syntax.Variable(str(number), index) for number, index in enumerate(scalar.index_types)]
        symbols, range_condition = create_symbols(variables, "key")
        keys = tuple(symbols.values())
        equality = smt.build_equality(left.state[scalar.path](keys), right.state[scalar.path](keys))
        equalities.setdefault((keys, range_condition), []).append(equality)
    return smt.build_and(
        *(
            smt.build_forall(keys, smt.build_implication(range_condition, smt.build_and(*formulas)))
            for (keys, range_condition), formulas in equalities.items()
        )
    )


def execute_loop(execution: Execution, loop: syntax.While, scope: Scope) -> None:
    condition_text = syntax.format_expression(loop.condition)
    if condition_text not in LOOP_ANNOTATIONS:
        raise SpecificationError(f"the loop `while {condition_text}` has no annotation in proof/loops.py")
    annotation = LOOP_ANNOTATIONS[condition_text]
    cursor = annotation.get_cursor()
    if any(cursor.text in fact.text for fact in execution.facts):
        raise SpecificationError(f"a rule may run the loop `while {condition_text}` only once")
    entry, cursor_path = execution.copy_execution(), ("replicas", annotation.cursor_field)
    assert isinstance(scope["self"], Term)
    self_indexes = (scope["self"],)

    def clear_above(value: Term, read_field: FieldReader) -> FieldReader:
        def read_element(keys: Indexes) -> Term:
            element = read_field(self_indexes + keys)
            is_above = Term(">", smt.BOOLEAN, [keys[0], value])
            return smt.build_conditional(is_above, ZERO_VALUES[element.sort], element)

        return read_element

    def build_loop_head(value: Term) -> Execution:
        head = entry.copy_execution()
        head.write_field(Reference(cursor_path, self_indexes), lambda keys: value)
        for path, read_field in entry.state.items():
            if path[:2] == ("replicas", annotation.array_field):
                head.write_field(Reference(path, self_indexes), clear_above(value, read_field))
        return head

    def build_invariant(value: Term) -> Term:
        function = entry.model.functions[annotation.invariant_name]
        invariant = entry.call_function(function, {**scope, "cursor": value})
        return smt.build_and(Term("<=", smt.BOOLEAN, [smt.ZERO, value]), invariant)

    def check_loop_head(current: Execution, name: str) -> None:
        value = current.state[cursor_path](self_indexes)
        current.add_check(f"{annotation.invariant_name} {name}", build_invariant(value))
        equality = build_state_equality(current, build_loop_head(value))
        current.add_check(f"cleared {annotation.array_field} {name}", equality)

    check_loop_head(execution, "before the loop")
    execution.state = build_loop_head(cursor).state
    execution.add_fact(build_invariant(cursor))
    is_running = execution.evaluate_expression(loop.condition, scope)
    iteration = execution.copy_execution()
    iteration.add_fact(is_running)
    iteration_scope = dict(scope)
    iteration.execute_block(loop.body, iteration_scope)
    check_loop_head(iteration, "after an iteration")
    execution.add_fact(smt.build_not(is_running))
    # The local variables that the body assigns have no known value after the loop.
    for name in [name for name in scope if iteration_scope[name] != scope[name]]:
        del scope[name]
