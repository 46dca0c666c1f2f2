"""An unpaid ISO 20022 transaction holds its reference: its resends pay once, and it can still be paid."""

from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    format_message,
    generate_uetr,
    list_codes,
    read_entries,
)
from support.payments import get_current_time
from support.programs import run_lemark_json


@pytest.fixture
def sender(start_cluster, tmp_path):
    return MessageSender(start_cluster(replicas=1), tmp_path)


def send_message(sender, message_id, transactions, header="", age=timedelta(), **options):
    text = format_message(message_id, transactions, header, created_at=get_current_time() - age)
    return list_codes(sender.send_text(text, **options))


def send_expired_message(sender, message_id, transactions, header=""):
    assert set(send_message(sender, message_id, transactions, header, timedelta(days=30))) == {"DT01"}


def read_status(sender, reference, *options):
    return sender.cluster.run_json("status", "--member=bank01", "--reference", reference, *options)["status"]


@pytest.mark.parametrize("keeps_uetr", [True, False])
@pytest.mark.parametrize("has_hold", [True, False])
@pytest.mark.parametrize("resend_instruction_id", ["", "J"])
def test_redated_original_does_not_pay_after_its_flagged_resend(
    sender, has_hold, resend_instruction_id, keeps_uetr
):
    original = sender.format_transaction(generate_uetr())
    if has_hold:
        send_expired_message(sender, "M", [original])
    resend = sender.format_transaction(generate_uetr(), "", resend_instruction_id)
    assert send_message(sender, "N", [resend], POSSIBLE_DUPLICATE) == ["ACSC"]
    original = original if keeps_uetr else sender.format_transaction(generate_uetr())
    assert send_message(sender, "M", [original], age=timedelta(seconds=-1)) == ["AM05"]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("identifiers", [("T", ""), ("", "I")])
@pytest.mark.parametrize("header", ["", POSSIBLE_DUPLICATE])
@pytest.mark.parametrize("has_expired_original", [False, True])
def test_payment_that_one_message_has_twice_pays_once(sender, identifiers, header, has_expired_original):
    if has_expired_original:
        send_expired_message(sender, "L", [sender.format_transaction(generate_uetr(), *identifiers)])
    first, second = (sender.format_transaction(generate_uetr(), *identifiers) for _ in range(2))
    second = second.replace("<ChrgsInf>", "<IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt><ChrgsInf>")
    transactions = [first, second, sender.format_transaction(generate_uetr(), *identifiers, text="Other")]
    assert send_message(sender, "M", transactions, header) == ["ACSC", "AM05", "AM05"]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("interface", ["transfer", "new_message_id"])
@pytest.mark.parametrize("transaction_id", ["", "T"])
def test_uetr_of_an_expired_resend_and_its_original_pay_once(sender, interface, transaction_id):
    uetr = generate_uetr()
    original, resend = (sender.format_transaction(item, transaction_id) for item in (generate_uetr(), uetr))
    for transaction in (original, resend):
        send_expired_message(sender, "M", [transaction])
    if interface == "transfer":
        assert "AM05" in run_transfer(sender.cluster, "bank01", "bank02", "--reference", uetr).stdout
        assert send_message(sender, "M", [original]) == ["ACSC"]
    else:
        assert send_message(sender, "N", [resend]) == ["ACSC"]
        assert send_message(sender, "M", [original]) == ["ACSC replay" if transaction_id else "AM05"]
    assert sender.get_paid_minor() == 100
    sender.cluster.stop_all()
    options = ("--genesis", sender.cluster.genesis_path, sender.cluster.directory / "data/r0")
    assert run_lemark_json("audit", *options)["valid"]


def test_original_does_not_pay_after_the_rerun_of_its_expired_flagged_resend(sender):
    resend, rerun, original = ([sender.format_transaction(generate_uetr(), "T")] for _ in range(3))
    send_expired_message(sender, "N", resend, POSSIBLE_DUPLICATE)
    assert send_message(sender, "N", rerun) + send_message(sender, "M", original) == ["ACSC", "ACSC replay"]


def test_repeated_attempt_has_one_hold(sender):
    uetr, created_at = generate_uetr(), get_current_time() - timedelta(days=30)
    expired = format_message("M", [sender.format_transaction(uetr)], created_at=created_at)
    codes = [list_codes(sender.send_text(expired)) for _ in range(2)]
    codes.append(send_message(sender, "M", [sender.format_transaction(generate_uetr(), text="Repaired")]))
    codes += [send_message(sender, "M", [sender.format_transaction(uetr)]) for _ in range(2)]
    assert codes == [["DT01"], ["DT01"], ["ACSC"], ["AM05"], ["AM05"]]
    references = [item.transfer.reference for item in read_entries(sender.cluster.connect_client("bank01"))]
    assert references[::2] == [f"lemark-message/held/{number}/{uetr}" for number in (0, 1)]
    assert len(references) == 3 and len(read_entries(sender.cluster.connect_client("bank02"))) == 1


@pytest.mark.parametrize("has_uetr", [True, False], ids=["changed_uetr", "gained_uetr"])
def test_repeated_original_stays_expired_after_its_resend_settles(sender, has_uetr):
    uetr, created_at = generate_uetr() if has_uetr else "", get_current_time() - timedelta(days=30)
    original = format_message("M", [sender.format_transaction(uetr, "T")], created_at=created_at)
    resend = format_message("M", [sender.format_transaction(generate_uetr(), "T")])
    for text, expected_code in ((original, "DT01"), (resend, "ACSC"), (original, "AM05")):
        assert list_codes(sender.send_text(text)) == [expected_code]
        assert read_status(sender, uetr or "T", "--created-at", created_at.isoformat()) == "expired"
    assert read_status(sender, uetr or "T") == "unknown"


@pytest.mark.parametrize("interface", ["submit", "gateway"])
def test_confirmed_rerun_of_an_unpaid_file_pays_each_message_under_its_uetr(sender, tmp_path, interface):
    gateway = Gateway(sender.cluster, "bank01", tmp_path / "token") if interface == "gateway" else None
    uetrs = [generate_uetr() for _ in range(3)]
    text = "".join(
        format_message(uetr[:8], [sender.format_transaction(uetr, "", "1", text=uetr)], POSSIBLE_DUPLICATE)
        for uetr in uetrs
    )
    # A confirmation counts only after a refusal.
    assert list_codes(sender.send_text(text, gateway, uetrs[1:2])) == ["ACSC", "AM05", "AM05"]
    assert [read_status(sender, uetr) for uetr in uetrs] == ["committed", "unknown", "unknown"]
    for expected_code in ("ACSC", "ACSC replay"):
        statuses = sender.send_text(text, gateway, [uetr.upper() for uetr in uetrs[1:]])
        assert list_codes(statuses) == ["ACSC replay", expected_code, expected_code]
    receipts = read_entries(sender.cluster.connect_client("bank02"))
    assert [receipt.transfer.reference for receipt in receipts] == uetrs


def test_flagged_rerun_beside_an_equal_payment_gets_a_refusal_that_names_the_next_step(sender):
    uetr, other_uetr = generate_uetr(), generate_uetr()
    assert send_message(sender, "N", [sender.format_transaction(other_uetr, "", "1")]) == ["ACSC"]
    text = format_message("M", [sender.format_transaction(uetr, "", "1")], POSSIBLE_DUPLICATE)
    output = sender.submit_path(sender.write_file(text))[0].stdout
    assert other_uetr in output and f"--confirm-new {uetr}" in output
    assert list_codes(sender.send_text(text, confirmed_references=[uetr])) == ["ACSC"]


def test_transaction_without_its_paid_sibling_pays_once_it_is_confirmed(sender):
    uetr = generate_uetr()
    paid, unpaid = (sender.format_transaction(item, text=item) for item in (generate_uetr(), uetr))
    assert send_message(sender, "M", [paid]) + send_message(sender, "M", [unpaid]) == ["ACSC", "AM05"]
    assert send_message(sender, "M", [paid, unpaid], confirmed_references=[uetr]) == ["ACSC replay", "ACSC"]


def test_confirmation_does_not_cover_a_payment_after_the_refusal(sender):
    uetrs = [generate_uetr() for _ in range(2)]
    copies = [sender.format_transaction(uetr, text="Second") for uetr in uetrs]
    assert send_message(sender, "M", [sender.format_transaction(generate_uetr())]) == ["ACSC"]
    assert [send_message(sender, "M", [copy]) for copy in copies] == [["AM05"]] * 2
    assert send_message(sender, "M", copies[:1], confirmed_references=uetrs[:1]) == ["ACSC"]
    for header in ("", "", POSSIBLE_DUPLICATE, ""):
        path = sender.write_file(format_message("M", copies[1:], header))
        result, _ = sender.submit_path(path, "--confirm-new", uetrs[1])
        assert f"and add --confirm-new {uetrs[0]}" in result.stdout
    assert sender.get_paid_minor() == 200
    assert send_message(sender, "M", copies[1:], confirmed_references=uetrs) == ["ACSC"]


def test_every_hold_of_a_linked_reference_links_its_message(sender):
    first, second, third = ([sender.format_transaction(generate_uetr(), "T")] for _ in range(3))
    for message_id in "MN":
        send_expired_message(sender, message_id, first)
    assert send_message(sender, "N", second) + send_message(sender, "M", third) == ["ACSC", "ACSC replay"]


def test_copy_without_a_uetr_in_the_same_message_does_not_pay(sender):
    original = sender.format_transaction(generate_uetr(), "", "I")
    assert send_message(sender, "M", [original, sender.format_transaction("", "T", "I")]) == ["ACSC", "AM05"]


def test_imported_flagged_payment_refuses_each_payment_that_can_be_its_original(sender):
    text = format_message("M", [sender.format_transaction(generate_uetr())], POSSIBLE_DUPLICATE)
    path = sender.write_file(f"<Envelope>{text}</Envelope>")
    run_transfer(sender.cluster, "bank01", "bank02", "--payload-file", path, check=True)
    sender.cluster.run_command("import-payments", "--member", "bank01")
    transactions = [[sender.format_transaction(generate_uetr())] for _ in range(2)]
    codes = [send_message(sender, *item, age=timedelta(seconds=-2)) for item in zip("NO", transactions)]
    assert codes == [["AM05"], ["AM05"]]


def test_reissue_of_a_rejected_payment_that_its_flagged_resend_overtakes_pays_once_it_is_confirmed(sender):
    uetr = generate_uetr()
    rejected, resend, reissue = (
        sender.format_transaction(item, "T") for item in (generate_uetr(), generate_uetr(), uetr)
    )
    apply_change(sender.cluster, "--debit-cap", "bank01:EUR=0")
    assert send_message(sender, "M", [rejected]) == ["AM04"]
    apply_change(sender.cluster, "--debit-cap", "bank01:EUR=100")
    assert send_message(sender, "N", [resend], POSSIBLE_DUPLICATE) == ["AM05"]
    assert send_message(sender, "N", [reissue], POSSIBLE_DUPLICATE) == ["AM05"]
    assert send_message(sender, "M", [sender.format_transaction(generate_uetr(), "T")]) == ["AM04 replay"]
    assert send_message(sender, "N", [reissue]) == ["AM05"]
    assert send_message(sender, "N", [reissue], confirmed_references=[uetr]) == ["ACSC"]


@pytest.mark.parametrize("options", [(), ("--member", "bank99")], ids=["no_member", "unknown_member"])
def test_status_by_reference_requires_a_member(sender, options):
    result = sender.cluster.run_command("status", "--as=auditor", "--reference=A", *options, check=False)
    assert result.returncode != 0 and "is not a member" in result.stderr
