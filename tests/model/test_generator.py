"""The generator refuses what it cannot translate, and rules that break the conventions."""

import pytest
from generator.configuration import SPEC_DIRECTORY, load_specification, load_toml
from generator.parser import parse_specification
from generator.syntax import SpecificationError, format_expression
from generator.trace_output import TraceOutput


def generate_source(addition):
    text = load_specification(load_toml("configurations.toml")["traces"])
    model = parse_specification(text + (SPEC_DIRECTORY / "gaps.m").read_text() + addition)
    return "\n".join(TraceOutput(model).emit_source())


def format_rule(guard="true", body="", declarations=""):
    return (
        f'{declarations} ruleset self: Replica; term: Term do rule "extra" {guard} ==> begin {body} end; end;'
    )


REFUSALS = {
    "mod is not supported": format_rule("term % 2 = 0"),
    "undefine is not supported": format_rule(body="undefine replicas[self].role;"),
    "switch is not supported": format_rule(body="switch term case 0: end;"),
    "scalarset is not supported": "type Extra: scalarset(2);",
    "the range 1 .. 2 is not supported": "type Extra: 1 .. 2;",
    "a var parameter": "procedure extra(var term: Term); begin end;",
    "assumption is not supported": 'assume "extra" true;',
    "simplerule is not supported": 'rule "extra" begin end;',
    "the loop over other has": format_rule("exists other: Term do other = term end"),
    "the only local state is replicas[self]": format_rule("replicas[0].role = LEADER"),
    "its parameter self must be self": format_rule("is_recovering(0)"),
    "only was_* and record_* may use history": format_rule("history.certified_term = term"),
    "was_committed must be a top-level conjunct": format_rule("!was_committed(term, 0)"),
    "record_restart must be a top-level": format_rule(body="if term = 0 then record_restart(0, true); end;"),
    "must depend only on the rule's parameters": format_rule(
        "was_committed(term, replicas[self].last_index)"
    ),
    "was_extra must not use replicas": format_rule(
        "was_extra()", declarations="function was_extra(): boolean; begin return is_recovering(0); end;"
    ),
    "the function assume_extra is missing": format_rule(
        "was_extra()", declarations="function was_extra(): boolean; begin return true; end;"
    ),
    "only as the index of one array": format_rule("forall other: Term do other = term end"),
    "lifts is_explored_feature(!": format_rule("is_explored_feature(!is_recovering(self))"),
    "lifts is_explored_feature(E": format_rule("is_explored_feature(ENABLE_READS & term > 0)"),
    "the first parameter must be self": 'ruleset term: Term do rule "extra" true ==> begin end; end;',
}


@pytest.mark.parametrize("message", REFUSALS)
def test_generator_refuses(message):
    with pytest.raises(SpecificationError) as error:
        generate_source(REFUSALS[message])
    assert message in str(error.value)


def test_search_bounds_do_not_apply_to_traces():
    source = generate_source(format_rule("is_explored_argument(term = 77) & term != 78"))
    assert '"term != 78"' in source and "77" not in source and "is_explored" not in source


@pytest.mark.parametrize(("quantifier", "operator"), [("forall", "and"), ("exists", "or")])
def test_quantifier_expands_to_an_operation_on_every_value(quantifier, operator):
    rule = format_rule(f"{quantifier} other: Term do holds_entry(self, other, term) end")
    expression = parse_specification(load_specification({"MAX_TERM": 1}) + rule).rules[-1].conjuncts[0]
    remainder, last = expression.operands
    assert (expression.operator, remainder.operator) == (operator, operator)
    instances = {format_expression(operand) for operand in (*remainder.operands, last)}
    assert instances == {"holds_entry(self, 0, term)", "holds_entry(self, 1, term)"}
