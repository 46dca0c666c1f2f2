"""Builds a Model from the syntax tree that murphi2xml prints, and refuses every unknown construct."""

import operator
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from xml.etree import ElementTree
from xml.etree.ElementTree import Element as Node

from generator import syntax
from generator.syntax import SpecificationError

CONSTANT_OPERATORS: dict[str, Callable[[int, int], int]] = {
    "add": operator.add,
    "sub": operator.sub,
    "mul": operator.mul,
    "lsh": operator.lshift,
}


def parse_specification(text: str) -> syntax.Model:
    result = subprocess.run(["murphi2xml"], input=text, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SpecificationError(f"murphi2xml: {result.stderr.strip()}")
    parser = Parser()
    for node in get_child(ElementTree.fromstring(result.stdout), "model"):
        parser.parse_declaration(node)
    return parser.model


def create_refusal(node: Node, description: str = "") -> SpecificationError:
    return SpecificationError(f"line {node.get('first_line')}: {description or node.tag} is not supported")


def get_child(node: Node, path: str) -> Node:
    child = node.find(path)
    if child is None:
        raise create_refusal(node, f"{node.tag} without {path}")
    return child


def check_children(node: Node, *known_tags: str) -> None:
    for child in node:
        if child.tag not in known_tags:
            raise create_refusal(node, f"{node.tag} with {child.tag}")


def split_conjuncts(expression: syntax.Expression) -> tuple[syntax.Expression, ...]:
    if isinstance(expression, syntax.Operation) and expression.operator == "and":
        return split_conjuncts(expression.operands[0]) + split_conjuncts(expression.operands[1])
    return (expression,)


class Parser:
    def __init__(self) -> None:
        self.model = syntax.Model()
        self.types: dict[str, syntax.Type] = {"boolean": syntax.BOOLEAN}
        self.symbols: dict[str, syntax.Constant | syntax.Variable] = {
            "false": syntax.Constant("false", 0),
            "true": syntax.Constant("true", 1),
        }

    def parse_declaration(self, node: Node) -> None:
        name = node.get("name", "")
        match node.tag:
            case "constdecl":
                check_children(node, "value")
                self.define_constant(name, self.evaluate_constant(get_child(node, "value/*")))
            case "typedecl":
                self.types[name] = self.parse_type(get_child(node, "value/*"), name)
            case "vardecl":
                variable_type = self.parse_type(get_child(node, "type/*"), name.title())
                self.symbols[name] = variable = syntax.Variable(name, variable_type, is_global=True)
                self.model.variables.append(variable)
            case "function":
                self.model.functions[name] = self.parse_function(node)
            case "startstate" if not self.model.start_state:
                check_children(node, "body")
                self.model.start_state = self.parse_block(node)
            case "ruleset":
                self.model.rules.append(self.parse_ruleset(node))
            case "propertyrule":
                self.model.invariants.append(self.parse_assertion(node, name))
            case _:
                raise create_refusal(node)

    def define_constant(self, name: str, value: int) -> None:
        self.symbols[name] = syntax.Constant(name, value)
        self.model.constants[name] = value

    def evaluate_constant(self, node: Node) -> int:
        if node.tag in CONSTANT_OPERATORS:
            left, right = (self.evaluate_constant(get_child(node, side)) for side in ("lhs/*", "rhs/*"))
            return CONSTANT_OPERATORS[node.tag](left, right)
        constant = self.parse_expression(node)
        if not isinstance(constant, syntax.Constant):
            raise create_refusal(node, f"{node.tag} in a constant")
        return constant.value

    def parse_type(self, node: Node, name: str) -> syntax.Type:
        """`name` names the type if it is anonymous."""
        match node.tag:
            case "typeexprid":
                return self.types[node.attrib["name"]]
            case "range":
                minimum, maximum = (
                    self.evaluate_constant(get_child(node, end)) for end in ("min/*", "max/*")
                )
                if minimum != 0 or maximum >= 1 << 64:
                    raise create_refusal(node, f"the range {minimum} .. {maximum}")
                return syntax.ScalarType(name, maximum)
            case "enum":
                member_names = tuple(member.attrib["name"] for member in node)
                for value, member_name in enumerate(member_names):
                    self.define_constant(member_name, value)
                return syntax.ScalarType(name, len(member_names) - 1, member_names)
            case "array":
                index_type = self.parse_type(get_child(node, "indextype/*"), name)
                if not isinstance(index_type, syntax.ScalarType):
                    raise create_refusal(node, "an array with this index type")
                return syntax.ArrayType(index_type, self.parse_type(get_child(node, "elementtype/*"), name))
            case "record":
                record = syntax.RecordType(name, tuple(self.parse_variable(child, name) for child in node))
                self.model.records.append(record)
                return record
        raise create_refusal(node)

    def parse_variable(self, node: Node, type_prefix: str = "") -> syntax.Variable:
        if node.tag not in ("vardecl", "quantifier"):
            raise create_refusal(node)
        name = node.attrib["name"]
        type_name = type_prefix + name.title().replace("_", "")
        return syntax.Variable(name, self.parse_type(get_child(node, "type/*"), type_name))

    @contextmanager
    def open_scope(self, nodes: list[Node]) -> Iterator[tuple[syntax.Variable, ...]]:
        variables = tuple(map(self.parse_variable, nodes))
        for node, variable in zip(nodes, variables):
            if not (isinstance(variable.type, syntax.RecordType) and node.get("readonly") == "1"):
                syntax.get_scalar_type(variable)
            if variable.name in self.symbols:
                raise create_refusal(node, f"shadowing {variable.name}")
            self.symbols[variable.name] = variable
        yield variables
        for variable in variables:
            del self.symbols[variable.name]

    def parse_function(self, node: Node) -> syntax.Function:
        parameter_nodes = node.findall("parameters/*")
        if any(parameter.get("readonly") != "1" for parameter in parameter_nodes):
            raise create_refusal(node, "a var parameter")
        type_node = node.find("returntype/*")
        return_type = None if type_node is None else self.parse_type(type_node, "")
        if isinstance(return_type, (syntax.RecordType, syntax.ArrayType)):
            raise create_refusal(node, "a record or array as a return value")
        with self.open_scope(parameter_nodes) as parameters, self.open_scope(
            node.findall("decls/*")
        ) as local:
            return syntax.Function(
                node.attrib["name"], parameters, return_type, local, self.parse_block(node)
            )

    def parse_ruleset(self, node: Node) -> syntax.Rule:
        if [child.tag for child in node.findall("rules/*")] != ["simplerule"]:
            raise create_refusal(node, "a ruleset with other than one rule")
        rule = get_child(node, "rules/simplerule")
        check_children(rule, "guard", "body")
        with self.open_scope(node.findall("quantifiers/*")) as parameters:
            conjuncts = split_conjuncts(self.parse_operand(rule, "guard"))
            return syntax.Rule(rule.attrib["name"], parameters, conjuncts, self.parse_block(rule))

    def parse_assertion(self, node: Node, message: str) -> syntax.Assertion:
        category = get_child(node, "property").attrib["category"]
        if category != "assertion":
            raise create_refusal(node, category)
        return syntax.Assertion(self.parse_operand(node, "property/expr"), message)

    def parse_block(self, node: Node) -> syntax.Block:
        return tuple(map(self.parse_statement, node.findall("body/*")))

    def parse_statement(self, node: Node) -> syntax.Statement:
        match node.tag:
            case "assignment":
                target = self.parse_designator(get_child(node, "lhs/*"))
                return syntax.Assignment(target, self.parse_operand(node, "rhs"))
            case "clear":
                return syntax.Assignment(self.parse_designator(node[0]), None)
            case "if":
                return syntax.If(tuple(map(self.parse_clause, node)))
            case "while":
                return syntax.While(self.parse_operand(node, "condition"), self.parse_block(node))
            case "forstmt":
                with self.open_scope([get_child(node, "quantifier")]) as (variable,):
                    return syntax.For(variable, self.parse_block(node))
            case "return":
                return syntax.Return(self.parse_expression(node[0]) if len(node) else None)
            case "propertystmt":
                return self.parse_assertion(node, node.get("message", ""))
            case "procedurecall":
                return self.parse_call(node[0])
        raise create_refusal(node)

    def parse_clause(self, node: Node) -> tuple[syntax.Expression | None, syntax.Block]:
        condition = None if node.find("condition") is None else self.parse_operand(node, "condition")
        return condition, self.parse_block(node)

    def parse_call(self, node: Node) -> syntax.Call:
        name = node.attrib["name"]
        if name not in self.model.functions:
            raise create_refusal(node, f"the recursive call of {name}")
        return syntax.Call(name, tuple(map(self.parse_expression, node.findall("argument/*"))))

    def parse_operand(self, node: Node, path: str) -> syntax.Expression:
        return self.parse_expression(get_child(node, path + "/*"))

    def parse_expression(self, node: Node) -> syntax.Expression:
        match node.tag:
            case "number":
                return syntax.Constant(node.attrib["value"], int(node.attrib["value"]))
            case "exprid":
                return self.symbols[node.attrib["id"]]
            case "field" | "element":
                return self.parse_designator(node)
            case "functioncall":
                return self.parse_call(node)
            case "forall" | "exists":
                with self.open_scope([get_child(node, "quan/*")]) as (variable,):
                    return syntax.Quantified(node.tag, variable, self.parse_operand(node, "expr"))
            case tag if tag in ("not", "ternary") or tag in syntax.BINARY_OPERATORS:
                operands = tuple(self.parse_expression(child[0]) for child in node)
                for operand in operands:
                    if isinstance(getattr(operand, "type", None), (syntax.RecordType, syntax.ArrayType)):
                        raise create_refusal(node, "a record or array as an operand")
                return syntax.Operation(tag, operands)
        raise create_refusal(node)

    def parse_designator(self, node: Node) -> syntax.Designator:
        if node.tag == "exprid" and isinstance(symbol := self.symbols[node.attrib["id"]], syntax.Variable):
            return symbol
        parent = self.parse_designator(get_child(node, "lhs/*"))
        if node.tag == "element" and isinstance(parent.type, syntax.ArrayType):
            return syntax.Element(parent, self.parse_operand(node, "rhs"), parent.type.element_type)
        if node.tag == "field" and isinstance(parent.type, syntax.RecordType):
            name = get_child(node, "rhs/string").attrib["value"]
            return syntax.Field(
                parent, name, {member.name: member.type for member in parent.type.members}[name]
            )
        raise create_refusal(node)
