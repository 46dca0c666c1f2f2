"""A new ISO 20022 payment has one entry, and a file of them executes in order."""

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    format_message,
    generate_uetr,
    list_codes,
    read_entries,
)


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


def list_references(cluster, member="bank01"):
    return [receipt.transfer.reference for receipt in read_entries(cluster.connect_client(member))]


@pytest.mark.parametrize("interface", ["submit", "gateway"])
@pytest.mark.parametrize("variant", ["unflagged", "flagged", "mixed", "constant_message_id"])
def test_new_payments_have_one_entry_each_in_file_order(sender, cluster, tmp_path, interface, variant):
    gateway = Gateway(cluster, "bank01", tmp_path / "token") if interface == "gateway" else None
    uetrs, text = [], ""
    for index, count in enumerate([1, 5000, 1, 1, 700, 3]):
        uetrs += [generate_uetr() for _ in range(count)]
        transactions = [sender.format_transaction(uetr, uetr[:30], amount="0.01") for uetr in uetrs[-count:]]
        is_flagged = variant == "flagged" or (variant == "mixed" and index % 2 == 0)
        message_id = "M" if variant == "constant_message_id" else f"M{index}"
        text += format_message(message_id, transactions, POSSIBLE_DUPLICATE * is_flagged)
    for expected_code in ("ACSC", "ACSC replay"):
        assert set(list_codes(sender.send_text(text, gateway))) == {expected_code}
        assert list_references(cluster) == uetrs
    assert {path.suffix for path in (cluster.directory / "client-state").iterdir()} == {".index"}


def test_each_identity_of_a_resend_has_one_entry_that_only_its_member_sees(sender, cluster):
    original, resend = generate_uetr(), generate_uetr()
    for message_id, uetr in [("M", original), ("N", original), ("N", resend)] * 2:
        sender.send_text(format_message(message_id, [sender.format_transaction(uetr, "T")]))
    assert list_references(cluster) == [original, original, resend]
    assert list_references(cluster, "bank02") == [original]
    assert cluster.connect_client("bank01").get_status(original).receipt.is_settled


@pytest.mark.parametrize("message_id, header", [("M", ""), ("N", POSSIBLE_DUPLICATE)])
def test_import_protects_the_payments_of_a_program(sender, cluster, message_id, header):
    def import_payments(*options):
        return cluster.run_json("import-payments", "--member", "bank01", *options)["imported_count"]

    client, uetrs = cluster.connect_client("bank01"), {name: generate_uetr() for name in "TU"}
    client.submit_transfer(Transfer("plain", "bank01", "bank03", 1, "EUR", payload=b"text"))
    for name, uetr in uetrs.items():
        payload = format_message("M", [sender.format_transaction(uetr, name)]).encode()
        answer = client.submit_transfer(Transfer(uetr, "bank01", "bank02", 100, "EUR", payload=payload))
    sender.send_text(format_message("M", [sender.format_transaction(generate_uetr(), "V")]))
    assert import_payments("--from-index", answer.receipt.index) == 1
    assert [import_payments() for _ in range(2)] == [1, 0]

    resends = [sender.format_transaction(generate_uetr(), name) for name in "TUVW"]
    codes = list_codes(sender.send_text(format_message(message_id, resends, header)))
    assert codes == ["AM05", "AM05", "ACSC replay", "ACSC"] and sender.get_paid_minor() == 400
    assert all(client.get_status(uetr).receipt.is_settled for uetr in uetrs.values())


@pytest.mark.parametrize("message_id, header", [("M", ""), ("N", POSSIBLE_DUPLICATE)])
@pytest.mark.parametrize("has_prefixes", [False, True])
def test_payment_of_a_program_stops_its_resends_without_an_import(
    sender, cluster, message_id, header, has_prefixes
):
    uetr = generate_uetr()
    payload = format_message("M", [sender.format_transaction(uetr, "T")])
    if has_prefixes:
        payload = payload.replace("<", "<p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p")
        payload = "\ufeff" + payload.replace(">M<", ">\n M <")
    transfer = Transfer(uetr, "bank01", "bank02", 100, "EUR", payload=payload.encode())
    assert cluster.connect_client("bank01").submit_transfer(transfer).receipt.is_settled
    resends = [sender.format_transaction(generate_uetr(), name, text=name) for name in "TU"]
    assert list_codes(sender.send_text(format_message(message_id, resends, header))) == ["AM05", "ACSC"]


PAYLOAD_ENCODERS = {
    "utf-16": lambda text: text.encode("utf-16"),
    "utf-16-be": lambda text: ('<?xml version="1.0" encoding="UTF-16"?>' + text).encode("utf-16-be"),
    "ebcdic": lambda text: ('<?xml version="1.0" encoding="IBM037"?>' + text).encode("cp037"),
    "entity": lambda text: text.replace("<MsgId>M", "<MsgId>&#77;").encode(),
    "cdata": lambda text: text.replace("<MsgId>M", "<MsgId><![CDATA[M]]>").encode(),
    "comment": lambda text: ("<!-- <MsgId>X</MsgId> -->" + text).encode(),
}


def send_plain_payment(sender, message_id, amount, encode_payload=str.encode):
    uetr = generate_uetr()
    text = format_message(message_id, [sender.format_transaction(uetr, "T", amount=amount)])
    transfer = Transfer(uetr, "bank01", "bank02", 100 * amount, "EUR", payload=encode_payload(text))
    assert sender.cluster.connect_client("bank01").submit_transfer(transfer).receipt.is_settled


def test_payment_of_a_program_stops_its_resend_in_any_spelling(sender):
    for amount, (name, encode_payload) in enumerate(PAYLOAD_ENCODERS.items(), 1):
        send_plain_payment(sender, f"M{amount}", amount, encode_payload)
        resend, other = (sender.format_transaction(generate_uetr(), letter, amount=amount) for letter in "TU")
        text = format_message(f"M{amount}", [resend]) + format_message(f"N{amount}", [other])
        assert list_codes(sender.send_text(text)) == ["AM05", "ACSC"], name


@pytest.mark.parametrize("message_id, header", [("M", ""), ("N", POSSIBLE_DUPLICATE)])
def test_payment_of_a_program_stops_its_resend_to_another_creditor(sender, message_id, header):
    send_plain_payment(sender, "M", 1)
    resend = sender.format_transaction(generate_uetr(), "T", creditor_member="bank03")
    assert list_codes(sender.send_text(format_message(message_id, [resend], header))) == ["AM05"]
    assert sender.get_paid_minor("bank03") == 0


def test_unreadable_payment_of_a_program_stops_its_amount_until_a_confirmation(sender):
    def declare_entity(text):
        return ('<!DOCTYPE Document [<!ENTITY m "M">]>' + text.replace(">M<", ">&m;<")).encode()

    send_plain_payment(sender, "M", 1, declare_entity)
    uetr = generate_uetr()
    resend = format_message("M", [sender.format_transaction(uetr, "T")])
    other = format_message("N", [sender.format_transaction(generate_uetr(), "T", amount=2)])
    for _ in range(2):
        assert list_codes(sender.send_text(resend + other))[0] == "AM05" and sender.get_paid_minor() == 300
    assert list_codes(sender.send_text(resend, confirmed_references=[uetr])) == ["ACSC"]


def test_resend_of_a_payment_from_an_earlier_term_is_recorded(sender, cluster):
    uetr = generate_uetr()
    sender.send_text(format_message("M", [sender.format_transaction(uetr)]))
    for _ in range(3):
        cluster.stop_all()
        cluster.start_all()
    for text, expected_code in (("Invoice", "ACSC replay"), ("Other", "AM05")):
        statuses = sender.send_text(format_message("N", [sender.format_transaction(uetr, text=text)]))
        assert list_codes(statuses) == [expected_code]
    assert list_references(cluster) == [uetr] * 3
