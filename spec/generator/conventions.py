"""Splits each rule into its local and its global part, and checks the conventions that permit it."""

from dataclasses import dataclass

from generator import syntax
from generator.syntax import Call, Expression, SpecificationError, Statement

LOCAL_VARIABLE = "replicas"
MAX_ARGUMENT_COUNT = 12


@dataclass(frozen=True)
class Effects:
    """The global variables and the functions that code uses, directly or through calls."""

    used_variables: frozenset[str]
    called_functions: frozenset[str]
    is_writing: bool


@dataclass(frozen=True)
class SplitRule:
    rule: syntax.Rule
    local_conjuncts: tuple[Expression, ...]
    local_statements: tuple[Statement, ...]
    global_conjuncts: tuple[Call, ...]
    global_statements: tuple[Call, ...]


class EffectAnalysis:
    def __init__(self, model: syntax.Model) -> None:
        self.model = model
        self.function_effects: dict[str, Effects] = {}
        for name, function in model.functions.items():
            self.function_effects[name] = self.find_effects(function.body)

    def find_effects(self, code: object) -> Effects:
        used_variables: set[str] = set()
        called_functions: set[str] = set()
        is_writing = False
        for node in syntax.walk_nodes(code):
            if isinstance(node, syntax.Variable) and node.is_global:
                used_variables.add(node.name)
            elif isinstance(node, syntax.Assignment):
                is_writing |= syntax.get_root_variable(node.target).is_global
            elif isinstance(node, Call):
                effects = self.function_effects[node.name]
                used_variables |= effects.used_variables
                called_functions |= effects.called_functions | {node.name}
                is_writing |= effects.is_writing
        return Effects(frozenset(used_variables), frozenset(called_functions), is_writing)


def require(condition: bool, location: str, message: str) -> None:
    if not condition:
        raise SpecificationError(f"{location}: {message}")


def is_self(expression: Expression) -> bool:
    return isinstance(expression, syntax.Variable) and expression.name == "self"


def select_calls(nodes: tuple[object, ...], prefix: str) -> tuple[Call, ...]:
    return tuple(node for node in nodes if isinstance(node, Call) and node.name.startswith(prefix))


def check_self_only(analysis: EffectAnalysis, code: object, location: str) -> None:
    """Checks that `code` and the functions that it calls use no element of `replicas` but replicas[self]."""
    nodes = list(syntax.walk_nodes(code))
    use_count = sum(isinstance(node, syntax.Variable) and node.name == LOCAL_VARIABLE for node in nodes)
    self_count = sum(
        isinstance(node, syntax.Element) and syntax.format_expression(node) == "replicas[self]"
        for node in nodes
    )
    require(use_count == self_count, location, "the only local state is replicas[self]")
    for call in select_calls(tuple(nodes), ""):
        if LOCAL_VARIABLE in analysis.function_effects[call.name].used_variables:
            function = analysis.model.functions[call.name]
            is_self_passed = any(
                is_self(parameter) and is_self(argument)
                for parameter, argument in zip(function.parameters, call.arguments)
            )
            require(
                is_self_passed, location, f"{call.name} uses replicas, so its parameter self must be self"
            )
            check_self_only(analysis, function.body, call.name)


def check_local_part(analysis: EffectAnalysis, code: object, location: str) -> None:
    effects = analysis.find_effects(code)
    for name in sorted(effects.called_functions):
        require(
            not name.startswith(("was_", "record_", "is_explored_")),
            location,
            f"{name} must be a top-level conjunct of the guard or a top-level statement",
        )
    for name in sorted(effects.used_variables):
        require(name == LOCAL_VARIABLE, location, f"only was_* and record_* may use {name}")
    check_self_only(analysis, code, location)


def check_global_call(analysis: EffectAnalysis, call: Call, location: str) -> None:
    require(
        not analysis.find_effects(call.arguments).used_variables,
        location,
        f"the arguments of {call.name} must depend only on the rule's parameters",
    )
    require(
        LOCAL_VARIABLE not in analysis.function_effects[call.name].used_variables,
        location,
        f"{call.name} must not use replicas",
    )


def fold_lifted(model: syntax.Model, code: object, scope: dict[str, bool | None]) -> bool | None:
    """Returns the value of an expression or a function body with every bound lifted, if it is constant."""
    match code:
        case syntax.Constant(text) if text.startswith("ENABLE_"):
            return text != "ENABLE_SYMMETRY_BREAKING"
        case syntax.Constant("true") | syntax.Operation("lt", (_, syntax.Constant("MAX_RESTART_COUNT"))):
            return True
        case syntax.Variable(name):
            return scope.get(name)
        case syntax.Operation("not", (operand,)):
            return fold_lifted(model, operand, scope) is False or None
        case syntax.Operation("and" | "or" as operator, operands):
            combine = all if operator == "and" else any
            return combine(fold_lifted(model, operand, scope) for operand in operands) or None
        case Call(name, arguments):
            function = model.functions[name]
            values = (fold_lifted(model, argument, scope) for argument in arguments)
            names = (parameter.name for parameter in function.parameters)
            return fold_lifted(model, function.body, dict(zip(names, values)))
        case (syntax.Return(value), *_):
            return fold_lifted(model, value, scope)
        case (syntax.If(((condition, body), *_)), *_) if fold_lifted(model, condition, scope):
            return fold_lifted(model, body, scope)
    return None


def split_rule(analysis: EffectAnalysis, rule: syntax.Rule) -> SplitRule:
    location = f'rule "{rule.name}"'
    require(is_self(rule.parameters[0]), location, "the first parameter must be self")
    require(
        len(rule.parameters) - 1 <= MAX_ARGUMENT_COUNT,
        location,
        f"an event has at most {MAX_ARGUMENT_COUNT} arguments",
    )
    require(not analysis.find_effects(rule.conjuncts).is_writing, location, "a guard must not write state")
    require(
        not any(isinstance(node, syntax.Return) for node in syntax.walk_nodes(rule.body)),
        location,
        "a rule must not return early",
    )
    global_conjuncts = select_calls(rule.conjuncts, "was_")
    global_statements = select_calls(rule.body, "record_")
    search_bounds = select_calls(rule.conjuncts, "is_explored_")
    for bound in search_bounds:
        require(
            fold_lifted(analysis.model, bound, {}) is True,
            location,
            f"no ENABLE_* constant lifts {syntax.format_expression(bound)}, so traces must meet it too",
        )
    skipped_conjuncts = global_conjuncts + search_bounds
    local_conjuncts = tuple(conjunct for conjunct in rule.conjuncts if conjunct not in skipped_conjuncts)
    local_statements = tuple(statement for statement in rule.body if statement not in global_statements)
    check_local_part(analysis, local_conjuncts + local_statements, location)
    for call in global_conjuncts + global_statements:
        check_global_call(analysis, call, location)
    return SplitRule(rule, local_conjuncts, local_statements, global_conjuncts, global_statements)
