"""Emits the C++ for types, expressions, statements and functions. src/model/runtime.h has its helpers."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

from generator import syntax
from generator.conventions import LOCAL_VARIABLE, EffectAnalysis
from generator.syntax import Expression, Operation, format_expression

MAX_VALUE = (1 << 64) - 1
MAX_DENSE_INDEX = 255
OPERATOR_FORMATS = {
    "not": "!{}",
    "ternary": "({} ? {} : {})",
    "implication": "(!{} || {})",
    "or": "({} || {})",
    "and": "({} && {})",
    "bor": "({} | {})",
    "band": "({} & {})",
    "eq": "({} == {})",
    "neq": "({} != {})",
    "lt": "({} < {})",
    "leq": "({} <= {})",
    "gt": "({} > {})",
    "geq": "({} >= {})",
    "lsh": "shift_left({}, {})",
    "add": "add_values({}, {})",
    "sub": "subtract_values({}, {})",
    "mul": "multiply_values({}, {})",
}


def quote_string(text: str) -> str:
    return json.dumps(text)


def indent_lines(lines: Iterable[str]) -> list[str]:
    return ["  " + line for line in lines]


def emit_block(head: str, lines: Iterable[str], tail: str = "}") -> list[str]:
    return [head + " {", *indent_lines(lines), tail]


def emit_name(variable: syntax.Variable) -> str:
    """The suffix keeps the name apart from C++ keywords and from the generated code's own names."""
    return variable.name + "_"


def is_sparse(variable: syntax.Variable) -> bool:
    return syntax.get_scalar_type(variable).maximum > MAX_DENSE_INDEX


def is_table_type(value_type: syntax.Type) -> bool:
    return isinstance(value_type, syntax.ArrayType) and value_type.index_type.maximum > MAX_DENSE_INDEX


def emit_loop_head(variable: syntax.Variable) -> str:
    maximum, name = syntax.get_scalar_type(variable).maximum, emit_name(variable)
    if is_sparse(variable):
        raise syntax.SpecificationError(f"the loop over {variable.name} has {maximum + 1} iterations")
    return f"for (Value {name} = 0; {name} <= {maximum}U; ++{name})"


def emit_argument_bindings(rule: syntax.Rule) -> list[str]:
    sources = ["self"] + [f"arguments[{index}]" for index in range(len(rule.parameters) - 1)]
    return [
        f"const Value {emit_name(parameter)} = {source};"
        for parameter, source in zip(rule.parameters, sources)
    ]


@dataclass(frozen=True)
class Emitter:
    """For traces, scalars have 64 bits, wide arrays are tables, and a failure reports the values it read.

    For the search, the state is a flat array of bytes.
    """

    analysis: EffectAnalysis
    is_for_traces: bool
    is_explaining: bool = False  # Each read of state is added to `observations`.
    is_observing_locals: bool = False
    field_versions: Mapping[str, Mapping[str, int]] = field(default_factory=dict)  # By record and member.

    def emit_type(self, value_type: syntax.Type, is_in_table: bool = False) -> str:
        if isinstance(value_type, syntax.RecordType):
            return value_type.name
        if isinstance(value_type, syntax.ScalarType):
            if not self.is_for_traces and value_type.maximum > MAX_DENSE_INDEX:
                raise syntax.SpecificationError(f"the search cannot store {value_type.name} in one byte")
            return "Value" if self.is_for_traces else "uint8_t"
        maximum = value_type.index_type.maximum
        if is_in_table or maximum > MAX_DENSE_INDEX:
            is_pruned = "true" if value_type.index_type.name == "Index" else "false"
            return f"Table<{self.emit_type(value_type.element_type, True)}, {is_pruned}>"
        return f"std::array<{self.emit_type(value_type.element_type)}, {maximum + 1}>"

    def emit_record(self, name: str, members: Iterable[syntax.Variable], base: str = "") -> list[str]:
        members = list(members)
        lines = [f"{self.emit_type(member.type)} {member.name}{{}};" for member in members]
        tied_members = ", ".join("self." + member.name for member in members)
        lines.append(f"static auto tie_fields(auto& self) {{ return std::tie({tied_members}); }}")
        if name in self.field_versions:
            versions = ", ".join(f"{self.field_versions[name].get(member.name, 1)}U" for member in members)
            lines += emit_block(
                "static uint32_t get_field_version(size_t index)",
                [f"return std::array{{{versions}}}[index];"],
            )
        return emit_block(f"struct {name}{base and ' : ' + base}", lines, "};")

    def emit_records(self) -> list[str]:
        records = self.analysis.model.records
        return [line for record in records for line in self.emit_record(record.name, record.members)]

    def emit_checked(self, expression: Expression, target_type: syntax.Type, target_text: str) -> str:
        code = self.emit_expression(expression)
        if not isinstance(target_type, syntax.ScalarType) or target_type.member_names:
            return code
        source_type = getattr(expression, "type", None)
        maximum = source_type.maximum if isinstance(source_type, syntax.ScalarType) else MAX_VALUE
        if maximum <= target_type.maximum:
            return code
        return f"check_range({code}, {target_type.maximum}U, {quote_string(target_text)})"

    def emit_designator(self, designator: syntax.Designator, is_written: bool) -> str:
        match designator:
            case syntax.Variable(name, is_global=is_global):
                return f"state.{name}" if is_global else emit_name(designator)
            case syntax.Field(record, name):
                return f"{self.emit_designator(record, is_written)}.{name}"
        array = designator.array
        if self.is_for_traces and isinstance(array, syntax.Variable) and array.name == LOCAL_VARIABLE:
            return "state.replica"
        assert isinstance(array.type, syntax.ArrayType)
        index = self.emit_checked(
            designator.index, array.type.index_type, format_expression(designator.index)
        )
        array_code = self.emit_designator(array, is_written)
        if is_written or not self.is_for_traces:
            return f"{array_code}[{index}]"
        return f"read_element({array_code}, {index}, state)"

    def emit_path(self, designator: syntax.Designator) -> str:
        """Returns code for the designator's text, with the values of its indexes."""
        match designator:
            case syntax.Variable(name):
                return f"std::string({quote_string(name)})"
            case syntax.Field(record, name):
                return f'{self.emit_path(record)} + ".{name}"'
        index = replace(self, is_explaining=False).emit_expression(designator.index)
        return f'{self.emit_path(designator.array)} + "[" + std::to_string({index}) + "]"'

    def emit_read(self, designator: syntax.Designator) -> str:
        code = self.emit_designator(designator, is_written=False)
        if not isinstance(designator.type, syntax.ScalarType):
            return code
        if self.is_explaining and (self.is_observing_locals or not isinstance(designator, syntax.Variable)):
            if designator.type.name in ("Root", "Nonce", "Reference"):
                return f"observe_hash(observations, {self.emit_path(designator)}, {code})"
            member_names = ", ".join(map(quote_string, designator.type.member_names))
            return f"observe_value(observations, {self.emit_path(designator)}, {code}, {{{member_names}}})"
        return code if isinstance(designator, syntax.Variable) else f"Value{{{code}}}"

    def emit_call(self, call: syntax.Call) -> str:
        function = self.analysis.model.functions[call.name]
        arguments = [
            self.emit_checked(argument, parameter.type, f"{parameter.name} of {call.name}")
            for argument, parameter in zip(call.arguments, function.parameters)
        ]
        if not self.analysis.function_effects[call.name].used_variables:
            return f"{call.name}({', '.join(arguments)})"
        if self.is_explaining:
            return f"explain_{call.name}({', '.join(['state', 'observations', *arguments])})"
        return f"{call.name}({', '.join(['state', *arguments])})"

    def emit_sparse_forall(self, expression: syntax.Quantified) -> str:
        """Visits the keys of the table that the variable indexes, within `first <= key & key < end ->`."""
        key, condition, bounds = expression.variable, expression.condition, []
        match condition:
            case Operation(
                "implication",
                (Operation("and", (Operation("leq", (first, left)), Operation("lt", (right, end)))), body),
            ) if left == right == key:
                condition, bounds = body, [first, end]
        nodes = list(syntax.walk_nodes(condition))
        tables = [node.array for node in nodes if isinstance(node, syntax.Element) and node.index == key]
        if len(set(tables)) != 1 or len(tables) != nodes.count(key):
            raise syntax.SpecificationError(f"a forall may use {key.name} only as the index of one array")
        predicate = f"[&](Value {emit_name(key)}) {{ return {self.emit_expression(condition)}; }}"
        arguments = ", ".join([predicate, *map(self.emit_expression, bounds)])
        return f"{self.emit_designator(tables[0], is_written=False)}.is_true_for_keys({arguments})"

    def emit_expression(self, expression: Expression) -> str:
        match expression:
            case syntax.Constant(value=value):
                return f"Value{{{value}U}}"
            case syntax.Call():
                return self.emit_call(expression)
            case syntax.Operation(operator, operands):
                return OPERATOR_FORMATS[operator].format(*map(self.emit_expression, operands))
            case syntax.Quantified(quantifier, variable, condition):
                if quantifier == "forall" and is_sparse(variable):
                    return self.emit_sparse_forall(expression)
                negation, result = ("!", "false") if quantifier == "forall" else ("", "true")
                test = f"if ({negation}{self.emit_expression(condition)}) return {result};"
                return f"[&] {{ {emit_loop_head(variable)} {{ {test} }} return !{result}; }}()"
        return self.emit_read(expression)

    def emit_check(self, condition: Expression, message: str, function_name: str) -> str:
        """Returns a statement that calls `function_name` of the runtime unless `condition` holds."""
        arguments = f"{quote_string(format_expression(condition))}, {quote_string(message)}"
        code = self.emit_expression(condition)
        if not self.is_for_traces:
            return f"if (!{code}) throw_failure({arguments}, {{}});"
        explanation = replace(self, is_explaining=True, is_observing_locals=True).emit_expression(condition)
        return (
            f"{function_name}(state, [&] {{ return {code}; }}, {arguments}, "
            f"[&](Observations& observations) {{ return {explanation}; }});"
        )

    def emit_statement(self, statement: syntax.Statement, function: syntax.Function | None) -> list[str]:
        match statement:
            case syntax.Assignment(target, value):
                if value is None and isinstance(target, syntax.Element) and is_table_type(target.array.type):
                    table = self.emit_designator(target.array, is_written=True)
                    return [f"{table}.erase_element({self.emit_expression(target.index)});"]
                code = (
                    "{}"
                    if value is None
                    else self.emit_checked(value, target.type, format_expression(target))
                )
                if value is not None and not isinstance(target.type, syntax.ScalarType):
                    code = f"copy_value({code})"
                return [f"{self.emit_designator(target, is_written=True)} = {code};"]
            case syntax.If(clauses):
                lines: list[str] = []
                for condition, body in clauses:
                    test = "" if condition is None else f"if ({self.emit_expression(condition)})"
                    head = (f"{lines.pop()} else {test}" if lines else test).strip()
                    lines += emit_block(head, self.emit_statements(body, function))
                return lines
            case syntax.While(condition, body):
                return emit_block(
                    f"while ({self.emit_expression(condition)})", self.emit_statements(body, function)
                )
            case syntax.For(variable, body):
                return emit_block(emit_loop_head(variable), self.emit_statements(body, function))
            case syntax.Return(value):
                if value is None or function is None or function.return_type is None:
                    return ["return;"]
                return [f"return {self.emit_checked(value, function.return_type, function.name)};"]
            case syntax.Assertion(condition, message):
                return [self.emit_check(condition, message, "check_assertion")]
        assert isinstance(statement, syntax.Call)
        return [self.emit_call(statement) + ";"]

    def emit_statements(
        self, body: Iterable[syntax.Statement], function: syntax.Function | None = None
    ) -> list[str]:
        return [line for statement in body for line in self.emit_statement(statement, function)]

    def emit_signature(self, function: syntax.Function) -> str:
        effects = self.analysis.function_effects[function.name]
        parameters = [
            f"{parameter.type.name if isinstance(parameter.type, syntax.RecordType) else 'Value'} "
            + emit_name(parameter)
            for parameter in function.parameters
        ]
        if self.is_explaining:
            parameters.insert(0, "Observations& observations")
        if effects.used_variables:
            part = "Local" if LOCAL_VARIABLE in effects.used_variables else "Global"
            qualifier = "" if effects.is_writing else "const "
            parameters.insert(0, f"{qualifier}{part if self.is_for_traces else ''}State& state")
        return_type = {None: "void", syntax.BOOLEAN: "bool"}.get(function.return_type, "Value")
        return f"{return_type} {'explain_' * self.is_explaining}{function.name}({', '.join(parameters)})"

    def emit_function(self, function: syntax.Function, specifier: str = "inline ") -> list[str]:
        lines = [f"Value {emit_name(variable)} = 0;" for variable in function.local_variables]
        lines += self.emit_statements(function.body, function)
        if function.return_type and not (function.body and isinstance(function.body[-1], syntax.Return)):
            lines.append(f'throw_failure("{function.name}", "the function returns a value", {{}});')
        return emit_block(specifier + self.emit_signature(function), lines)

    def emit_rule_table(self) -> list[str]:
        """Returns a RuleDescription named <rule>_rule for each rule."""
        lines = []
        for rule in self.analysis.model.rules:
            types = [(parameter.name, syntax.get_scalar_type(parameter)) for parameter in rule.parameters[1:]]
            parameters = ", ".join(
                f'{{"{name}", "{scalar.name}", {scalar.maximum}U, '
                f'{{{", ".join(map(quote_string, scalar.member_names))}}}}}'
                for name, scalar in types
            )
            lines.append(f'const RuleDescription {rule.name}_rule{{"{rule.name}", {{{parameters}}}}};')
        return lines
