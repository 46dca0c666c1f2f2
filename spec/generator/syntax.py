"""The subset of Murphi that the generator translates."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field, fields, is_dataclass, replace
from typing import Any


class SpecificationError(Exception):
    """The specification uses an unknown construct or breaks a convention."""


@dataclass(frozen=True)
class ScalarType:
    """The integers from 0 to `maximum`. A boolean or an enum also has `member_names`."""

    name: str
    maximum: int
    member_names: tuple[str, ...] = ()


@dataclass(frozen=True)
class RecordType:
    name: str
    members: tuple[Variable, ...]


@dataclass(frozen=True)
class ArrayType:
    index_type: ScalarType
    element_type: Type


Type = ScalarType | RecordType | ArrayType
BOOLEAN = ScalarType("boolean", 1, ("false", "true"))


@dataclass(frozen=True)
class Variable:
    name: str
    type: Type
    is_global: bool = False


@dataclass(frozen=True)
class Constant:
    text: str
    value: int


@dataclass(frozen=True)
class Field:
    record: Designator
    name: str
    type: Type


@dataclass(frozen=True)
class Element:
    array: Designator
    index: Expression
    type: Type


@dataclass(frozen=True)
class Operation:
    """`operator` is the element name that murphi2xml uses."""

    operator: str
    operands: tuple[Expression, ...]


@dataclass(frozen=True)
class Call:
    name: str
    arguments: tuple[Expression, ...]


@dataclass(frozen=True)
class Quantified:
    """Each type is finite, so `operator` and `operands` give the same value as a binary operation."""

    quantifier: str  # "forall" or "exists".
    variable: Variable
    condition: Expression

    @property
    def operator(self) -> str:
        return "and" if self.quantifier == "forall" else "or"

    @property
    def operands(self) -> tuple[Expression, Expression]:
        """The quantifier over all values but the highest, and the condition for the highest."""
        scalar = get_scalar_type(self.variable)
        last = substitute_variable(self.condition, self.variable, scalar.maximum)
        if scalar.maximum == 0:
            return last, last
        narrowed = replace(self.variable, type=replace(scalar, maximum=scalar.maximum - 1))
        return replace(self, variable=narrowed), last


Designator = Variable | Field | Element
Expression = Constant | Designator | Operation | Call | Quantified


@dataclass(frozen=True)
class Assignment:
    """`value` is None for `clear`."""

    target: Designator
    value: Expression | None


@dataclass(frozen=True)
class If:
    """The condition of an `else` clause is None."""

    clauses: tuple[tuple[Expression | None, Block], ...]


@dataclass(frozen=True)
class While:
    condition: Expression
    body: Block


@dataclass(frozen=True)
class For:
    variable: Variable
    body: Block


@dataclass(frozen=True)
class Return:
    value: Expression | None


@dataclass(frozen=True)
class Assertion:
    condition: Expression
    message: str


Statement = Assignment | If | While | For | Return | Assertion | Call
Block = tuple[Statement, ...]


@dataclass(frozen=True)
class Function:
    name: str
    parameters: tuple[Variable, ...]
    return_type: ScalarType | None
    local_variables: tuple[Variable, ...]
    body: Block


@dataclass(frozen=True)
class Rule:
    name: str
    parameters: tuple[Variable, ...]
    conjuncts: tuple[Expression, ...]
    body: Block


@dataclass
class Model:
    constants: dict[str, int] = field(default_factory=dict)
    records: list[RecordType] = field(default_factory=list)  # In dependency order.
    variables: list[Variable] = field(default_factory=list)
    functions: dict[str, Function] = field(default_factory=dict)
    start_state: Block = ()
    rules: list[Rule] = field(default_factory=list)
    invariants: list[Assertion] = field(default_factory=list)


def walk_nodes(node: object) -> Iterator[object]:
    """Yields every statement and expression in `node`, without entering called functions or types."""
    if isinstance(node, (tuple, list)):
        for child in node:
            yield from walk_nodes(child)
    elif is_dataclass(node) and not isinstance(node, (ScalarType, RecordType, ArrayType)):
        yield node
        for member in fields(node):
            yield from walk_nodes(getattr(node, member.name))


def substitute_variable(node: Any, variable: Variable, value: int) -> Any:
    """Returns the expression `node` with `value` for each free occurrence of the local `variable`."""
    match node:
        case tuple():
            return tuple(substitute_variable(child, variable, value) for child in node)
        case Variable(variable.name, is_global=False):
            return Constant(str(value), value)
        case Quantified(_, Variable(variable.name)):
            return node
        case Field() | Element() | Operation() | Call() | Quantified():
            return type(node)(*substitute_variable(tuple(vars(node).values()), variable, value))
    return node


def get_root_variable(designator: Designator) -> Variable:
    if isinstance(designator, Variable):
        return designator
    return get_root_variable(designator.record if isinstance(designator, Field) else designator.array)


def get_scalar_type(variable: Variable) -> ScalarType:
    if not isinstance(variable.type, ScalarType):
        raise SpecificationError(f"{variable.name} must have a range, enum or boolean type")
    return variable.type


# The Murphi spelling and the precedence of each binary operator.
BINARY_OPERATORS = {
    "implication": ("->", 1),
    "or": ("|", 2),
    "bor": ("|", 2),
    "and": ("&", 3),
    "band": ("&", 3),
    "eq": ("=", 5),
    "neq": ("!=", 5),
    "lt": ("<", 5),
    "leq": ("<=", 5),
    "gt": (">", 5),
    "geq": (">=", 5),
    "lsh": ("<<", 6),
    "add": ("+", 7),
    "sub": ("-", 7),
    "mul": ("*", 8),
}


def format_expression(expression: Expression, outer_precedence: int = 0) -> str:
    """Returns Murphi text, in parentheses if it binds less tightly than `outer_precedence`."""
    match expression:
        case Constant(text=text) | Variable(name=text):
            return text
        case Field(record, name):
            return f"{format_expression(record)}.{name}"
        case Element(array, index):
            return f"{format_expression(array)}[{format_expression(index)}]"
        case Call(name, arguments):
            return f"{name}({', '.join(map(format_expression, arguments))})"
        case Quantified(quantifier, variable, condition):
            type_name = get_scalar_type(variable).name
            return f"{quantifier} {variable.name}: {type_name} do {format_expression(condition)} end"
    operands = expression.operands
    if expression.operator == "not":
        return "!" + format_expression(operands[0], 9)
    if expression.operator == "ternary":
        text, precedence = "{} ? {} : {}".format(*(format_expression(operand, 1) for operand in operands)), 0
    else:
        symbol, precedence = BINARY_OPERATORS[expression.operator]
        is_chain = isinstance(operands[0], Operation) and operands[0].operator == expression.operator != "eq"
        # An `and` inside an `or` also gets parentheses, for the reader.
        operand_precedence = max(precedence + 1, 4)
        left = format_expression(operands[0], precedence if is_chain else operand_precedence)
        text = f"{left} {symbol} {format_expression(operands[1], operand_precedence)}"
    return f"({text})" if precedence < outer_precedence else text
