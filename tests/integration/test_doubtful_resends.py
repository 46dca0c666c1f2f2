"""A doubtful match never pays, and never gets the status of another payment."""

from datetime import timedelta

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


@pytest.fixture
def gateway(cluster, tmp_path):
    return Gateway(cluster, "bank01", tmp_path / "token")


def send_expired_message(sender, message_id, transactions, header=""):
    created_at = get_current_time() - timedelta(days=30)
    text = format_message(message_id, transactions, header, created_at=created_at)
    assert set(list_codes(sender.send_text(text))) == {"DT01"}


def settle_transaction(sender, message_id, transaction):
    (status,) = sender.send_text(format_message(message_id, [transaction]))
    assert list_codes([status]) == ["ACSC"]
    return status


def send_for_codes(sender, message_id, transaction, header=""):
    return list_codes(sender.send_text(format_message(message_id, [transaction], header)))


def format_unidentified(sender, text, uetr=None, **options):
    uetr = uetr or generate_uetr()
    return sender.format_transaction(uetr, end_to_end_id="NOTPROVIDED", text=text, **options)


@pytest.mark.parametrize("header", ["", POSSIBLE_DUPLICATE])
def test_repaired_resend_of_a_partly_paid_message_pays_nothing(sender, gateway, header):
    originals = [format_unidentified(sender, f"Employee {number}") for number in (1, 2)]
    send_expired_message(sender, "M", originals)
    assert list_codes(sender.send_text(format_message("M", originals[:1]))) == ["ACSC"]
    uetrs = {number: generate_uetr() for number in (2, 1)}
    resends = [format_unidentified(sender, f"Employee No. {number}", uetr) for number, uetr in uetrs.items()]
    for _ in range(2):
        assert list_codes(sender.send_text(format_message("M", resends, header))) == ["AM05"] * 2
    for uetr in uetrs.values():
        transfer = {"reference": uetr, "creditor_account": "bank02", "amount": "1", "currency": "EUR"}
        assert gateway.send_request("POST", "/v1/transfers", transfer)[1]["reason_code"] == "AM05"
    # The unpaid original matches a refused resend, so it pays only as a new payment.
    assert list_codes(sender.send_text(format_message("M", originals))) == ["ACSC replay", "AM05"]
    assert send_for_codes(sender, "N", format_unidentified(sender, "Employee 2")) == ["ACSC"]
    assert sender.get_paid_minor() == 200


def test_flagged_repair_of_its_only_possible_original_settles_once(sender):
    original = sender.format_transaction(generate_uetr(), "T")
    send_expired_message(sender, "M", [original])
    resend = sender.format_transaction(generate_uetr(), "T", text="Invoice 1")
    assert list_codes(sender.send_text(format_message("N", [resend], POSSIBLE_DUPLICATE))) == ["ACSC"]
    assert list_codes(sender.send_text(format_message("M", [original]))) == ["AM05"]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("message_id", ["NONREF", "1"])
def test_payment_without_identifiers_is_no_resend_of_one_to_another_creditor(sender, gateway, message_id):
    expired_uetr = generate_uetr()
    send_expired_message(sender, message_id, [format_unidentified(sender, "Rent", expired_uetr)])
    for member in ("bank03", "bank04"):
        transaction = format_unidentified(sender, "Tuition", creditor_member=member)
        assert list_codes(sender.send_text(format_message(message_id, [transaction]))) == ["ACSC"]
    assert gateway.send_request("GET", f"/v1/transfers/{expired_uetr}")[1] == {"status": "unknown"}


def test_resend_with_only_placeholders_neither_pays_nor_gets_a_receipt(sender):
    def send_transaction(transaction, header=""):
        return list_codes(sender.send_text(format_message("NONREF", [transaction], header)))

    for unidentified_code, identified_code in (("ACSC", "ACSC"), ("AM05", "ACSC replay")):
        assert send_transaction(format_unidentified(sender, "Top-up")) == [unidentified_code]
        assert send_transaction(sender.format_transaction(generate_uetr(), "T")) == [identified_code]
    for header in ("", POSSIBLE_DUPLICATE):
        assert send_transaction(format_unidentified(sender, "Top-up."), header) == ["AM05"]
    assert sender.get_paid_minor() == 200
    assert send_for_codes(sender, "M", format_unidentified(sender, "Top-up")) == ["ACSC"]


@pytest.mark.parametrize("amount", ["1", "9"])
def test_refused_resend_has_am05_if_another_payment_has_its_reference(sender, cluster, gateway, amount):
    used_uetr, new_uetr = generate_uetr(), generate_uetr()
    text = format_message("M", [sender.format_transaction(used_uetr)])
    assert list_codes(sender.send_text(text)) == ["ACSC"]
    for uetr in (used_uetr, new_uetr):
        transaction = sender.format_transaction(uetr, "T", amount=amount, text="Other")
        assert list_codes(sender.send_text(format_message("N", [transaction]))) == ["AM05"]
    for report in (
        gateway.send_request("GET", f"/v1/transfers/{new_uetr}")[1],
        cluster.run_json("status", "--member", "bank01", "--reference", new_uetr),
    ):
        assert report["status"] == "unknown"


@pytest.mark.parametrize("keeps_uetr", [True, False])
def test_rerun_of_a_flagged_message_finds_an_original_that_has_settled_since(sender, keeps_uetr):
    uetr = generate_uetr()
    send_expired_message(sender, "N", [sender.format_transaction(uetr, "T")], POSSIBLE_DUPLICATE)
    original = settle_transaction(sender, "M", sender.format_transaction(generate_uetr(), "T"))
    uetr = uetr if keeps_uetr else generate_uetr()
    for uetr, header in ((uetr, POSSIBLE_DUPLICATE), (uetr, ""), (generate_uetr(), "")):
        statuses = sender.send_text(format_message("N", [sender.format_transaction(uetr, "T")], header))
        assert statuses == [original._replace(is_replay=True)]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("message_id", ["M", "N"])
@pytest.mark.parametrize("keeps_uetr", [True, False])
def test_flagged_resend_finds_a_settled_original_after_an_unflagged_attempt(sender, keeps_uetr, message_id):
    attempt, copy = (sender.format_transaction(generate_uetr(), "T") for _ in range(2))
    for transaction in (attempt, copy):
        send_expired_message(sender, "M", [transaction])
    original = settle_transaction(sender, message_id, sender.format_transaction(generate_uetr(), "T"))
    resend = attempt if keeps_uetr else sender.format_transaction(generate_uetr(), "T")
    for transaction, header in ((resend, POSSIBLE_DUPLICATE), (copy, ""), (attempt, "")):
        statuses = sender.send_text(format_message("M", [transaction], header))
        assert statuses == [original._replace(is_replay=True)]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("header", ["", POSSIBLE_DUPLICATE], ids=["replayed_original", "second_flagged_copy"])
def test_flagged_rerun_finds_an_original_that_this_host_has_replayed(sender, header):
    first_copy, second_copy, original = (sender.format_transaction(generate_uetr(), "T") for _ in range(3))
    for transaction in (first_copy, second_copy):
        send_expired_message(sender, "M", [transaction], POSSIBLE_DUPLICATE)
    settle_transaction(sender, "M", original)
    assert send_for_codes(sender, "M", first_copy if header else original, header) == ["ACSC replay"]
    assert send_for_codes(sender, "M", second_copy, POSSIBLE_DUPLICATE) == ["ACSC replay"]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("header", ["", POSSIBLE_DUPLICATE])
def test_rerun_of_a_whole_message_pays_the_sibling_of_an_equal_payment(sender, header):
    settled, unsent = (sender.format_transaction(generate_uetr()) for _ in range(2))
    assert send_for_codes(sender, "M", settled) == ["ACSC"]
    assert list_codes(sender.send_text(format_message("M", [unsent, settled], header))) == [
        "ACSC", "ACSC replay"
    ]
    assert sender.get_paid_minor() == 200


def test_flagged_rerun_that_is_refused_for_a_later_payment_can_never_settle(sender, cluster):
    uetr = generate_uetr()
    payment = sender.format_transaction(uetr, "", "1", "NOTPROVIDED", text="Rent")
    send_expired_message(sender, "M", [payment], POSSIBLE_DUPLICATE)
    unrelated = sender.format_transaction(generate_uetr(), "", "1", "NOTPROVIDED")
    assert send_for_codes(sender, "N", unrelated) == ["ACSC"]
    for header in (POSSIBLE_DUPLICATE, POSSIBLE_DUPLICATE, ""):
        assert send_for_codes(sender, "M", payment, header) == ["AM05"]
    delayed = Transfer(uetr, "bank01", "bank02", 100, "EUR", get_current_time())
    assert not cluster.connect_client("bank01").submit_transfer(delayed).receipt.is_settled
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("identifiers", [("T", ""), ("", "I-1")])
def test_flagged_repair_of_an_unflagged_attempt_finds_a_settled_original(sender, identifiers):
    send_expired_message(sender, "N", [sender.format_transaction(generate_uetr(), *identifiers)])
    settle_transaction(sender, "M", sender.format_transaction(generate_uetr(), *identifiers))
    repair = sender.format_transaction(generate_uetr(), *identifiers, text="Invoice 1")
    assert send_for_codes(sender, "N", repair, POSSIBLE_DUPLICATE) == ["AM05"]
    assert sender.get_paid_minor() == 100


def test_resends_of_an_executed_repair_are_identified(sender, cluster):
    def send_repair(uetr, instruction_id, header=""):
        transaction = sender.format_transaction(uetr, "", instruction_id, text="Invoice 1")
        return send_for_codes(sender, "M", transaction, header)

    original, replay_uetr = sender.format_transaction(generate_uetr(), "", "I-1"), generate_uetr()
    send_expired_message(sender, "M", [original])
    assert send_repair(generate_uetr(), "I-1", POSSIBLE_DUPLICATE) == ["ACSC"]
    assert send_repair(replay_uetr, "I-1") == ["ACSC replay"]
    result = cluster.run_json("status", "--member", "bank01", "--reference", replay_uetr)
    assert result["status"] == "committed"
    assert send_repair(generate_uetr(), "I-2") == ["AM05"]
    assert send_for_codes(sender, "M", original) == ["AM05"]
    assert sender.get_paid_minor() == 100
