"""An instant payment settles before its deadline or never, and its answer is final."""

import time
from datetime import timedelta

import pytest

from lemark import Outcome, Transfer, TransferCondition
from support.gateway import Gateway
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time

INSTANT = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"


def format_instant_message(sender, age_seconds, header=""):
    uetr, acceptance_time = generate_uetr(), get_current_time() - timedelta(seconds=age_seconds)
    elements = f"</PmtId>{INSTANT}<AccptncDtTm>{acceptance_time.isoformat()}</AccptncDtTm>"
    transaction = sender.format_transaction(uetr, uetr[:13], end_to_end_id=uetr[:13])
    return format_message(uetr[:13], [transaction.replace("</PmtId>", elements)], header)


@pytest.mark.parametrize("header", ["", POSSIBLE_DUPLICATE], ids=["new", "searched"])
@pytest.mark.parametrize("uses_gateway", [False, True])
def test_late_payment_is_rejected_for_good(shared_cluster, tmp_path, header, uses_gateway):
    sender = MessageSender(shared_cluster, tmp_path)
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token") if uses_gateway else None
    paid_minor, text = sender.get_paid_minor(), format_instant_message(sender, 60, header)
    assert list_codes(sender.send_text(text, gateway)) == ["AB03"]
    _, statuses = sender.submit_path(sender.write_file(text), "--instant-timeout", 3600)
    assert (list_codes(statuses), sender.get_paid_minor()) == (["AB03 replay"], paid_minor)


def test_timely_payment_keeps_its_answer_after_the_deadline(shared_cluster, tmp_path):
    sender = MessageSender(shared_cluster, tmp_path)
    text = format_instant_message(sender, 60)
    assert list_codes(sender.submit_path(sender.write_file(text), "--instant-timeout", 3600)[1]) == ["ACSC"]
    assert list_codes(sender.send_text(text)) == ["ACSC replay"]


def test_deadline_passes_while_the_ledger_has_no_majority(cluster):
    client, now = cluster.connect_client("bank01"), get_current_time()
    client.submit_transfer(Transfer("first", "bank01", "bank02", 1, "EUR", now))
    condition = TransferCondition(deadline=get_current_time() + timedelta(seconds=1))
    for name in cluster.get_replica_names():
        cluster.pause_replica(name)
    transfer = Transfer("late", "bank01", "bank02", 1, "EUR", now, condition=condition)
    future = client.submit_transfer_async(transfer)
    time.sleep(2)
    for name in cluster.get_replica_names():
        cluster.resume_replica(name)
    assert future.result().receipt.transfer.outcome == Outcome.DEADLINE_PASSED
