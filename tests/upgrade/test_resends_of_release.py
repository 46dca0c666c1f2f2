"""No ISO 20022 payment from before format version 4 pays again after it."""

from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.governance import run_transfer
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time
from support.previous_release import (
    REPLICA_NAMES,
    PreviousReleaseCluster,
    restart_processes,
    start_release_cluster,
)
from support.programs import run_lemark_json, wait_until


@pytest.fixture
def cluster(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def old_sender(cluster, tmp_path):
    return MessageSender(PreviousReleaseCluster(cluster.directory), tmp_path)


@pytest.fixture
def new_sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


def format_payment(sender, message_id, transaction_id, uetr=None, **options):
    transaction = sender.format_transaction(generate_uetr() if uetr is None else uetr, transaction_id)
    return format_message(message_id, [transaction], **options)


def send_payment(sender, *arguments, **options):
    return list_codes(sender.send_text(format_payment(sender, *arguments, **options)))[0]


def upgrade_replicas(sender):
    restart_processes(sender.cluster, *REPLICA_NAMES)
    path = sender.write_file(format_payment(sender, "probe", "probe"))
    wait_until(lambda: "has been upgraded" in sender.submit_path(path)[0].stderr, "version 4 is active")


def import_payments(cluster):
    return cluster.run_json("import-payments", "--member", "bank01")["imported_count"]


def test_tools_name_each_step_of_the_switch(cluster, old_sender, new_sender, tmp_path):
    gateway, text = Gateway(cluster, "bank01", tmp_path / "token"), format_payment(new_sender, "M", "T")

    def check_refusal(expected_message):
        result, statuses = new_sender.submit_path(new_sender.write_file(text))
        assert (result.returncode, statuses) == (1, None) and expected_message in result.stderr
        status, report = gateway.send_request("POST", "/v1/transfers", text, "application/xml")
        assert status == 503 and expected_message in report["error"]["message"]

    check_refusal("until all replicas are upgraded")
    upgrade_replicas(new_sender)
    check_refusal("run `lemark import-payments` once")
    assert send_payment(old_sender, "", "U") == "ACSC" and import_payments(cluster) == 1
    # Neither an import nor a plain payment with its MsgId stops a marker. A payment with an identity does.
    path = old_sender.write_file(format_payment(old_sender, "N", "plain"))
    run_transfer(old_sender.cluster, "bank01", "bank02", "--payload-file", path, check=True)
    assert send_payment(old_sender, "N", "V") == "ACSC"
    assert list_codes(new_sender.send_text(text, gateway)) == ["ACSC"]
    result, statuses = old_sender.submit_path(old_sender.write_file(format_payment(old_sender, "M", "T")))
    assert (result.returncode, statuses) == (1, None)
    assert send_payment(new_sender, "N", "V") == "AM05" and new_sender.get_paid_minor() == 400


def test_previous_release_verifies_a_hold(cluster, old_sender, new_sender):
    upgrade_replicas(new_sender)
    import_payments(cluster)
    expired_time = get_current_time() - timedelta(days=30)
    assert send_payment(new_sender, "M", "T", "", created_at=expired_time) == "DT01"
    options = ("--member", "bank01", "--reference", "lemark-message/held/0/T")
    assert old_sender.cluster.run_json("status", *options)["reason_code"] == "AM05"


def test_payments_with_and_without_markers_stop_their_resends(cluster, old_sender, new_sender):
    uetrs = {name: generate_uetr() for name in ("marked", "unmarked", "flagged")} | {"without_uetr": ""}
    for name in ("marked", "without_uetr"):
        assert send_payment(old_sender, name, name, uetrs[name]) == "ACSC"
    send_payment(old_sender, "flagged", "flagged", uetrs["flagged"], header=POSSIBLE_DUPLICATE)
    path = old_sender.write_file(format_payment(old_sender, "unmarked", "unmarked", uetrs["unmarked"]))
    options = ("--reference", uetrs["unmarked"], "--payload-file", path)
    run_transfer(old_sender.cluster, "bank01", "bank02", *options, check=True)

    upgrade_replicas(new_sender)
    assert [import_payments(cluster) for _ in range(2)] == [1, 0]
    assert send_payment(new_sender, "late original", "flagged") == "AM05"
    for name, uetr in uetrs.items():
        assert send_payment(new_sender, name, name) == "AM05", name
        assert send_payment(new_sender, "N", name, header=POSSIBLE_DUPLICATE) == "AM05", name
        assert send_payment(new_sender, name, name, uetr) == "ACSC replay", name
        if name == "flagged":
            # With its MsgId, values and dates, it can be the original of the flagged payment.
            assert send_payment(new_sender, name, "doubtful") == "AM05"
        message_id = "next" if name == "flagged" else name
        assert send_payment(new_sender, message_id, f"next {name}") == "ACSC", name
    assert new_sender.get_paid_minor() == 200 * len(uetrs)


def test_resend_with_an_alias_entry_keeps_its_answer(cluster, old_sender, new_sender):
    original_path = old_sender.write_file(format_payment(old_sender, "M", "T"))
    (original,) = old_sender.submit_path(original_path)[1]
    send_payment(old_sender, "N", "U", created_at=get_current_time() - timedelta(days=30))
    uetrs = [generate_uetr() for _ in range(3)]
    texts = [
        format_payment(old_sender, "M", "T", uetrs[0]),
        format_payment(old_sender, "M", "T", uetrs[1]).replace("Invoice", "Repaired invoice"),
        format_payment(old_sender, "N", "U", uetrs[2]),  # It settles under the UETR of its expired original.
    ]
    statuses = [old_sender.send_text(text)[0] for text in texts]
    assert list_codes(statuses) == ["ACSC replay", "AM05", "ACSC"]

    upgrade_replicas(new_sender)
    import_payments(cluster)
    assert cluster.run_json("submit", original_path, "--member", "bank01")["resumed_count"] == 1
    for uetr, text, status in zip(uetrs, texts, statuses):
        assert new_sender.send_text(text) == [status._replace(is_replay=status.code == "ACSC")]
        report = cluster.run_json("status", "--member", "bank01", "--reference", uetr)
        assert report.get("transaction_id") == status.transaction_id
        assert run_transfer(cluster, "bank01", "bank02", "--reference", uetr).returncode != 0
    assert statuses[0].transaction_id == original.transaction_id and new_sender.get_paid_minor() == 200


def test_recorded_message_without_entries_stops_its_resends_and_pays_once(cluster, old_sender, new_sender):
    salaries = [old_sender.format_transaction(generate_uetr()) for _ in range(3)]
    # As an interrupted run does, this leaves a marker without payments.
    old_sender.send_text(format_message("M", salaries, created_at=get_current_time() - timedelta(days=30)))

    upgrade_replicas(new_sender)
    import_payments(cluster)
    assert send_payment(new_sender, "M", "") == "AM05"
    for expected_code in ("ACSC", "ACSC replay"):
        assert list_codes(new_sender.send_text(format_message("M", salaries))) == [expected_code] * 3
    assert new_sender.get_paid_minor() == 300


def test_import_reserves_the_uetr_of_a_payment_with_another_reference(cluster, old_sender, new_sender):
    uetr = generate_uetr()
    path = old_sender.write_file(format_payment(old_sender, "M", "T", uetr.upper()))
    options = ("--reference", "T", "--payload-file", path)
    run_transfer(old_sender.cluster, "bank01", "bank02", *options, check=True)

    upgrade_replicas(new_sender)
    assert [import_payments(cluster) for _ in range(2)] == [1, 0]
    assert [send_payment(new_sender, message_id, "T", uetr) for message_id in "NM"] == ["AM05"] * 2
    assert run_transfer(cluster, "bank01", "bank02", "--reference", uetr).returncode != 0
    assert new_sender.get_paid_minor() == 100


def test_imported_flagged_payments_stop_their_late_originals(cluster, old_sender, new_sender):
    originals = [format_payment(old_sender, name, name) for name in ("no MsgId", "flagged", "unflagged")]
    originals[2] = originals[2].replace("Invoice", "Fee")  # Then only a flag could connect it by its TxId.
    assert send_payment(old_sender, "", "no MsgId", header=POSSIBLE_DUPLICATE) == "ACSC"
    headers = {"flagged": POSSIBLE_DUPLICATE, "unflagged": POSSIBLE_DUPLICATE.replace("true", "false")}
    for name, header in headers.items():
        uetr = generate_uetr()
        text = format_payment(old_sender, f"resend {name}", name, uetr, header=header)
        path = old_sender.write_file(f"<Envelope>{text}</Envelope>")
        options = ("--reference", uetr, "--payload-file", path)
        run_transfer(old_sender.cluster, "bank01", "bank02", *options, check=True)

    upgrade_replicas(new_sender)
    assert import_payments(cluster) == 3
    assert list_codes(new_sender.send_text("".join(originals))) == ["AM05", "AM05", "ACSC"]
    assert send_payment(new_sender, "next", "next") == "ACSC" and new_sender.get_paid_minor() == 500
    cluster.stop_all()
    report = run_lemark_json("audit", "--genesis", cluster.genesis_path, cluster.directory / "data/r0")
    assert report["valid"], report
