"""The whole bounded model, as the header that the explorer in tests/model includes."""

from generator import syntax
from generator.conventions import EffectAnalysis
from generator.emitter import Emitter, emit_argument_bindings, emit_block, emit_loop_head, emit_name


def emit_enumeration(emitter: Emitter, rule: syntax.Rule) -> list[str]:
    """Returns loops over the rule's parameters. Each conjunct is tested as soon as its own are bound."""

    def get_depth(conjunct: syntax.Expression) -> int:
        nodes = list(syntax.walk_nodes(conjunct))
        return max(
            (depth for depth, parameter in enumerate(rule.parameters) if parameter in nodes), default=0
        )

    lines = [f"enabled.push_back(Arguments{{{', '.join(map(emit_name, rule.parameters[1:]))}}});"]
    for depth, parameter in reversed(list(enumerate(rule.parameters))):
        tests = [
            f"if (!{emitter.emit_expression(conjunct)}) {'continue' if depth else 'return'};"
            for conjunct in rule.conjuncts
            if get_depth(conjunct) == depth
        ]
        lines = emit_block(emit_loop_head(parameter), tests + lines) if depth else tests + lines
    return lines


def emit_switch(bodies: list[list[str]]) -> list[str]:
    cases = [
        line for index, body in enumerate(bodies) for line in emit_block(f"case {index}:", [*body, "break;"])
    ]
    return emit_block("switch (rule_index)", cases)


def emit_search_header(model: syntax.Model) -> list[str]:
    analysis = EffectAnalysis(model)
    emitter = Emitter(analysis, is_for_traces=False)
    lines = [
        "#pragma once",
        "#pragma GCC system_header",
        '#include "model/runtime.h"',
        "namespace lemark::model {",
        f"constexpr Value replica_count = {model.constants['REPLICA_COUNT']};",
        *emitter.emit_records(),
        *emitter.emit_record("State", model.variables),
    ]
    for function in model.functions.values():
        lines += emitter.emit_function(function)
    lines += emitter.emit_rule_table()
    lines.append(f"constexpr std::array rules{{{', '.join(f'&{rule.name}_rule' for rule in model.rules)}}};")
    lines += emit_block(
        "inline void apply_start_state(State& state)", emitter.emit_statements(model.start_state)
    )
    lines += emit_block(
        "inline void check_invariants(const State& state)", emitter.emit_statements(model.invariants)
    )
    lines += emit_block(
        "[[gnu::noinline]] inline void append_enabled_arguments("
        "const State& state, size_t rule_index, Value self_, std::vector<Arguments>& enabled)",
        emit_switch([emit_enumeration(emitter, rule) for rule in model.rules]),
    )
    lines += emit_block(
        "[[gnu::noinline]] inline void apply_rule("
        "State& state, size_t rule_index, Value self, const Arguments& arguments)",
        emit_switch(
            [emit_argument_bindings(rule) + emitter.emit_statements(rule.body) for rule in model.rules]
        ),
    )
    return [*lines, "}"]
