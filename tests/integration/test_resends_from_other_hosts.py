"""The ledger links a MsgId to its payments, whatever state directory a sender has."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.governance import apply_change
from support.messages import (
    DUPLICATE,
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
    list_codes,
    read_entries,
)
from support.payments import CSV_HEADER, get_current_time, wait_for_window_to_pass
from support.recovery import back_up_replica, recover_ledger


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


def create_other_sender(sender):
    return MessageSender(create_other_host(sender.cluster), sender.directory)


def format_payment(sender, message_id="M", uetr=None, **options):
    transaction = sender.format_transaction(generate_uetr() if uetr is None else uetr, "T")
    return format_message(message_id, [transaction], **options)


def format_salaries(sender, message_id, count):
    texts = [f"Employee {index}" for index in range(count)]
    transactions = [sender.format_transaction(generate_uetr(), text=text) for text in texts]
    return format_message(message_id, transactions)


def get_expired_time():
    return get_current_time() - timedelta(days=30)


@pytest.mark.parametrize("uetrs", [(None, None), ("", None), (None, "")], ids=["changed", "gained", "lost"])
@pytest.mark.parametrize("state", ["other_host", "deleted", "unwritable"])
def test_unflagged_resend_is_a_replay_without_the_state_directory(sender, cluster, state, uetrs):
    (original,) = sender.send_text(format_payment(sender, uetr=uetrs[0]))
    state_directory = cluster.directory / "client-state"
    if state == "other_host":
        sender = create_other_sender(sender)
    else:
        shutil.rmtree(state_directory)
    if state == "unwritable":
        state_directory.touch()
    assert sender.send_text(format_payment(sender, uetr=uetrs[1])) == [original._replace(is_replay=True)]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("message_id, header", [("M", ""), ("N", POSSIBLE_DUPLICATE)])
def test_resend_from_another_host_settles_for_an_original_without_an_entry(sender, message_id, header):
    uetr = generate_uetr()
    expired_text = format_payment(sender, uetr=uetr, created_at=get_expired_time())
    assert list_codes(sender.send_text(expired_text)) == ["DT01"]
    (resend,) = create_other_sender(sender).send_text(format_payment(sender, message_id, header=header))
    assert sender.send_text(format_payment(sender, uetr=uetr)) == [resend._replace(is_replay=True)]
    assert sender.get_paid_minor() == 100


@pytest.mark.sanitizer
@pytest.mark.parametrize("transaction_count", [1, 1200])
def test_concurrent_copies_from_several_hosts_pay_once(sender, cluster, tmp_path, transaction_count):
    gateways = [Gateway(create_other_host(cluster), "bank01", tmp_path / "token") for _ in range(3)] * 2
    round_count = 10 if transaction_count == 1 else 1
    with ThreadPoolExecutor(len(gateways)) as executor:
        for index in range(round_count):
            texts = [format_salaries(sender, f"M{index}", transaction_count) for _ in gateways]
            reports = list(executor.map(sender.send_text, texts, gateways))
            for statuses in zip(*reports, strict=True):
                assert sorted(list_codes(statuses)) == ["ACSC"] + ["ACSC replay"] * (len(gateways) - 1)
                assert len({status.transaction_id for status in statuses}) == 1
    assert sender.get_paid_minor() == 100 * round_count * transaction_count


def test_concurrent_flagged_copies_under_other_message_ids_pay_once(sender, cluster, tmp_path):
    gateways = [Gateway(create_other_host(cluster), "bank01", tmp_path / "token") for _ in range(3)]
    with ThreadPoolExecutor(len(gateways)) as executor:
        for index in range(15):
            transactions = [sender.format_transaction(generate_uetr(), f"T{index}") for _ in gateways]
            texts = [format_message(generate_uetr()[:8], [item], POSSIBLE_DUPLICATE) for item in transactions]
            codes = [list_codes(report)[0] for report in executor.map(sender.send_text, texts, gateways)]
            assert codes.count("ACSC") == 1 and set(codes) <= {"ACSC", "ACSC replay", "AM05"}
    assert sender.get_paid_minor() == 1500


def test_suspended_member_reruns_a_recorded_message_and_sends_no_other(sender, cluster):
    text = format_payment(sender)
    sender.send_text(text)
    row = f"{CSV_HEADER}row,{get_current_time().isoformat()},bank01,bank02,1,EUR\n"
    uuid_row = f"{generate_uetr()},{{}},bank01,bank02,1,EUR\n"
    sender.submit_path(sender.write_file(row + uuid_row.format(get_current_time().isoformat())))
    apply_change(cluster, "--suspend-member", "bank01")
    assert list_codes(create_other_sender(sender).send_text(text)) == ["ACSC replay"]
    path = sender.write_file(row + uuid_row.format(get_current_time().isoformat()))
    assert sender.submit_path(path)[0].returncode == 0
    result, statuses = sender.submit_path(sender.write_file(format_payment(sender, "N")))
    assert statuses is None and "suspended" in result.stderr


def test_message_key_outlasts_the_duplicate_window(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 10)
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    assert list_codes(create_other_sender(sender).send_text(format_payment(sender))) == ["ACSC"]
    wait_for_window_to_pass(cluster)
    assert list_codes(sender.send_text(format_payment(sender, uetr=uetr))) == ["ACSC replay"]


def test_revoked_payment_is_a_replay_of_its_resend_from_another_host(sender, cluster, tmp_path):
    sender.send_text(format_payment(sender, "kept").replace("Invoice", "Fee"))
    index = read_entries(cluster.connect_client("bank01"))[-1].index
    backup, text = back_up_replica(cluster, "r0", tmp_path / "backup", index), format_payment(sender)
    assert list_codes(sender.send_text(text)) == ["ACSC"]
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    (resend,) = create_other_sender(sender).send_text(format_payment(sender))
    assert sender.send_text(text) == [resend._replace(is_replay=True)]
    assert sender.get_paid_minor() == 200


def test_suspended_member_gets_the_status_of_a_resend_under_a_new_message_id(sender, cluster):
    uetr = generate_uetr()
    sender.send_text(format_payment(sender, uetr=uetr))
    apply_change(cluster, "--suspend-member", "bank01")
    for index, header in enumerate(["", POSSIBLE_DUPLICATE, DUPLICATE]):
        text = format_payment(sender, f"N{index}", uetr, header=header)
        assert list_codes(sender.send_text(text)) == ["ACSC replay"]


def test_replay_stops_the_resends_of_its_own_message(sender):
    attempt_uetr, resend_uetr, expired_time = generate_uetr(), generate_uetr(), get_expired_time()
    sender.send_text(format_payment(sender, "M", attempt_uetr, created_at=expired_time))
    sender.send_text(
        format_payment(sender, "N", resend_uetr, header=POSSIBLE_DUPLICATE, created_at=expired_time)
    )
    sender.send_text(format_payment(sender, "O"))
    assert sender.send_text(format_payment(sender, "M", attempt_uetr, header=POSSIBLE_DUPLICATE))[0].is_replay
    statuses = create_other_sender(sender).send_text(format_payment(sender, "M", resend_uetr))
    assert (list_codes(statuses), sender.get_paid_minor()) == (["ACSC replay"], 100)


@pytest.mark.parametrize("message_ids", ["MN", "NM"])
def test_transaction_that_was_new_in_two_messages_does_not_get_a_sibling_receipt(sender, message_ids):
    message_id, other_id = message_ids
    settled, unsent = (sender.format_transaction(generate_uetr()) for _ in range(2))
    sender.send_text(format_message(message_id, [settled, unsent], created_at=get_expired_time()))
    sender.send_text(format_message(message_id, [settled]))
    other_sender = create_other_sender(sender)
    other_sender.send_text(format_message(other_id, [unsent], created_at=get_expired_time()))
    statuses = other_sender.send_text(format_message(message_id, [unsent, settled], POSSIBLE_DUPLICATE))
    assert (list_codes(statuses), sender.get_paid_minor()) == (["ACSC", "ACSC replay"], 200)
