"""SMT-LIB terms, with constant folding and a choice of quantifier triggers."""

from collections.abc import Iterable, Iterator, Sequence

INTEGER, BOOLEAN, REPLICA, REPLICA_SET = "Int", "Bool", "Replica", "ReplicaSet"


class Term:
    """`is_declared` marks an uninterpreted symbol. Terms are equal if their texts are."""

    def __init__(
        self, symbol: str, sort: str, operands: Sequence["Term"] = (), is_declared: bool = False
    ) -> None:
        self.symbol, self.sort, self.operands, self.is_declared = symbol, sort, tuple(operands), is_declared
        self.text: str = f"({symbol} {' '.join(term.text for term in operands)})" if operands else symbol

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Term) and self.text == other.text

    def __hash__(self) -> int:
        return hash(self.text)


TRUE, FALSE, ZERO = Term("true", BOOLEAN), Term("false", BOOLEAN), Term("0", INTEGER)


def join_formulas(symbol: str, identity: Term, absorber: Term, formulas: Iterable[Term]) -> Term:
    operands = [formula for formula in formulas if formula != identity]
    if absorber in operands:
        return absorber
    return Term(symbol, BOOLEAN, operands) if len(operands) > 1 else (operands or [identity])[0]


def build_and(*formulas: Term) -> Term:
    return join_formulas("and", TRUE, FALSE, formulas)


def build_or(*formulas: Term) -> Term:
    return join_formulas("or", FALSE, TRUE, formulas)


def build_not(formula: Term) -> Term:
    return {TRUE: FALSE, FALSE: TRUE}.get(formula) or Term("not", BOOLEAN, [formula])


def build_implication(premise: Term, conclusion: Term) -> Term:
    return build_or(build_not(premise), conclusion)


def build_equality(left: Term, right: Term) -> Term:
    return TRUE if left == right else Term("=", BOOLEAN, [left, right])


def build_conditional(condition: Term, if_true: Term, if_false: Term) -> Term:
    if condition == TRUE or if_true == if_false:
        return if_true
    return if_false if condition == FALSE else Term("ite", if_true.sort, [condition, if_true, if_false])


def walk_terms(term: Term) -> Iterator[Term]:
    yield term
    for operand in term.operands:
        yield from walk_terms(operand)


def select_triggers(variables: Sequence[Term], body: Term) -> list[list[Term]]:
    """Returns one trigger: the first applications that together use all variables.

    A formula about one replica instead gets a trigger for each field of that replica which it reads.
    """
    applications = [term for term in walk_terms(body) if term.is_declared and term.operands]
    if [variable.sort for variable in variables] == [REPLICA]:
        fields = [term for term in applications if term.operands == tuple(variables)]
        return [[field] for field in dict.fromkeys(fields)]
    trigger, missing_variables = [], set(variables)
    for application in applications:
        subterms = set(walk_terms(application))
        if subterms & missing_variables and all(term.is_declared or not term.operands for term in subterms):
            trigger.append(application)
            missing_variables -= subterms
            if not missing_variables:
                return [trigger]
    return []


def build_forall(variables: Sequence[Term], body: Term) -> Term:
    if not variables or body == TRUE:
        return body
    patterns = "".join(
        f" :pattern ({' '.join(term.text for term in trigger)})"
        for trigger in select_triggers(variables, body)
    )
    bindings = " ".join(f"({variable.text} {variable.sort})" for variable in variables)
    return Term(f"(forall ({bindings}) {f'(! {body.text}{patterns})' if patterns else body.text})", BOOLEAN)
