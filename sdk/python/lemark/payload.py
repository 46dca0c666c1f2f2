"""Compares an ISO 20022 payload with its transfer, as docs/formats.md defines. Replicas parse no XML."""

import re
from collections.abc import Iterable, Sequence
from typing import Literal

from .configuration import Configuration, Member
from .errors import PayloadMismatchError
from .leaf import EntryKind, ExecutedTransfer, Outcome
from .message_parser import WHITE_SPACE, MessageElement, parse_message
from .payload_text import decode_message_text, is_payment_message
from .receipt import Receipt
from .transfer import Operation
from .verifier import Verifier

PayloadVerdict = Literal["match", "mismatch", "incomplete", "unchecked"]
_Members = Sequence[Member]

_CONFIGURATION_COUNT_RULES_VERSION = 3
# From the ledger outward.
_DEBTOR_AGENTS = "InstgAgt PrvsInstgAgt3 PrvsInstgAgt2 PrvsInstgAgt1 PrvsInstgAgt DbtrAgt Dbtr".split()
_CREDITOR_AGENTS = "InstdAgt IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 CdtrAgt Cdtr".split()
# Case and width folding. Single-byte text is decoded as Latin-1, so the first row also has the bytes of
# U+0130 and U+0131 in ISO 8859-3 and ISO 8859-9.
_ASCII_FOLDINGS = {
    **dict.fromkeys((0x130, 0x131, 0xA9, 0xB9, 0xDD, 0xFD), "I"),
    **{0xDF: "SS", 0x1E9E: "SS", 0x17F: "S", 0x212A: "K"},
    **dict(enumerate(("FF", "FI", "FL", "FFI", "FFL", "ST", "ST"), 0xFB00)),
    **{code: chr(code - 0xFF01 + ord("!")) for code in range(0xFF01, 0xFF5F)},
}


def _normalize_value(name: str, text: str) -> str:
    """Parsers and libraries may strip or fold other characters than ASCII differently."""
    if re.search("[^\0-~]", text):
        raise ValueError(f"{name} has a character that is not ASCII")
    return text.strip(WHITE_SPACE).upper()


def _find_only_element(elements: Iterable[MessageElement], name: str) -> MessageElement | None:
    found = [element for element in elements if element.name == name]
    if len(found) > 1:
        raise ValueError(f"it has {len(found)} {name} elements, expected 1")
    return found[0] if found else None


class _Message:
    def __init__(self, payload: bytes) -> None:
        self._elements = parse_message(decode_message_text(payload))
        self.transaction = _find_only_element(self._elements, "CdtTrfTxInf")

    def find_element(
        self, parent: MessageElement | None, name: str, is_recursive: bool = False
    ) -> MessageElement | None:
        if parent is None:
            return None
        descendants = self._elements[parent.index + 1 : parent.end_index]
        children = (element for element in descendants if element.parent_index == parent.index)
        return _find_only_element(descendants if is_recursive else children, name)

    def find_header(self) -> MessageElement | None:
        index = self.transaction.parent_index if self.transaction else None
        return None if index is None else self.find_element(self._elements[index], "GrpHdr")


def _read_text(element: MessageElement) -> str:
    """Of a value in several parts, parsers return the first, the last or all."""
    if element.end_index != element.index + 1 or len(element.text_parts) > 1:
        raise ValueError(f"{element.name} has markup in its value")
    return "".join(element.text_parts)


def _list_ascii_forms(identifier: MessageElement) -> list[str]:
    """MmbId is free text. It is compared without its non-ASCII characters, and also after folding them."""
    forms = [_read_text(identifier)]
    if identifier.name == "MmbId":
        forms = [re.sub("[^\0-~]", "", text) for text in (forms[0], forms[0].translate(_ASCII_FOLDINGS))]
    return [_normalize_value(identifier.name, text) for text in forms]


def _compare_amount(configuration: Configuration, transfer: ExecutedTransfer, message: _Message) -> None:
    element = message.find_element(message.transaction, "IntrBkSttlmAmt")
    if element is None:
        raise ValueError("it has no transaction with an IntrBkSttlmAmt")
    amount = _normalize_value(element.name, _read_text(element))
    if any(name.endswith(":Ccy") for name in element.attributes):
        raise ValueError("Ccy has a namespace prefix")
    code = _normalize_value("Ccy", element.attributes.get("Ccy", ""))
    digits_by_code = {record.code: record.minor_digits for record in configuration.currencies}
    digits = digits_by_code.get(transfer.currency, 0)
    units, fraction = divmod(transfer.amount_minor, 10**digits)
    expected = f"{units}.{fraction:0{digits}}"
    match = re.fullmatch(r"\+?(?=\.?[0-9])([0-9]*+)\.?([0-9]*)", amount)
    if code != transfer.currency or not match or ".".join(match.groups()).strip("0") != expected.strip("0"):
        stated = f"{amount} {code}"[:80]
        raise ValueError(f"IntrBkSttlmAmt is {stated!r}, but the transfer has {expected} {transfer.currency}")


def _compare_identifier(members: _Members, owner: str, agent_name: str, identifier: str) -> None:
    """An identifier of no member contradicts nothing, since a member can act for any other bank."""
    names = (
        member.name
        for key in (identifier, identifier[:8], identifier[:8] + "XXX")
        for member in members
        if identifier and (member.name.upper() == identifier or member.bic.upper() == key)
    )
    if (name := next(names, owner)) != owner:
        raise ValueError(f"{agent_name} is {name}, but the transfer has {owner!r}")


def _compare_agent(members: _Members, account: str, agent_names: list[str], message: _Message) -> None:
    for name in agent_names:
        agent = message.find_element(message.transaction, name)
        agent = agent or message.find_element(message.find_header(), name)
        if agent is None:
            continue
        institution = message.find_element(agent, "FinInstnId")
        for identifier_name in ("BICFI", "BIC", "MmbId"):
            if element := message.find_element(institution, identifier_name, is_recursive=True):
                for identifier in _list_ascii_forms(element):
                    _compare_identifier(members, account.partition("/")[0], name, identifier)
        return


def _describe_agent_mismatch(members: _Members, transfer: ExecutedTransfer, message: _Message) -> str:
    try:
        _compare_agent(members, transfer.debtor_account, _DEBTOR_AGENTS, message)
        _compare_agent(members, transfer.creditor_account, _CREDITOR_AGENTS, message)
    except ValueError as error:
        return str(error)
    return ""


def _may_be_final_leaf(receipt: Receipt) -> bool:
    """The final leaf of a queued payment always has a salt in `detail`, which are its last 8 bytes."""
    is_transfer = receipt.leaf.kind == EntryKind.TRANSFER
    return is_transfer and receipt.transfer.outcome != Outcome.DUPLICATE and any(receipt.leaf_bytes[-8:])


def _find_opening_configuration(
    verifier: Verifier, receipt: Receipt, executing: Configuration
) -> Configuration | None:
    """A transfer's salt starts with the Elias gamma code of its configuration count (docs/formats.md)."""
    salt, transfer = int.from_bytes(receipt.leaf_bytes[-8:], "little"), receipt.transfer
    if salt == 0 or transfer.operation != Operation.TRANSFER or transfer.outcome == Outcome.DUPLICATE:
        return executing
    secret_bit_count = 2 * salt.bit_length() - 65
    number = executing.number + 1 - (salt >> secret_bit_count) if secret_bit_count > 0 else -1
    return verifier.find_configuration(number) if number >= 0 else None


def compare_payload(verifier: Verifier, receipt: Receipt, payload: bytes) -> PayloadVerdict:
    """As check_payload, but returns "match", "incomplete" or "unchecked"."""
    payload = bytes(payload)
    if not is_payment_message(payload):
        return "unchecked"
    configuration, transfer = verifier.find_entry_configuration(receipt), receipt.transfer
    has_count = configuration and configuration.rules_version >= _CONFIGURATION_COUNT_RULES_VERSION
    if configuration and has_count:
        configuration = _find_opening_configuration(verifier, receipt, configuration)
    # A currency never changes, but the BICs of another configuration can name other members.
    members = configuration.members if configuration else ()
    try:
        message = _Message(payload)
        _compare_amount(configuration or receipt.certificate.configuration, transfer, message)
        if not (reason := _describe_agent_mismatch(members, transfer, message)):
            return "match" if configuration else "incomplete"
        if configuration and not has_count and _may_be_final_leaf(receipt):
            for opening in verifier.list_opening_configurations(configuration, transfer.created_at):
                if not _describe_agent_mismatch(opening.members if opening else (), transfer, message):
                    return "incomplete"
    except ValueError as error:
        reason = str(error)
    raise PayloadMismatchError(f"the payment message contradicts its transfer: {reason}")


def check_payload(verifier: Verifier, receipt: Receipt, payload: bytes) -> bool:
    """Returns True for a pacs.008 or pacs.009 that agrees with the transfer, and False for any other content.

    Raises PayloadMismatchError for a payment message that differs, is malformed or has several transactions.
    Also returns False if all but the agents agree, and `verifier` cannot tell which BICs apply.
    The caller has verified `payload` against the receipt's payload digest.
    """
    return compare_payload(verifier, receipt, payload) == "match"
