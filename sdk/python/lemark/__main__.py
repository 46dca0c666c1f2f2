"""Verifies receipts, evidence and statements offline: python3 -m lemark FILE... --genesis genesis.toml."""

import argparse
import sys
import warnings
from contextlib import suppress
from pathlib import Path

from .encoding import read_text_file
from .errors import InvalidArgumentError, LemarkError, UnknownRecoveryWarning
from .evidence import EVIDENCE_HEADERS, verify_evidence
from .leaf import ExecutedTransfer
from .proof_file import apply_proved_recoveries, describe_unknown_recovery, get_header_line
from .receipt import Receipt
from .statement import STATEMENT_HEADERS, Statement, verify_statement
from .verifier import Verifier

_PAYLOAD_NOTICES = {
    "match": ", a payment message that matches the transfer",
    "incomplete": "\nNOT COMPARED: the payload's agents, since the file does not show which BICs apply. "
    "The history file may.",
}


def describe_receipt(receipt: Receipt) -> str:
    transfer = receipt.leaf.body
    proof = f"Transaction {receipt.leaf.transaction_id}, co-signed by {', '.join(receipt.signer_names)}"
    if not isinstance(transfer, ExecutedTransfer):
        return f"COMMITTED: a {receipt.leaf.kind.name.lower()} entry\n{proof}"
    configuration = receipt.certificate.configuration
    is_known_currency = any(currency.code == transfer.currency for currency in configuration.currencies)
    amount = (
        configuration.format_amount(transfer.amount_minor, transfer.currency)
        if is_known_currency
        else f"{transfer.amount_minor} minor units of"
    )
    outcome = receipt.outcome_name.upper()
    if reason := "queued, not settled" if receipt.is_opening_event else transfer.outcome.reason_code:
        outcome += f" ({reason})"
    return (
        f"{outcome}: {transfer.operation.name.lower()} {transfer.reference!r}, {amount} {transfer.currency} "
        f"from {transfer.debtor_account!r} to {transfer.creditor_account!r}\n{proof}"
    )


def describe_position(receipt: Receipt) -> str:
    return f"{receipt.leaf.ledger_time.isoformat()} (transaction {receipt.leaf.transaction_id})"


def describe_statement(statement: Statement) -> str:
    configuration = statement.closing.certificate.configuration
    opening_minor = statement.opening.transfer.detail if statement.opening else 0
    opening, closing = (
        configuration.format_amount(balance_minor, statement.currency)
        for balance_minor in (opening_minor, statement.closing_balance_minor)
    )
    start = describe_position(statement.opening) if statement.opening else "the start of the ledger"
    return (
        f"COMPLETE: {len(statement.entries)} settled transfers of {statement.account!r} "
        f"in {statement.currency}\nOpening balance {opening}, closing balance {closing}\n"
        f"Period from {start} to {describe_position(statement.closing)}"
    )


def verify_text(verifier: Verifier, text: str, checkpoint_path: Path | None) -> str:
    header = get_header_line(text)
    if header not in EVIDENCE_HEADERS and checkpoint_path is not None:
        raise InvalidArgumentError("only an evidence file can prove consistency with --checkpoint")
    if header in STATEMENT_HEADERS:
        return describe_statement(verify_statement(verifier, text))
    if header not in EVIDENCE_HEADERS:
        return describe_receipt(verifier.verify_receipt(text))
    evidence = verify_evidence(verifier, text, read_text_file(checkpoint_path) if checkpoint_path else None)
    return (
        f"{describe_receipt(evidence.receipt)}\nSigned by {evidence.receipt.transfer.member}, "
        f"with a payload of {len(evidence.payload)} bytes{_PAYLOAD_NOTICES.get(evidence.payload_verdict, '')}"
    )


def print_verdicts(verifier: Verifier, paths: list[Path], checkpoint_path: Path | None) -> int:
    """Returns the number of files that do not verify."""
    current = verifier
    pipe_texts: dict[Path, str] = {}  # A pipe can be read only once.
    for path in paths:
        with suppress(LemarkError, OSError):
            text = read_text_file(path)
            if not path.is_file():
                pipe_texts[path] = text
            current = apply_proved_recoveries(current, text)
    notices = [describe_unknown_recovery(recovery) for recovery in current.list_unknown_recoveries(verifier)]
    failure_count = 0
    for path in paths:
        prefix = f"{path}: " if len(paths) > 1 else ""
        try:
            with warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always", UnknownRecoveryWarning)
                text = pipe_texts[path] if path in pipe_texts else read_text_file(path)
                verdict = verify_text(current, text, checkpoint_path)
            verdict = f"DRILL: {verdict}" if current.is_drill else verdict
            messages = [*notices, *(warning.message for warning in caught)]
            print(prefix + verdict, *(f"WARNING: {message}" for message in messages), sep="\n", flush=True)
        except (LemarkError, OSError) as error:
            print(f"{prefix}NOT VERIFIED: {error}", file=sys.stderr)
            failure_count += 1
    return failure_count


class _StoreOnce(argparse.Action):
    """By default, a repeated option would silently discard its earlier value."""

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: object,
        option_string: str | None = None,
    ) -> None:
        if getattr(namespace, self.dest) is not None:
            parser.error(f"{option_string} is given more than once")
        setattr(namespace, self.dest, values)


def main() -> None:
    parser = argparse.ArgumentParser(prog="lemark-verify", description="Verifies Lemark files offline.")
    parser.add_argument("files", type=Path, nargs="+", help="receipts, evidence files and statements")
    for option, description in {
        "--genesis": "the ledger's genesis.toml",
        "--history": "output of `lemark history export` (default: history.txt beside genesis)",
        "--checkpoint": "a checkpoint that the evidence must be consistent with",
    }.items():
        parser.add_argument(
            option, type=Path, action=_StoreOnce, required=option == "--genesis", help=description
        )
    arguments = parser.parse_args()
    try:
        verifier = Verifier.load_files(arguments.genesis, arguments.history)
    except (LemarkError, OSError) as error:
        sys.exit(f"NOT VERIFIED: {error}")
    if failure_count := print_verdicts(verifier, arguments.files, arguments.checkpoint):
        sys.exit(
            f"{failure_count} of {len(arguments.files)} files failed verification"
            if len(arguments.files) > 1
            else 1
        )


if __name__ == "__main__":
    main()
