"""Executes the generator's syntax tree symbolically.

Terms, indexes, roots and nonces are unbounded integers. Replicas and their sets are the sorts of sets.smt2.
Each scalar field of the state is a function of its array indexes.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cache

from generator import syntax
from generator.syntax import SpecificationError

from proof import smt
from proof.smt import Term

FieldPath = tuple[str, ...]
Indexes = tuple[Term, ...]
FieldReader = Callable[[Indexes], Term]
State = dict[FieldPath, FieldReader]

NO_REPLICA = Term("no_replica", smt.REPLICA)
GENESIS_VOTERS = Term("genesis_voters", smt.REPLICA_SET)
SORTS = {
    "boolean": smt.BOOLEAN,
    "Replica": smt.REPLICA,
    "OptionalReplica": smt.REPLICA,
    "ReplicaSet": smt.REPLICA_SET,
}
ZERO_VALUES = {
    smt.INTEGER: smt.ZERO,
    smt.BOOLEAN: smt.FALSE,
    smt.REPLICA: Term("first_replica", smt.REPLICA),
    smt.REPLICA_SET: Term("empty_set", smt.REPLICA_SET),
}
CONSTANTS = {
    "true": smt.TRUE,
    "false": smt.FALSE,
    "NO_REPLICA": NO_REPLICA,
    "GENESIS_VOTERS": GENESIS_VOTERS,
    "MAX_RESTART_COUNT": Term("max_restart_count", smt.INTEGER),
}
# sets.smt2 declares these functions, and their bodies are not translated.
SET_FUNCTIONS = {"contains_replica", "add_replica", "intersect_sets", "count_replicas", "contains_majority"}
CLOSED_FORMS = {"was_entry_in_log": "is_ancestor"}
CONNECTIVES: dict[str, Callable[..., Term]] = {
    "and": smt.build_and,
    "or": smt.build_or,
    "not": smt.build_not,
    "implication": smt.build_implication,
}


@dataclass(frozen=True)
class Reference:
    """A part of the state."""

    path: FieldPath
    indexes: Indexes


Scope = dict[str, Term | Reference]


@dataclass(frozen=True)
class ScalarField:
    path: FieldPath
    index_types: tuple[syntax.ScalarType, ...]
    type: syntax.ScalarType

    def create_keys(self, prefix: str = "key") -> Indexes:
        return tuple(Term(f"{prefix}{number}", get_sort(key)) for number, key in enumerate(self.index_types))


@dataclass(frozen=True)
class Check:
    """`goal` must follow from `facts` and the invariant."""

    name: str
    facts: tuple[Term, ...]
    goal: Term


def get_sort(scalar_type: syntax.ScalarType) -> str:
    return SORTS.get(scalar_type.name, smt.INTEGER)


def list_fields(
    path: FieldPath, value_type: syntax.Type, index_types: tuple[syntax.ScalarType, ...] = ()
) -> Iterator[ScalarField]:
    if isinstance(value_type, syntax.RecordType):
        for member in value_type.members:
            yield from list_fields((*path, member.name), member.type, index_types)
    elif isinstance(value_type, syntax.ArrayType):
        yield from list_fields(path, value_type.element_type, (*index_types, value_type.index_type))
    else:
        yield ScalarField(path, index_types, value_type)


def list_state_fields(model: syntax.Model) -> list[ScalarField]:
    return [scalar for variable in model.variables for scalar in list_fields((variable.name,), variable.type)]


def build_range_condition(value: Term, scalar_type: syntax.ScalarType) -> Term:
    if scalar_type.name == "Replica":
        return smt.build_not(smt.build_equality(value, NO_REPLICA))
    if value.sort != smt.INTEGER:
        return smt.TRUE
    maximum = [Term(str(scalar_type.maximum), smt.INTEGER)] if scalar_type.member_names else []
    return Term("<=", smt.BOOLEAN, [smt.ZERO, value, *maximum])


def create_symbols(variables: Sequence[syntax.Variable], prefix: str) -> tuple[dict[str, Term], Term]:
    """Returns a symbol for each variable's name, and the condition that all are in their ranges."""
    symbols, conditions = {}, []
    for variable in variables:
        scalar_type = syntax.get_scalar_type(variable)
        symbols[variable.name] = Term(prefix + variable.name, get_sort(scalar_type))
        conditions.append(build_range_condition(symbols[variable.name], scalar_type))
    return symbols, smt.build_and(*conditions)


def convert_term(term: Term, sort: str) -> Term:
    """Murphi writes the empty set as 0."""
    if term.sort != sort and term != smt.ZERO:
        raise SpecificationError(f"{term.text} has the sort {term.sort}, expected {sort}")
    return term if term.sort == sort else ZERO_VALUES[sort]


@dataclass
class Execution:
    model: syntax.Model
    state: State
    # Translates a while loop, given the execution and the scope.
    execute_loop: Callable[["Execution", syntax.While, Scope], None]
    path_condition: Term = smt.TRUE
    facts: tuple[Term, ...] = ()  # What the loops and assertions so far have established.
    checks: list[Check] = field(default_factory=list)
    quantifier_depth: int = 0

    def copy_execution(self) -> "Execution":
        """The copy has its own state and facts, and shares `checks`."""
        return replace(self, state=dict(self.state))

    def add_check(self, name: str, goal: Term) -> None:
        self.checks.append(Check(name, self.facts, smt.build_implication(self.path_condition, goal)))

    def add_fact(self, fact: Term) -> None:
        self.facts += (smt.build_implication(self.path_condition, fact),)

    def resolve_designator(self, designator: syntax.Expression, scope: Scope) -> Reference:
        match designator:
            case syntax.Variable(name, is_global=True):
                return Reference((name,), ())
            case syntax.Variable(name) if isinstance(reference := scope[name], Reference):
                return reference
            case syntax.Field(record, name):
                parent = self.resolve_designator(record, scope)
                return Reference((*parent.path, name), parent.indexes)
            case syntax.Element(array, index):
                parent = self.resolve_designator(array, scope)
                return Reference(parent.path, (*parent.indexes, self.evaluate_expression(index, scope)))
        raise SpecificationError(f"{syntax.format_expression(designator)} is not a part of the state")

    def evaluate_expression(self, expression: syntax.Expression, scope: Scope) -> Term:
        match expression:
            case syntax.Constant(text) if text in CONSTANTS:
                return CONSTANTS[text]
            case syntax.Constant(text, value) if not text.startswith(("MAX_", "ENABLE_", "REPLICA_", "ALL_")):
                return Term(str(value), smt.INTEGER)
            case syntax.Variable(name, is_global=False) if isinstance(local := scope[name], Term):
                return local
            case syntax.Variable() | syntax.Field() | syntax.Element():
                reference = self.resolve_designator(expression, scope)
                return self.state[reference.path](reference.indexes)
            case syntax.Call():
                return self.evaluate_call(expression, scope)
            case syntax.Quantified("forall"):
                return self.evaluate_forall(expression, scope)
            case syntax.Operation("lsh", (syntax.Constant("1"), replica)):
                operands = [ZERO_VALUES[smt.REPLICA_SET], self.evaluate_expression(replica, scope)]
                return Term("add_replica", smt.REPLICA_SET, operands, is_declared=True)
            case syntax.Operation("sub", (syntax.Constant("ALL_REPLICAS"), members)):
                operands = [self.evaluate_expression(members, scope)]
                return Term("complement_set", smt.REPLICA_SET, operands, is_declared=True)
            case syntax.Operation(operator) if operator not in ("band", "bor", "lsh", "mul"):
                return self.evaluate_operation(expression, scope)
        raise SpecificationError(f"the prover cannot translate {syntax.format_expression(expression)}")

    def evaluate_operation(self, operation: syntax.Operation, scope: Scope) -> Term:
        operator = operation.operator
        operands = [self.evaluate_expression(operand, scope) for operand in operation.operands]
        if operator in CONNECTIVES:
            return CONNECTIVES[operator](*operands)
        if operator == "ternary":
            return smt.build_conditional(*operands)
        if operator in ("eq", "neq"):
            equality = smt.build_equality(operands[0], convert_term(operands[1], operands[0].sort))
            return equality if operator == "eq" else smt.build_not(equality)
        sort = smt.INTEGER if operator in ("add", "sub") else smt.BOOLEAN
        return Term(syntax.BINARY_OPERATORS[operator][0], sort, operands)

    def evaluate_forall(self, expression: syntax.Expression, scope: Scope) -> Term:
        variables = []
        while isinstance(expression, syntax.Quantified) and expression.quantifier == "forall":
            variables.append(expression.variable)
            expression = expression.condition
        inner = replace(self, quantifier_depth=self.quantifier_depth + 1)
        symbols, range_condition = create_symbols(variables, f"bound{inner.quantifier_depth}.")
        body = inner.evaluate_expression(expression, {**scope, **symbols})
        return smt.build_forall(list(symbols.values()), smt.build_implication(range_condition, body))

    def evaluate_call(self, call: syntax.Call, scope: Scope) -> Term:
        function = self.model.functions[CLOSED_FORMS.get(call.name, call.name)]
        arguments: Scope = {
            parameter.name: convert_term(self.evaluate_expression(argument, scope), get_sort(parameter.type))
            if isinstance(parameter.type, syntax.ScalarType)
            else self.resolve_designator(argument, scope)
            for parameter, argument in zip(function.parameters, call.arguments)
        }
        if function.return_type and call.name in SET_FUNCTIONS:
            operands = [argument for argument in arguments.values() if isinstance(argument, Term)]
            return Term(call.name, get_sort(function.return_type), operands, is_declared=True)
        return self.call_function(function, arguments)

    def call_function(self, function: syntax.Function, arguments: Mapping[str, Term | Reference]) -> Term:
        """Takes each parameter's value from `arguments` by name. A procedure returns true."""
        scope = {parameter.name: arguments[parameter.name] for parameter in function.parameters}
        for variable in function.local_variables:
            scope[variable.name] = ZERO_VALUES[get_sort(syntax.get_scalar_type(variable))]
        if function.return_type:
            return self.evaluate_body(function.body, scope)
        self.execute_block(function.body, scope)
        return smt.TRUE

    def evaluate_body(self, body: syntax.Block, scope: Scope) -> Term:
        statement = body[0]
        if isinstance(statement, syntax.Return) and statement.value is not None:
            return self.evaluate_expression(statement.value, scope)
        if not isinstance(statement, syntax.If):
            raise SpecificationError("the prover translates only `if` and `return` in a function")
        result = self.evaluate_body(body[1:], scope)
        for condition, block in reversed(statement.clauses):
            is_taken = self.evaluate_expression(condition, scope) if condition else smt.TRUE
            result = smt.build_conditional(is_taken, self.evaluate_body(block + body[1:], scope), result)
        return result

    def execute_block(self, block: syntax.Block, scope: Scope) -> None:
        for statement in block:
            match statement:
                case syntax.Assignment():
                    self.execute_assignment(statement, scope)
                case syntax.Assertion(condition, message):
                    formula = self.evaluate_expression(condition, scope)
                    self.add_check(message, formula)
                    self.add_fact(formula)
                case syntax.Call():
                    self.evaluate_call(statement, scope)
                case syntax.If():
                    self.execute_if(statement, scope)
                case syntax.While():
                    self.execute_loop(self, statement, scope)
                case syntax.For():
                    self.execute_for(statement, scope)
                case _:
                    raise SpecificationError("the prover cannot translate `return` in a procedure")

    def execute_if(self, statement: syntax.If, scope: Scope) -> None:
        outer_condition = remaining_condition = self.path_condition
        for condition, block in statement.clauses:
            is_taken = self.evaluate_expression(condition, scope) if condition else smt.TRUE
            self.path_condition = smt.build_and(remaining_condition, is_taken)
            if self.path_condition != smt.FALSE:
                self.execute_block(block, scope)
            remaining_condition = smt.build_and(remaining_condition, smt.build_not(is_taken))
        self.path_condition = outer_condition

    def execute_assignment(self, assignment: syntax.Assignment, scope: Scope) -> None:
        target, source = assignment.target, assignment.value
        if isinstance(target, syntax.Variable) and not target.is_global and source:
            values = (self.evaluate_expression(expression, scope) for expression in (source, target))
            scope[target.name] = smt.build_conditional(self.path_condition, *values)
            return
        reference = self.resolve_designator(target, scope)
        readers = {
            scalar.path: self.read_source(source, scalar, scope) for scalar in list_fields((), target.type)
        }
        for subpath, reader in readers.items():
            self.write_field(Reference(reference.path + subpath, reference.indexes), reader)

    def read_source(self, source: syntax.Expression | None, scalar: ScalarField, scope: Scope) -> FieldReader:
        """Returns the part `scalar` of the value that an assignment stores."""
        if source and (scalar.path or scalar.index_types):
            reference = self.resolve_designator(source, scope)
            read_field = self.state[reference.path + scalar.path]
            return lambda indexes: read_field(reference.indexes + indexes)
        value = self.evaluate_expression(source, scope) if source else smt.ZERO
        return lambda indexes: convert_term(value, get_sort(scalar.type))

    def write_field(self, target: Reference, read_value: FieldReader) -> None:
        """`read_value` takes the indexes that follow those of `target`."""
        read_old_value, condition = self.state[target.path], self.path_condition

        def read_field(indexes: Indexes) -> Term:
            is_written = smt.build_and(condition, *map(smt.build_equality, indexes, target.indexes))
            value = read_value(indexes[len(target.indexes) :])
            return smt.build_conditional(is_written, value, read_old_value(indexes))

        self.state[target.path] = cache(read_field)

    def execute_for(self, loop: syntax.For, scope: Scope) -> None:
        """The iterations must be independent. An element gets its value from the iteration that writes it."""
        before, outer_scope = self.copy_execution(), dict(scope)
        (symbol,) = create_symbols([loop.variable], "each.")[0].values()

        @cache
        def run_iteration(value: Term) -> State:
            iteration = before.copy_execution()
            iteration.execute_block(loop.body, {**outer_scope, loop.variable.name: value})
            return iteration.state

        def create_reader(scalar: ScalarField) -> FieldReader:
            probes = scalar.create_keys("probe.")
            text = run_iteration(symbol)[scalar.path](probes).text
            for position, probe in enumerate(probes):
                if smt.build_equality(probe, symbol).text in text:
                    return lambda indexes: run_iteration(indexes[position])[scalar.path](indexes)
            # Every iteration writes the same value. If that uses `symbol`, the solver reports an error.
            return run_iteration(symbol)[scalar.path]

        for scalar in list_state_fields(self.model):
            if run_iteration(symbol)[scalar.path] is not before.state[scalar.path]:
                self.state[scalar.path] = create_reader(scalar)
