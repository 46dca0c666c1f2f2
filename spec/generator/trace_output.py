"""The code that checks traces: the state types in a header, and the functions of src/model/rules.h."""

import hashlib
from collections.abc import Callable
from dataclasses import replace

from generator import syntax
from generator.configuration import load_toml
from generator.conventions import LOCAL_VARIABLE, EffectAnalysis, SplitRule, require, split_rule
from generator.emitter import Emitter, emit_argument_bindings, emit_block

STEP_PARAMETERS = "Step step, Value self, const Value* arguments"
FIELD_VERSIONS = load_toml("configurations.toml")["field_versions"]
RELEASED_LAYOUT_DIGESTS = load_toml("configurations.toml")["released_layout_digests"]
STATE_VERSION = len(RELEASED_LAYOUT_DIGESTS) + 1


def get_assumption(call: syntax.Call) -> syntax.Call:
    """The function assume_x of spec/gaps.m rebuilds the message that was_x lacks."""
    return replace(call, name="assume_" + call.name.removeprefix("was_"))


class TraceOutput:
    def __init__(self, model: syntax.Model) -> None:
        self.model = model
        self.analysis = EffectAnalysis(model)
        self.emitter = Emitter(self.analysis, is_for_traces=True)
        self.rules = [split_rule(self.analysis, rule) for rule in model.rules]
        self.assumptions = [get_assumption(call) for rule in self.rules for call in rule.global_conjuncts]
        for call in self.assumptions:
            require(call.name in model.functions, "spec/gaps.m", f"the function {call.name} is missing")
        all_code = [model.rules, model.start_state, list(model.functions.values())]
        called_names = self.analysis.find_effects(all_code).called_functions
        # The validator calls the procedures that the specification itself does not.
        self.exported_functions = [
            function
            for function in model.functions.values()
            if function.return_type is None and function.name not in called_names
        ]

    def emit_state_types(self, emitter: Emitter) -> list[str]:
        lines = [
            "#pragma once",
            '#include "model/runtime.h"',
            '#include "model/table.h"',
            "namespace lemark::model {",
        ]
        lines += emitter.emit_records()
        local_type = next(
            variable.type for variable in self.model.variables if variable.name == LOCAL_VARIABLE
        )
        assert isinstance(local_type, syntax.ArrayType)
        lines += emitter.emit_record(
            "LocalState", [syntax.Variable("replica", local_type.element_type)], "CheckContext"
        )
        global_variables = [variable for variable in self.model.variables if variable.name != LOCAL_VARIABLE]
        return lines + emitter.emit_record("GlobalState", global_variables, "CheckContext")

    def compute_layout_digest(self) -> str:
        """A validator checkpoint names its state version by this digest."""
        layout = f"{STATE_VERSION}:" + "".join(self.emit_state_types(self.emitter))
        return hashlib.sha256(layout.encode()).hexdigest()[:16]

    def emit_header(self) -> list[str]:
        lines = self.emit_state_types(replace(self.emitter, field_versions=FIELD_VERSIONS))
        layout_digests = (*RELEASED_LAYOUT_DIGESTS, self.compute_layout_digest())
        digests = ", ".join(f'"{digest}"' for digest in layout_digests)
        lines.append(f"constexpr uint32_t state_version = {STATE_VERSION};")
        lines.append(f"constexpr auto state_layout_digests = std::to_array<std::string_view>({{{digests}}});")
        lines += [self.emitter.emit_signature(function) + ";" for function in self.exported_functions]
        return [*lines, "}"]

    def emit_source(self) -> list[str]:
        lines = ['#include "model/rules.h"', "namespace lemark::model {", *self.emit_functions()]
        lines += self.emitter.emit_rule_table()
        cases = [f"case Step::{rule.name}: return &{rule.name}_rule;" for rule in self.model.rules]
        lines += emit_block(
            "const RuleDescription* find_rule(Step step)",
            [*emit_block("switch (step)", cases), "return nullptr;"],
        )
        for signature, emit_case in [
            ("void check_local_guard(const LocalState& state", self.emit_local_guard),
            ("void apply_local_effect(LocalState& state", self.emit_local_effect),
            ("bool evaluate_global_guard(const GlobalState& state", self.emit_global_test),
            ("void check_global_guard(const GlobalState& state", self.emit_global_guard),
            ("bool assume_global_guard(GlobalState& state", self.emit_assumptions),
            ("void apply_global_effect(GlobalState& state", self.emit_global_effect),
        ]:
            lines += self.emit_dispatcher(signature, emit_case)
        return [*lines, "}"]

    def emit_functions(self) -> list[str]:
        parts = [
            (split.local_conjuncts, split.local_statements, split.global_conjuncts, split.global_statements)
            for split in self.rules
        ]
        roots = [parts, self.assumptions, [function.body for function in self.exported_functions]]
        used_names = self.analysis.find_effects(roots).called_functions
        lines = []
        for name, function in self.model.functions.items():
            effects = self.analysis.function_effects[name]
            if function in self.exported_functions:
                lines += self.emitter.emit_function(function, specifier="")
            elif name in used_names:
                lines += self.emitter.emit_function(function, "static inline ")
                if function.return_type and effects.used_variables and not effects.is_writing:
                    explainer = replace(self.emitter, is_explaining=True)
                    lines += explainer.emit_function(function, "[[gnu::cold]] static inline ")
        return lines

    def emit_dispatcher(self, signature: str, emit_case: Callable[[SplitRule], list[str]]) -> list[str]:
        cases = []
        for split in self.rules:
            body = [*emit_argument_bindings(split.rule), *emit_case(split), "break;"]
            cases += emit_block(f"case Step::{split.rule.name}:", body)
        result = ["return true;"] if signature.startswith("bool") else []
        return emit_block(f"{signature}, {STEP_PARAMETERS})", emit_block("switch (step)", cases) + result)

    def emit_local_guard(self, split: SplitRule) -> list[str]:
        return [
            self.emitter.emit_check(conjunct, "", "check_condition") for conjunct in split.local_conjuncts
        ]

    def emit_local_effect(self, split: SplitRule) -> list[str]:
        return self.emitter.emit_statements(split.local_statements)

    def emit_global_condition(self, call: syntax.Call) -> str:
        return f"is_true_or_pruned(state, [&] {{ return {self.emitter.emit_call(call)}; }})"

    def emit_global_test(self, split: SplitRule) -> list[str]:
        return [
            f"if (!{self.emit_global_condition(call)}) return false;" for call in split.global_conjuncts
        ]

    def emit_global_guard(self, split: SplitRule) -> list[str]:
        return [self.emitter.emit_check(call, "", "check_assertion") for call in split.global_conjuncts]

    def emit_assumptions(self, split: SplitRule) -> list[str]:
        return [
            f"if (!{self.emit_global_condition(call)} && !{self.emitter.emit_call(get_assumption(call))}) "
            "return false;"
            for call in split.global_conjuncts
        ]

    def emit_global_effect(self, split: SplitRule) -> list[str]:
        return self.emitter.emit_statements(split.global_statements)
