"""A refusal names the payments that its confirmation covers, and prefers a paid attempt."""

import pytest

from support.governance import apply_change, run_transfer
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.recovery import recover_ledger


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


def write_payment(sender, uetr, date="2020-01-02", header="", **identifiers):
    transaction = sender.format_transaction(uetr, **identifiers)
    transaction = transaction.replace("<ChrgsInf>", f"<IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgsInf>")
    return sender.write_file(f"<Envelope>{format_message(uetr[:30], [transaction], header)}</Envelope>")


def submit_codes(sender, path, *options):
    return list_codes(sender.submit_path(path, *options)[1])


def read_reason(path):
    report = (path.with_name(f"{path.name}.results") / "pacs.002.xml").read_text()
    return report.replace("</AddtlInf><AddtlInf>", "")


def test_resend_is_a_replay_of_the_reissue_and_not_of_the_cancelled_attempt(cluster, sender):
    apply_change(cluster, "--debit-cap", "EUR=0")
    uetr = generate_uetr()
    path = write_payment(sender, uetr, transaction_id="T")
    assert submit_codes(sender, path, "--mode", "queue") == ["PDNG"]
    cluster.run_command("payment", "cancel", "--member", "bank01", "--reference", uetr)
    apply_change(cluster, "--debit-cap", "EUR=10")
    assert submit_codes(sender, write_payment(sender, generate_uetr(), transaction_id="T")) == ["ACSC"]
    resend = write_payment(sender, generate_uetr(), header=POSSIBLE_DUPLICATE, transaction_id="T")
    assert submit_codes(sender, resend) == ["ACSC replay"]


def test_refusal_names_every_instalment_and_first_that_of_its_date(sender):
    uetrs = [generate_uetr() for _ in range(3)]
    for month, uetr in enumerate(uetrs, 1):
        assert submit_codes(sender, write_payment(sender, uetr, f"2020-0{month}-02")) == ["ACSC"]
    resend = write_payment(sender, generate_uetr(), "2020-02-02", POSSIBLE_DUPLICATE, instruction_id="NEW")
    for _ in range(2):
        assert submit_codes(sender, resend) == ["AM05"]
        assert f"reference {uetrs[1]}, or one of the payments {uetrs[2]}, {uetrs[0]}." in read_reason(resend)


def test_repeated_confirmation_does_not_cover_its_own_refusal_after_a_recovery(cluster, sender):
    run_transfer(cluster, "bank02", "bank01", check=True)
    cluster.stop_all()
    recover_ledger(cluster, list(cluster.directory.glob("data/r*")), ["r3", "r4", "r5"])
    paid_uetr, uetr = generate_uetr(), generate_uetr()
    assert submit_codes(sender, write_payment(sender, paid_uetr, header=POSSIBLE_DUPLICATE)) == ["ACSC"]
    path = write_payment(sender, uetr)
    for _ in range(2):
        assert submit_codes(sender, path, "--confirm-new", uetr) == ["AM05"]
        assert f"and add --confirm-new {paid_uetr}" in read_reason(path)
    assert submit_codes(sender, path, "--confirm-new", f"{uetr},{paid_uetr}") == ["ACSC"]
