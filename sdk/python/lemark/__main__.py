"""Verifies a receipt offline: python3 -m lemark RECEIPT --genesis genesis.toml."""

import argparse
import sys
from pathlib import Path

from .errors import LemarkError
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


def main() -> None:
    parser = argparse.ArgumentParser(prog="lemark-verify", description="Verifies a Lemark receipt offline.")
    parser.add_argument("receipt", type=Path, help="tlog-proof file")
    parser.add_argument("--genesis", type=Path, required=True, help="the ledger's genesis.toml")
    parser.add_argument("--history", type=Path, help="output of `lemark history export`")
    arguments = parser.parse_args()
    try:
        verifier = Verifier.load_files(arguments.genesis, arguments.history)
        print(
            describe_receipt(verifier.verify_receipt(arguments.receipt.read_text("utf-8", errors="replace")))
        )
    except (LemarkError, OSError) as error:
        sys.exit(f"NOT VERIFIED: {error}")


if __name__ == "__main__":
    main()
