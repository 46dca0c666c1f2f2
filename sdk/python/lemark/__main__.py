"""Verifies a receipt or evidence file offline: python3 -m lemark FILE --genesis genesis.toml."""

import argparse
import sys
from pathlib import Path

from .errors import LemarkError
from .evidence import EVIDENCE_HEADER, verify_evidence
from .leaf import ExecutedTransfer
from .receipt import Receipt
from .verifier import Verifier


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
    outcome = "SETTLED" if receipt.is_settled else f"REJECTED ({transfer.outcome.reason_code})"
    return (
        f"{outcome}: {transfer.operation.name.lower()} {transfer.reference!r}, {amount} {transfer.currency} "
        f"from {transfer.debtor_account!r} to {transfer.creditor_account!r}\n{proof}"
    )


def _read_text(path: Path) -> str:
    return path.read_text("utf-8-sig", errors="replace")


def verify_file(verifier: Verifier, path: Path, checkpoint_path: Path | None) -> str:
    text = _read_text(path)
    if not text.startswith(EVIDENCE_HEADER) and checkpoint_path is None:
        return describe_receipt(verifier.verify_receipt(text))
    evidence = verify_evidence(verifier, text, _read_text(checkpoint_path) if checkpoint_path else None)
    return (
        f"{describe_receipt(evidence.receipt)}\nSigned by {evidence.receipt.transfer.member}, "
        f"with a payload of {len(evidence.payload)} bytes"
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="lemark-verify", description="Verifies a Lemark file offline.")
    parser.add_argument("file", type=Path, help="a receipt or an evidence file")
    parser.add_argument("--genesis", type=Path, required=True, help="the ledger's genesis.toml")
    parser.add_argument(
        "--history", type=Path, help="output of `lemark history export` (default: history.txt beside genesis)"
    )
    parser.add_argument(
        "--checkpoint", type=Path, help="a checkpoint that the evidence must be consistent with"
    )
    arguments = parser.parse_args()
    try:
        verifier = Verifier.load_files(arguments.genesis, arguments.history)
        print(verify_file(verifier, arguments.file, arguments.checkpoint))
    except (LemarkError, OSError) as error:
        sys.exit(f"NOT VERIFIED: {error}")


if __name__ == "__main__":
    main()
