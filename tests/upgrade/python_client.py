"""Runs with the Python SDK of either release. Usage: python_client.py DIRECTORY DEBTOR CREDITOR

Each input line, `PREFIX CREATED_AT`, pays a batch. Its output line maps each reference to its receipt.
"""

import json
import sys
from datetime import datetime

from lemark import Client, Transfer

TIMEOUT_SECONDS = 120
BATCH_SIZE = 4


def pay_batch(payer, payee, prefix, created_at):
    transfers = [
        Transfer(f"{prefix}-{offset}", payer.name, payee.name, 1, "EUR", created_at, b"invoice %d" % offset)
        for offset in range(BATCH_SIZE)
    ]
    answers = payer.submit_transfers(transfers)
    assert all(answer.is_settled for answer in answers), answers
    payee.raise_commit_index(payer.commit_index)
    assert payee.get_payload(answers[-1].receipt) == transfers[-1].payload
    return {answer.receipt.transfer.reference: answer.receipt.format_text() for answer in answers}


def serve_requests(directory, debtor, creditor):
    with (
        Client.from_directory(directory, debtor, TIMEOUT_SECONDS) as payer,
        Client.from_directory(directory, creditor, TIMEOUT_SECONDS) as payee,
    ):
        for line in sys.stdin:
            prefix, created_at = line.split()
            print(json.dumps(pay_batch(payer, payee, prefix, datetime.fromisoformat(created_at))), flush=True)


if __name__ == "__main__":
    serve_requests(*sys.argv[1:])
