"""A doubtful match never pays, and never gets the status of another payment."""

from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


@pytest.fixture
def gateway(cluster, tmp_path):
    return Gateway(cluster, "bank01", tmp_path / "token")


def record_unsent_message(sender, message_id, transactions, header=""):
    """Leaves records without entries, as a run that is killed between binding and sending does."""
    created_at = get_current_time() - timedelta(days=30)
    text = format_message(message_id, transactions, header, created_at=created_at)
    assert set(list_codes(sender.send_text(text))) == {"DT01"}


def format_unidentified(sender, text, uetr=None, **options):
    uetr = uetr or generate_uetr()
    return sender.format_transaction(uetr, end_to_end_id="NOTPROVIDED", text=text, **options)


@pytest.mark.parametrize("header", ["", POSSIBLE_DUPLICATE])
def test_repaired_resend_does_not_take_the_unused_reference_of_another_payment(sender, gateway, header):
    originals = [format_unidentified(sender, f"Employee {number}") for number in (1, 2)]
    record_unsent_message(sender, "M", originals)
    assert list_codes(sender.send_text(format_message("M", originals[:1]))) == ["ACSC"]
    uetrs = {number: generate_uetr() for number in (2, 1)}
    resends = [format_unidentified(sender, f"Employee No. {number}", uetr) for number, uetr in uetrs.items()]
    for _ in range(2):
        assert list_codes(sender.send_text(format_message("M", resends, header))) == ["AM05"] * 2
    for uetr in uetrs.values():
        transfer = {"reference": uetr, "creditor_account": "bank02", "amount": "1", "currency": "EUR"}
        assert gateway.send_request("POST", "/v1/transfers", transfer)[0] == 400
    assert list_codes(sender.send_text(format_message("M", originals))) == ["ACSC replay", "ACSC"]
    assert sender.get_paid_minor() == 200


def test_flagged_repair_of_its_only_possible_original_settles_once(sender):
    original = sender.format_transaction(generate_uetr(), "T")
    record_unsent_message(sender, "M", [original])
    resend = sender.format_transaction(generate_uetr(), "T", text="Invoice 1")
    assert list_codes(sender.send_text(format_message("N", [resend], POSSIBLE_DUPLICATE))) == ["ACSC"]
    assert list_codes(sender.send_text(format_message("M", [original]))) == ["AM05"]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("message_id", ["NONREF", "1"])
def test_payment_without_identifiers_is_no_resend_of_one_to_another_creditor(sender, gateway, message_id):
    expired_uetr = generate_uetr()
    record_unsent_message(sender, message_id, [format_unidentified(sender, "Rent", expired_uetr)])
    for member in ("bank03", "bank04"):
        transaction = format_unidentified(sender, "Tuition", creditor_member=member)
        assert list_codes(sender.send_text(format_message(message_id, [transaction]))) == ["ACSC"]
    assert gateway.send_request("GET", f"/v1/transfers/{expired_uetr}")[1] == {"status": "unknown"}


def test_placeholder_message_id_links_only_transactions_with_an_identifier_or_a_flag(sender):
    def send_transaction(transaction, header=""):
        return list_codes(sender.send_text(format_message("NONREF", [transaction], header)))

    for expected_code in ("ACSC", "ACSC replay"):
        assert send_transaction(format_unidentified(sender, "Top-up")) == ["ACSC"]
        assert send_transaction(sender.format_transaction(generate_uetr(), "T")) == [expected_code]
    assert send_transaction(format_unidentified(sender, "Top-up."), POSSIBLE_DUPLICATE) == ["AM05"]
    assert sender.get_paid_minor() == 300


@pytest.mark.parametrize("amount", ["1", "9"])
def test_refused_resend_has_no_status_if_another_payment_has_its_reference(sender, cluster, gateway, amount):
    used_uetr, new_uetr = generate_uetr(), generate_uetr()
    text = format_message("M", [sender.format_transaction(used_uetr)])
    assert list_codes(sender.send_text(text)) == ["ACSC"]
    for uetr in (used_uetr, new_uetr):
        transaction = sender.format_transaction(uetr, "T", amount=amount, text="Other")
        assert list_codes(sender.send_text(format_message("N", [transaction]))) == ["AM05"]
    assert gateway.send_request("GET", f"/v1/transfers/{new_uetr}")[1] == {"status": "unknown"}
    assert gateway.send_request("GET", f"/v1/receipts/{new_uetr}")[0] == 404
    result = cluster.run_json("status", "--member", "bank01", "--reference", new_uetr)
    assert result["status"] == "unknown"


@pytest.mark.parametrize("keeps_uetr", [True, False])
def test_rerun_of_a_flagged_message_finds_an_original_that_has_settled_since(sender, cluster, keeps_uetr):
    uetr = generate_uetr()
    record_unsent_message(sender, "N", [sender.format_transaction(uetr, "T")], POSSIBLE_DUPLICATE)
    state_directory = cluster.directory / "client-state"
    saved_directory = state_directory.rename(state_directory.with_name("saved-state"))
    (original,) = sender.send_text(format_message("M", [sender.format_transaction(generate_uetr(), "T")]))
    state_directory.rename(state_directory.with_name("other-state"))
    saved_directory.rename(state_directory)
    uetr = uetr if keeps_uetr else generate_uetr()
    for uetr, header in ((uetr, POSSIBLE_DUPLICATE), (uetr, ""), (generate_uetr(), "")):
        statuses = sender.send_text(format_message("N", [sender.format_transaction(uetr, "T")], header))
        assert statuses == [original._replace(is_replay=True)]
    assert sender.get_paid_minor() == 100
