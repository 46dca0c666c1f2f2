"""Compares an ISO 20022 payload with its transfer, as docs/formats.md defines. Replicas parse no XML."""

import re
from collections.abc import Sequence
from string import whitespace
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .configuration import Configuration, Member
from .errors import PayloadMismatchError
from .leaf import EntryKind, ExecutedTransfer, Outcome
from .receipt import Receipt
from .verifier import Verifier

_Members = Sequence[Member]

# An entity could hide the message's name.
_MESSAGE_PATTERN = re.compile(rb"[<:](FIToFICstmrCdtTrf|FICdtTrf|FinInstnCdtTrf)|<!ENTITY")
# From the ledger outward.
_DEBTOR_AGENTS = "InstgAgt PrvsInstgAgt3 PrvsInstgAgt2 PrvsInstgAgt1 PrvsInstgAgt DbtrAgt Dbtr".split()
_CREDITOR_AGENTS = "InstdAgt IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 CdtrAgt Cdtr".split()


def _find_only_element(parent: Element, path: str) -> Element | None:
    elements = parent.findall(re.sub(r"\w+", r"{*}\g<0>", path))
    if len(elements) > 1:
        raise ValueError(f"it has {len(elements)} {path.split('/')[-1]} elements, expected 1")
    return elements[0] if elements else None


def _normalize_text(text: str | None) -> str:
    return (text or "").strip(whitespace).encode().upper().decode()


def _compare_amount(configuration: Configuration, transfer: ExecutedTransfer, root: Element) -> None:
    element = _find_only_element(root, ".//CdtTrfTxInf/IntrBkSttlmAmt")
    if element is None or len(element) > 0:
        raise ValueError("it has no transaction with an IntrBkSttlmAmt")
    amount, code = _normalize_text(element.text), _normalize_text(element.get("Ccy"))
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


def _compare_agent(members: _Members, account: str, agent_names: list[str], root: Element) -> None:
    for name in agent_names:
        for path in (f".//CdtTrfTxInf/{name}", f".//CdtTrfTxInf/../GrpHdr/{name}"):
            if (agent := _find_only_element(root, path)) is None:
                continue
            for identifier_name in ("BICFI", "BIC", "MmbId"):
                if (element := _find_only_element(agent, f"FinInstnId//{identifier_name}")) is not None:
                    owner = account.partition("/")[0]
                    _compare_identifier(members, owner, name, _normalize_text(element.text))
            return


def _describe_agent_mismatch(members: _Members, transfer: ExecutedTransfer, root: Element) -> str:
    try:
        _compare_agent(members, transfer.debtor_account, _DEBTOR_AGENTS, root)
        _compare_agent(members, transfer.creditor_account, _CREDITOR_AGENTS, root)
    except ValueError as error:
        return str(error)
    return ""


def _may_be_final_leaf(receipt: Receipt) -> bool:
    """The final leaf of a queued payment always has a salt in `detail`, which are its last 8 bytes."""
    is_transfer = receipt.leaf.kind == EntryKind.TRANSFER
    return is_transfer and receipt.transfer.outcome != Outcome.DUPLICATE and any(receipt.leaf_bytes[-8:])


def check_payload(verifier: Verifier, receipt: Receipt, payload: bytes) -> bool:
    """Returns True for a pacs.008 or pacs.009 that agrees with the transfer, and False for any other content.

    Raises PayloadMismatchError for a payment message that differs, is malformed or has several transactions.
    Also returns False if all but the agents agree, and `verifier` cannot tell which BICs apply.
    The caller has verified `payload` against the receipt's payload digest.
    """
    ascii_text = payload.replace(b"\0", b"")  # ASCII characters in UTF-16.
    if not _MESSAGE_PATTERN.search(ascii_text):
        return False
    configuration, transfer = verifier.find_entry_configuration(receipt), receipt.transfer
    # A currency never changes, but the BICs of another configuration can name other members.
    members = configuration.members if configuration else ()
    try:
        if b"<!DOCTYPE" in ascii_text:
            raise ValueError("it has a DOCTYPE")
        root = ElementTree.fromstring(payload)
        _find_only_element(root, ".//CdtTrfTxInf")
        _compare_amount(configuration or receipt.certificate.configuration, transfer, root)
        if not (reason := _describe_agent_mismatch(members, transfer, root)):
            return configuration is not None
        if configuration and _may_be_final_leaf(receipt):
            for opening in verifier.list_opening_configurations(configuration, transfer.created_at):
                if not _describe_agent_mismatch(opening.members if opening else (), transfer, root):
                    return False
    except (ElementTree.ParseError, LookupError):
        reason = "it is not one well-formed XML document"
    except ValueError as error:
        reason = str(error)
    raise PayloadMismatchError(f"the payment message contradicts its transfer: {reason}")
