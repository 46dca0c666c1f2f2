"""Payments that lack funds on a local cluster, and the transfers that release them."""

import uuid

from lemark import Transfer
from support.governance import run_transfer
from support.programs import wait_until

DEBIT_CAP_MINOR = 10**12
# It needs one credit of DEBIT_CAP_MINOR.
QUEUED_AMOUNT_MINOR = 2 * DEBIT_CAP_MINOR
QUEUED_AMOUNT = "20000000000.00"


def queue_payment(cluster, reference, *options, debtor="bank01", creditor="bank02"):
    options = ("--mode", "queue", "--reference", reference, *options)
    assert run_transfer(cluster, debtor, creditor, *options, amount=QUEUED_AMOUNT).returncode == 4


def fund_member(cluster, member, payer):
    transfer = Transfer(uuid.uuid4().hex, payer, member, DEBIT_CAP_MINOR, "EUR")
    assert cluster.connect_client(payer).submit_transfer(transfer).is_settled


def wait_until_ended(client, reference):
    """Returns the final status."""

    def read_final_status():
        answer = client.get_status(reference)
        return answer.receipt is not None and not answer.is_open and answer

    return wait_until(read_final_status, f"payment {reference} ends")


def get_balance_minor(cluster, member):
    return cluster.connect_client(member).get_balance(member, "EUR").balance_minor
