"""The values by which a resend under another reference equals its original.

They are those of TransactionKeys in src/payments, without the hashing.
"""

import re
from dataclasses import dataclass

from .leaf import ExecutedTransfer
from .message_parser import MessageElement, parse_message
from .payload_text import decode_message_text

_Values = list[tuple[str, str]]  # The path and the text of each.

_MESSAGE_TYPES = {"FIToFICstmrCdtTrf": "pacs.008", "FICdtTrf": "pacs.009", "FinInstnCdtTrf": "pacs.009"}
_PLACEHOLDERS = {"NOTPROVIDED", "NOT PROVIDED", "NONREF", "NOREF", "N/A"}
# The transfer's own fields cover the amount and the agents of this leg.
_EXCLUDED_NAMES = set(
    "PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmReq XpryDtTm PmtSgntr "
    "InstgAgt InstdAgt".split()
)
_DATE_NAMES = {"AccptncDtTm", "PoolgAdjstmntDt", "AddtlDtTm"}
# Later versions require a type where earlier ones have none.
_TYPED_NAMES = {"RltdDt", "RmtAmtAndTp", "DscntApldAmt", "TaxAmt"}
_TYPED_AMOUNT_NAMES = {"DuePyblAmt", "DscntApldAmt", "CdtNoteAmt", "TaxAmt", "RmtdAmt"}
# The name that an element has in every version, or "" if only some versions put it around its value.
_COMMON_NAMES = {
    "ChrgsInf/Pty": "Agt",
    "AdrTp/Cd": "",
    "RltdDt/Dt": "",
    "RltdRmtInf/RmtLctnDtls": "",
    "RmtLctnDtls/Mtd": "RmtLctnMtd",
    "RmtLctnDtls/ElctrncAdr": "RmtLctnElctrncAdr",
    "RmtLctnDtls/PstlAdr": "RmtLctnPstlAdr",
    "Dtls/RptgCd": "Cd",
    "DscntApldAmt/Amt": "",
    "TaxAmt/Amt": "",
    "RmtAmtAndTp/Amt": "",
    "RptgCd/Cd": "",
    "Frqcy/Tp": "",
    "BICFI": "BIC",
    "AnyBIC": "BIC",
    "BICOrBEI": "BIC",
    "PrvsInstgAgt": "PrvsInstgAgt1",
    "PrvsInstgAgtAcct": "PrvsInstgAgt1Acct",
    "AdmstnZn": "AdmstnZone",
    "AddtlDtTm": "",
}


@dataclass(frozen=True)
class TransactionKeys:
    money: tuple[str, int, str]  # The debtor account, the amount and the currency.
    values: _Values  # Those that no resend changes.
    dates: _Values
    creditor_account: str
    instructed_agent: str
    # Each of these three is empty if it is absent or a placeholder.
    transaction_id: str
    instruction_id: str
    end_to_end_id: str
    message_id: str
    creation_time: str

    def has_same_values(self, other: "TransactionKeys") -> bool:
        """A BIC resolves to another member after a branch has been admitted."""
        return (self.money, self.values) == (other.money, other.values) and (
            self.creditor_account == other.creditor_account or self.instructed_agent == other.instructed_agent
        )

    def is_certain_resend(self, original: "TransactionKeys") -> bool:
        """A recurring payment can repeat everything but its dates, and a resend can have a new InstrId."""
        if not self.has_same_values(original) or self.dates != original.dates:
            return False
        if self.transaction_id and original.transaction_id:
            return self.transaction_id == original.transaction_id
        identifiers = self.instruction_id, self.end_to_end_id
        return any(identifiers) and identifiers == (original.instruction_id, original.end_to_end_id)


def _normalize_bic(bic: str) -> str:
    return bic.upper().removesuffix("XXX") if len(bic) == 11 else bic.upper()


def _get_common_name(parent_name: str, name: str) -> str:
    if parent_name in ("RfrdDocAmt", "Amt") and name in _TYPED_AMOUNT_NAMES:
        return "RmtAmtAndTp"
    return _COMMON_NAMES.get(f"{parent_name}/{name}", _COMMON_NAMES.get(name, name))


class _Document:
    def __init__(self, payload: bytes) -> None:
        self.elements = parse_message(decode_message_text(payload))

    def list_children(self, parent: MessageElement) -> list[MessageElement]:
        descendants = self.elements[parent.index + 1 : parent.end_index]
        return [element for element in descendants if element.parent_index == parent.index]

    def find_element(self, parent: MessageElement | None, path: str) -> MessageElement | None:
        for name in path.split("/"):
            children = self.list_children(parent) if parent else []
            parent = next((child for child in children if child.name == name), None)
        return parent

    def get_text(self, parent: MessageElement | None, path: str) -> str:
        element = self.find_element(parent, path)
        return "".join(element.text_parts) if element else ""

    def list_values(self, element: MessageElement, parent_name: str, parent_path: str) -> _Values:
        if (element.name == "Tp" and parent_name in _TYPED_NAMES) or element.name == "XpryDtTm":
            return []
        is_type_choice = parent_path.endswith("/Dtls/Tp") and element.name == "Prtry"
        name = "" if is_type_choice else _get_common_name(parent_name, element.name)
        path = f"{parent_path}/{name}" if name else parent_path
        children = self.list_children(element)
        values = [value for child in children for value in self.list_values(child, element.name, path)]
        if not (text := "".join(element.text_parts)):
            return values
        if name == "BIC":
            text = _normalize_bic(text)
        elif (currency := element.attributes.get("Ccy", "")) or element.name == "XchgRate":
            text = f"{(text if '.' in text else text + '.').rstrip('0').lstrip('+0')} {currency}"
        else:  # A run of white space counts as its last character.
            text = re.sub(r"(?a)\s+(?=\s)", "", text)
        return [*values, (path, text)]

    def list_transaction_values(self, transaction: MessageElement, selects_dates: bool) -> _Values:
        values = (
            value
            for child in self.list_children(transaction)
            if child.name not in _EXCLUDED_NAMES and (child.name in _DATE_NAMES) == selects_dates
            for value in self.list_values(child, transaction.name, "")
        )
        return sorted(values, key=lambda value: value[0])  # The order of the elements depends on the version.


def read_transaction_keys(transfer: ExecutedTransfer, payload: bytes) -> TransactionKeys | None:
    """Returns None unless `payload` is one pacs.008 or pacs.009 with a transaction."""
    try:
        document = _Document(payload)
        (message,) = (element for element in document.elements if element.name in _MESSAGE_TYPES)
        (transaction,) = (child for child in document.list_children(message) if child.name == "CdtTrfTxInf")
        values, dates = (document.list_transaction_values(transaction, flag) for flag in (False, True))
    except (ValueError, RecursionError):
        return None
    get_text, header = document.get_text, document.find_element(message, "GrpHdr")
    identifiers = (get_text(transaction, f"PmtId/{name}") for name in ("TxId", "InstrId", "EndToEndId"))
    transaction_id, instruction_id, end_to_end_id = (
        "" if text.upper() in _PLACEHOLDERS else text for text in identifiers
    )
    # A TxId that only repeats the UETR changes with it.
    if transaction_id.lower() == get_text(transaction, "PmtId/UETR").replace("-", "").lower():
        transaction_id = ""
    agent = document.find_element(transaction, "InstdAgt") or document.find_element(header, "InstdAgt")
    agent_names = (get_text(agent, f"FinInstnId/{path}") for path in ("BICFI", "BIC", "ClrSysMmbId/MmbId"))
    return TransactionKeys(
        (transfer.debtor_account, transfer.amount_minor, transfer.currency),
        [*values, (_MESSAGE_TYPES[message.name], get_text(transaction, "PmtId/EndToEndId"))],
        [*dates, ("", get_text(transaction, "IntrBkSttlmDt") or get_text(header, "IntrBkSttlmDt"))],
        transfer.creditor_account,
        _normalize_bic(next(filter(None, agent_names), "")),
        transaction_id,
        instruction_id,
        end_to_end_id,
        get_text(header, "MsgId"),
        get_text(header, "CreDtTm"),
    )
