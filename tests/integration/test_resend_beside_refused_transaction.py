"""A transaction that got AM05 must not hide its possible original from that original's resend."""

import json
from datetime import timedelta
from xml.etree import ElementTree

import pytest

from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
    list_codes,
)
from support.payments import get_current_time


@pytest.mark.parametrize("variant", ["unflagged", "flagged", "flagged_with_transaction_id"])
def test_resend_beside_a_refused_transaction_pays_once(start_cluster, tmp_path, variant):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    header, message_ids = ("", "MMM") if variant == "unflagged" else (POSSIBLE_DUPLICATE, "MNO")

    def format_payment(name):
        if variant == "flagged_with_transaction_id":
            return sender.format_transaction(generate_uetr(), name, instruction_id="1")
        return sender.format_transaction(generate_uetr(), instruction_id=name)

    original, resend, other = map(format_payment, "AAB")
    (first_status,) = sender.send_text(format_message(message_ids[0], [original]))
    assert list_codes(sender.send_text(format_message(message_ids[1], [other], header))) == ["AM05"]
    statuses = sender.send_text(format_message(message_ids[2], [resend, other], header))
    assert statuses[0] == (
        ("AM05", None, False) if header else first_status._replace(is_replay=True)
    )
    assert statuses[1].code == "AM05" and sender.get_paid_minor() == 100


def format_dated_payments(sender, identifier, days):
    """The transactions differ only in their UETRs and in the day of their IntrBkSttlmDt."""
    return [
        sender.format_transaction(generate_uetr(), **{identifier: "A"}).replace(
            "<ChrgsInf>", f"<IntrBkSttlmDt>2020-01-{day:02}</IntrBkSttlmDt><ChrgsInf>"
        )
        for day in days
    ]


def send_message(sender, message_id, transactions, header="", age_days=0):
    created_at = get_current_time() - timedelta(days=age_days)
    return list_codes(sender.send_text(format_message(message_id, transactions, header, "08", created_at)))


@pytest.mark.parametrize("identifier", ["instruction_id", "transaction_id"])
@pytest.mark.parametrize("step", [1, -1], ids=["resend_first", "resend_last"])
def test_resend_beside_a_refused_resend_with_another_date_pays_once(cluster, tmp_path, identifier, step):
    sender = MessageSender(cluster, tmp_path)
    original, resend, other = format_dated_payments(sender, identifier, (1, 1, 2))
    assert send_message(sender, "M", [original]) == ["ACSC"]
    assert send_message(sender, "N", [other], POSSIBLE_DUPLICATE) == ["AM05"]
    for _ in range(2):
        codes = send_message(sender, "O", [resend, other][::step], POSSIBLE_DUPLICATE)
        assert codes == ["AM05"] * 2
    assert sender.get_paid_minor() == 100


def test_recorded_resend_beside_a_refused_resend_pays_once(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    original, resend, other = format_dated_payments(sender, "transaction_id", (1, 1, 2))
    assert send_message(sender, "M", [original]) == ["ACSC"]
    assert send_message(sender, "N", [other], POSSIBLE_DUPLICATE) == ["AM05"]
    assert send_message(sender, "O", [resend], age_days=30) == ["AM05"]
    assert send_message(sender, "P", [resend, other], POSSIBLE_DUPLICATE) == ["AM05"] * 2
    assert sender.get_paid_minor() == 100


def test_refused_resend_does_not_hide_a_settled_reissue_from_its_expired_original(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    original, other, reissue = format_dated_payments(sender, "transaction_id", (1, 2, 2))
    assert send_message(sender, "M", [original], age_days=30) == ["DT01"]
    assert send_message(sender, "N", [other], POSSIBLE_DUPLICATE, age_days=30) == ["DT01"]
    assert send_message(sender, "O", [reissue]) == ["ACSC"]
    send_message(sender, "P", [original, other], POSSIBLE_DUPLICATE)
    assert sender.get_paid_minor() == 100


def test_one_doubtful_resend_does_not_hide_a_settled_reissue_from_another(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    original, first, second, reissue = format_dated_payments(sender, "transaction_id", (1, 2, 3, 3))
    assert send_message(sender, "M", [original], age_days=30) == ["DT01"]
    for message_id, resend in (("N", first), ("O", second)):
        assert send_message(sender, message_id, [resend], POSSIBLE_DUPLICATE, age_days=30) == ["DT01"]
    assert send_message(sender, "P", [reissue]) == ["ACSC"]
    send_message(sender, "Q", [first, second], POSSIBLE_DUPLICATE)
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("keeps_uetr", [True, False], ids=["original", "copy_of_original"])
@pytest.mark.parametrize("step", [1, -1], ids=["original_first", "original_last"])
def test_expired_original_does_not_hide_its_settled_resend(cluster, tmp_path, keeps_uetr, step):
    sender = MessageSender(cluster, tmp_path)
    original, copy, resend, resend_copy = format_dated_payments(sender, "instruction_id", (1, 1, 2, 2))
    assert send_message(sender, "M", [original], age_days=30) == ["DT01"]
    assert send_message(sender, "N", [resend], POSSIBLE_DUPLICATE) == ["ACSC"]
    transactions = [original if keeps_uetr else copy, resend_copy][::step]
    codes = send_message(sender, "O", transactions, POSSIBLE_DUPLICATE)
    assert codes == ["AM05"] * 2
    assert send_message(sender, "O", transactions, POSSIBLE_DUPLICATE) == codes
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("step", [1, -1], ids=["resend_first", "resend_last"])
@pytest.mark.parametrize(
    ("identifier", "message_id", "header", "sibling_names"),
    [
        ("instruction_id", "M", "", "B"),
        ("transaction_id", "M", POSSIBLE_DUPLICATE, "B"),
        ("instruction_id", "N", POSSIBLE_DUPLICATE, "BC"),
    ],
    ids=["unflagged", "flagged", "new_message_id"],
)
def test_equal_payment_does_not_hide_the_original_of_a_redated_resend(
    cluster, tmp_path, identifier, message_id, header, sibling_names, step
):
    sender = MessageSender(cluster, tmp_path)
    original, resend = format_dated_payments(sender, identifier, (1, 2))
    siblings = [
        format_dated_payments(sender, identifier, (1,))[0].replace(">A<", f">{name}<")
        for name in sibling_names
    ]
    assert send_message(sender, "M", [original]) == ["ACSC"]
    for _ in range(2):
        assert send_message(sender, message_id, [resend, *siblings][::step], header)[::step][0] == "AM05"
    # Each sibling gets AM05, as it does alone.
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("identifier", ["instruction_id", "transaction_id"])
@pytest.mark.parametrize(
    ("resend_message_id", "last_message_id", "header"),
    [("M", "O", POSSIBLE_DUPLICATE), ("M", "M", POSSIBLE_DUPLICATE), ("M", "M", ""), ("N", "M", "")],
    ids=["resend_in_original", "all_in_original", "all_in_original_unflagged", "last_in_original_unflagged"],
)
def test_expired_original_does_not_hide_its_settled_resend_under_its_message_id(
    cluster, tmp_path, identifier, resend_message_id, last_message_id, header
):
    sender = MessageSender(cluster, tmp_path)
    original, resend, resend_copy, other = format_dated_payments(sender, identifier, (1, 2, 2, 2))
    assert send_message(sender, "M", [original], age_days=30) == ["DT01"]
    delayed_text = format_message(last_message_id, [original, resend_copy], header)
    assert send_message(sender, resend_message_id, [resend], POSSIBLE_DUPLICATE) == ["ACSC"]
    codes = list_codes(sender.send_text(delayed_text))
    assert codes == ["AM05"] * 2
    assert send_message(sender, last_message_id, [original, resend_copy], header) == codes
    assert sender.get_paid_minor() == 100


def test_payment_with_another_transaction_id_settles_beside_a_redated_original(cluster, tmp_path):
    """With the MsgId and the date of the flagged resend, it could be the original of that."""
    sender = MessageSender(cluster, tmp_path)
    original, resend, other = format_dated_payments(sender, "transaction_id", (1, 2, 1))
    assert send_message(sender, "M", [original], age_days=30) == ["DT01"]
    assert send_message(sender, "M", [resend], POSSIBLE_DUPLICATE) == ["ACSC"]
    doubtful = format_dated_payments(sender, "transaction_id", (2,))[0].replace(">A<", ">C<")
    codes = send_message(sender, "M", [original, other.replace(">A<", ">B<"), doubtful])
    assert codes == ["AM05", "ACSC", "AM05"]


@pytest.mark.parametrize("identifier", ["instruction_id", "transaction_id"])
@pytest.mark.parametrize("step", [1, -1], ids=["original_first", "original_last"])
def test_resend_from_another_host_keeps_its_answer_beside_its_original(
    cluster, tmp_path, identifier, step
):
    sender, other_sender = (MessageSender(host, tmp_path) for host in (cluster, create_other_host(cluster)))
    original, resend = format_dated_payments(sender, identifier, (1, 1))
    assert send_message(sender, "M", [original]) == ["ACSC"]
    expected_code = "ACSC replay" if identifier == "transaction_id" else "AM05"
    assert send_message(other_sender, "N", [resend], POSSIBLE_DUPLICATE) == [expected_code]
    for current_sender in (sender, MessageSender(create_other_host(cluster), tmp_path)):
        codes = send_message(current_sender, "O", [original, resend][::step])
        assert codes[::step] == ["ACSC replay", expected_code]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("variant", ["new_created_at", "new_text", "replay", "replay_with_other_date"])
def test_resend_has_the_status_of_its_answer_after_an_expired_attempt(cluster, tmp_path, variant):
    sender = MessageSender(cluster, tmp_path)
    other_day = 3 if variant == "replay_with_other_date" else 2
    original, resend, other = format_dated_payments(sender, "transaction_id", (1, 2, other_day))
    assert send_message(sender, "M", [original], age_days=30) == ["DT01"]
    assert send_message(sender, "N", [resend], POSSIBLE_DUPLICATE, age_days=29) == ["DT01"]
    if variant.startswith("replay"):
        assert send_message(sender, "O", [other], POSSIBLE_DUPLICATE) == ["ACSC"]
    if variant == "new_text":
        resend = resend.replace("Invoice", "Corrected invoice")
    (status,) = sender.send_text(format_message("N", [resend], POSSIBLE_DUPLICATE))
    assert status.code == ("AM05" if variant == "replay_with_other_date" else "ACSC")
    uetr = ElementTree.fromstring(resend).findtext("PmtId/UETR")
    for host in (cluster, create_other_host(cluster)):
        result = host.run_command("status", "--member", "bank01", "--reference", uetr, "--json", check=False)
        assert json.loads(result.stdout).get("outcome") == ("settled" if status.code == "ACSC" else None)
    assert sender.get_paid_minor() == 100


def test_resends_with_two_dates_pay_once_after_both_dates_had_one_message_id(cluster, tmp_path):
    sender, other_sender = (MessageSender(host, tmp_path) for host in (cluster, create_other_host(cluster)))
    original, copy, resend, resend_copy = format_dated_payments(sender, "transaction_id", (1, 1, 2, 2))
    send_message(sender, "M", [original], age_days=30)
    send_message(sender, "N", [resend], POSSIBLE_DUPLICATE)
    send_message(other_sender, "N", [copy], POSSIBLE_DUPLICATE)
    send_message(sender, "O", [resend_copy, copy], POSSIBLE_DUPLICATE)
    assert sender.get_paid_minor() == 100
