"""Offline verification of the files that `lemark statement export` writes."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from .encoding import DIGEST_SIZE, ByteReader, LineReader
from .errors import InvalidArgumentError, VerificationError
from .leaf import ExecutedTransfer, Leaf, Outcome, parse_leaf
from .merkle import RangeTree, hash_leaf
from .proof_file import ProofFileReader, get_header_line
from .receipt import Receipt
from .transfer import Operation
from .verifier import Verifier

STATEMENT_HEADERS = ("lemark/statement/v1", "lemark/statement/v2")


@dataclass(frozen=True)
class Statement:
    """Every settled transfer of an account between two balances. The first is `opening.transfer.detail`."""

    account: str
    currency: str
    opening: Receipt | None  # None if the statement starts before the account's first transfer.
    closing: Receipt  # A recorded balance, or the last of `entries`.
    entries: list[Leaf]
    closing_balance_minor: int
    unknown_recoveries: tuple[int, ...] = ()  # The configuration numbers of those that only the file proves.


def _verify_balance(verifier: Verifier, receipt_bytes: bytes) -> Receipt:
    receipt = verifier.verify_receipt(receipt_bytes.decode(errors="replace"))
    if not receipt.is_settled or receipt.transfer.operation != Operation.CLOSE_STATEMENT:
        raise InvalidArgumentError(f"transaction {receipt.leaf.transaction_id} does not record a balance")
    return receipt


def _read_closing(verifier: Verifier, lines: ProofFileReader, header: str) -> tuple[Receipt, str, int]:
    """Returns the receipt, the account and its balance."""
    receipt_bytes = lines.read_value("closing")
    encoded_balance = None if header == STATEMENT_HEADERS[0] else lines.read_optional_value("balance")
    if encoded_balance is None:
        receipt = _verify_balance(verifier, receipt_bytes)
        return receipt, receipt.transfer.debtor_account, receipt.transfer.detail
    reader = ByteReader(encoded_balance)
    account, balance_minor = reader.read_string(), reader.read_integer(8, signed=True)
    reader.expect_end()
    receipt = verifier.verify_receipt(receipt_bytes.decode(errors="replace"))
    if not (receipt.is_settled and _is_payment_of(receipt.transfer, account)):
        raise InvalidArgumentError(
            f"transaction {receipt.leaf.transaction_id} is not a settled transfer of {account!r}"
        )
    return receipt, account, balance_minor


def _is_payment_of(transfer: ExecutedTransfer, account: str) -> bool:
    is_settled = (transfer.operation, transfer.outcome) == (Operation.TRANSFER, Outcome.SETTLED)
    return is_settled and account in (transfer.debtor_account, transfer.creditor_account)


def _get_sequence(transfer: ExecutedTransfer, account: str) -> int:
    return transfer.creditor_sequence if transfer.creditor_account == account else transfer.debtor_sequence


def _read_entries(verifier: Verifier, lines: ProofFileReader, closing_index: int) -> Iterator[Leaf]:
    while (note := lines.read_optional_value("checkpoint")) is not None:
        checkpoint = verifier.read_certificate(LineReader(note.decode(errors="replace"))).checkpoint
        while (encoded := lines.read_optional_value("entries")) is not None:
            reader = ByteReader(encoded)
            first_index, leaves = reader.read_integer(8), reader.read_list(ByteReader.read_bytes)
            proof = reader.read_list(lambda source: source.read_raw(DIGEST_SIZE))
            reader.expect_end()
            tree = RangeTree(list(map(hash_leaf, leaves)), first_index, checkpoint.tree_size, proof)
            if tree.root != checkpoint.root:
                raise VerificationError(f"the entries from index {first_index} are not in the signed ledger")
            for leaf in map(parse_leaf, leaves):
                yield leaf
                if leaf.transaction_id.log_index == closing_index:
                    break  # The leaves after a closing transfer only complete the proof.
    lines.expect_end()


def _check_completeness(statement: Statement) -> None:
    opening, closing = statement.opening, statement.closing
    index = sequence = balance_minor = 0
    if opening:
        index, sequence, balance_minor = (
            opening.index,
            opening.transfer.debtor_sequence,
            opening.transfer.detail,
        )
    for leaf in statement.entries:
        transfer = leaf.body
        if not (
            isinstance(transfer, ExecutedTransfer)
            and _is_payment_of(transfer, statement.account)
            and transfer.currency == statement.currency
            and index < leaf.transaction_id.log_index <= closing.index
        ):
            raise VerificationError(
                f"transaction {leaf.transaction_id} is repeated, "
                "or is not a settled transfer of this account and period"
            )
        is_credit = transfer.creditor_account == statement.account
        next_sequence = _get_sequence(transfer, statement.account)
        if next_sequence != sequence + 1:
            raise VerificationError(
                f"the statement is incomplete: sequence number {next_sequence} follows {sequence}"
            )
        index, sequence = leaf.transaction_id.log_index, next_sequence
        balance_minor += transfer.amount_minor if is_credit else -transfer.amount_minor
    if sequence != (closing_sequence := _get_sequence(closing.transfer, statement.account)):
        raise VerificationError(
            f"the statement is incomplete: it ends with sequence number {sequence}, "
            f"but the closing balance follows number {closing_sequence}"
        )
    if (balance_minor - statement.closing_balance_minor) % 2**64:
        raise VerificationError(
            f"the entries give balance_minor {balance_minor}, "
            f"but the closing balance is {statement.closing_balance_minor}"
        )


def verify_statement(verifier: Verifier, text: str) -> Statement:
    """Raises a LemarkError unless the statement is authentic and complete."""
    verifier = verifier.copy_history()
    lines = ProofFileReader(verifier, text, STATEMENT_HEADERS)
    opening_bytes = lines.read_optional_value("opening")
    closing, account, balance_minor = _read_closing(verifier, lines, get_header_line(text))
    currency = closing.transfer.currency
    opening = None if opening_bytes is None else _verify_balance(verifier, opening_bytes)
    if opening and (
        (opening.transfer.debtor_account, opening.transfer.currency) != (account, currency)
        or opening.index >= closing.index
    ):
        raise InvalidArgumentError(f"the opening balance is not an earlier one of {account} in {currency}")
    entries = list(_read_entries(verifier, lines, closing.index))
    statement = Statement(account, currency, opening, closing, entries, balance_minor)
    _check_completeness(statement)
    return replace(statement, unknown_recoveries=lines.report_added_recoveries())
