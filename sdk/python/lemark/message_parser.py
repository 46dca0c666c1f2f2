"""Parses the subset of XML 1.0 that docs/formats.md allows in a payment message.

libxml2, Expat and browsers each accept other documents and build other trees, so all three verifiers
implement this grammar.
"""

import re
from collections import Counter
from dataclasses import dataclass, field

WHITE_SPACE = " \t\r\n"
_SPACE = f"[{WHITE_SPACE}]"
_NAME_START = "A-Za-z_\xc0-\xd6\xd8-\xf6\xf8-\u02ff\u0386-\u167f\u3041-\ud7ff"
_NAME = f"[{_NAME_START}][{_NAME_START}0-9.-]*+"
_QUALIFIED_NAME = f"{_NAME}(?::{_NAME})?"
_ATTRIBUTE = rf"""{_SPACE}++({_QUALIFIED_NAME}){_SPACE}*={_SPACE}*("[^<"]*"|'[^<']*')"""
_TOKEN = (
    "(?s)(?P<text>[^<]+)"
    rf"|</(?P<end_name>{_QUALIFIED_NAME}){_SPACE}*>"
    rf"|<(?P<name>{_QUALIFIED_NAME})(?P<attributes>(?:{_ATTRIBUTE})*){_SPACE}*(?P<empty>/?)>"
    r"|<!--(?:-?[^-])*-->"
    r"|<!\[CDATA\[(?P<cdata>.*?)]]>"
    rf"|<\?(?P<target>{_NAME})(?:{_SPACE}.*?)??\?>"
)
_INVALID_CHARACTER = "[\0-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]"
_REFERENCE = "&(?:(lt|gt|amp|quot|apos);|#0*([0-9]{1,7});|#x0*([0-9a-fA-F]{1,6});)?"
_ENTITIES = {"lt": "<", "gt": ">", "amp": "&", "quot": '"', "apos": "'"}
_NAMESPACE_PREFIX = "xmlns:"


@dataclass
class MessageElement:
    name: str  # Without a prefix.
    index: int  # In document order.
    parent_index: int | None
    attributes: dict[str, str]  # By their names with prefixes.
    # The runs of text and the CDATA sections that are more than white space, without surrounding white space.
    text_parts: list[str] = field(default_factory=list)
    end_index: int = 0  # Of the first element after its descendants.


def _require_well_formed(condition: object) -> None:
    if not condition:
        raise ValueError("it is not one well-formed XML document")


def _resolve_reference(match: re.Match[str]) -> str:
    entity_name, decimal, hexadecimal = match.groups()
    if entity_name:
        return _ENTITIES[entity_name]
    code = int(decimal) if decimal else int(hexadecimal or "0", 16)
    _require_well_formed(code <= 0x10FFFF and not re.match(_INVALID_CHARACTER, chr(code)))
    return chr(code)


def _resolve_references(text: str) -> str:
    return re.sub(_REFERENCE, _resolve_reference, text) if "&" in text else text


def _list_declared_prefixes(element: MessageElement) -> list[str]:
    names = (name for name in element.attributes if name.startswith(_NAMESPACE_PREFIX))
    return [name.removeprefix(_NAMESPACE_PREFIX) for name in names]


class _TreeBuilder:
    def __init__(self) -> None:
        self.elements: list[MessageElement] = []
        self.open_tags: list[tuple[str, MessageElement]] = []  # With their prefixed names.
        self._declaration_counts = Counter(["xml", "xmlns"])  # In scope, by namespace prefix.

    def add_token(self, token: re.Match[str]) -> None:
        if name := token["name"]:
            self._open_element(name, token["attributes"])
            if token["empty"]:
                self._close_element(name)
        elif token["end_name"]:
            self._close_element(token["end_name"])
        elif token["cdata"] is not None:
            self._add_text(token["cdata"])
        elif token["target"]:
            _require_well_formed(token["target"].lower() != "xml")
        elif (text := token["text"]) and text.strip(WHITE_SPACE):
            _require_well_formed("]]>" not in text)
            self._add_text(_resolve_references(text))

    def _add_text(self, text: str) -> None:
        _require_well_formed(self.open_tags)
        if text := text.strip(WHITE_SPACE):
            self.open_tags[-1][1].text_parts.append(text)

    def _open_element(self, name: str, attribute_text: str) -> None:
        _require_well_formed(not self.elements or self.open_tags)
        parent_index = self.open_tags[-1][1].index if self.open_tags else None
        element = MessageElement(name.rpartition(":")[2], len(self.elements), parent_index, {})
        if attribute_text:
            for attribute_name, quoted_value in re.findall(_ATTRIBUTE, attribute_text):
                _require_well_formed(attribute_name not in element.attributes)
                element.attributes[attribute_name] = _resolve_references(quoted_value[1:-1])
            self._declaration_counts.update(_list_declared_prefixes(element))
        for used_name in (name, *element.attributes):
            prefix = used_name.rpartition(":")[0]
            _require_well_formed(not prefix or self._declaration_counts[prefix] > 0)
        self.elements.append(element)
        self.open_tags.append((name, element))

    def _close_element(self, name: str) -> None:
        _require_well_formed(self.open_tags and self.open_tags[-1][0] == name)
        _, element = self.open_tags.pop()
        element.end_index = len(self.elements)
        if element.attributes:
            self._declaration_counts.subtract(_list_declared_prefixes(element))


def parse_message(text: str) -> list[MessageElement]:
    """Returns the elements of `text`, a result of decode_message_text, in order. Raises ValueError."""
    _require_well_formed(not re.search(_INVALID_CHARACTER, text))
    # The pattern takes some 10 ms to compile, so importing the module does not.
    token_pattern, builder, offset = re.compile(_TOKEN), _TreeBuilder(), 0
    while token := token_pattern.match(text, offset):
        builder.add_token(token)
        offset = token.end()
    if text.startswith("<!DOCTYPE", offset):
        raise ValueError("it has a DOCTYPE")
    _require_well_formed(offset == len(text) and builder.elements and not builder.open_tags)
    return builder.elements
