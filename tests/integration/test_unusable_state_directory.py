"""A full or damaged state directory stops no command, and lets no resend pay."""

import subprocess
from datetime import timedelta

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.messages import MessageSender, create_other_host, format_message, generate_uetr, list_codes
from support.payments import get_current_time


@pytest.fixture
def state_directory(cluster, fault):
    directory = cluster.directory / "client-state"
    directory.mkdir(exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory]
    if fault == "full" and subprocess.run(command).returncode != 0:
        pytest.skip("mounting a tmpfs requires root")
    yield directory
    if fault == "full":
        subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.mark.parametrize("fault", ["full", "damaged"])
def test_commands_continue_and_recognise_resends(cluster, state_directory, tmp_path, fault):
    sender, resend_uetr = MessageSender(cluster, tmp_path), generate_uetr()

    def send_payment(uetr, gateway=None):
        text = format_message("M", [sender.format_transaction(uetr, "T")])
        return list_codes(sender.send_text(text, gateway))

    assert send_payment(generate_uetr()) + send_payment(resend_uetr) == ["ACSC", "ACSC replay"]
    if fault == "full":
        with pytest.raises(OSError):
            (state_directory / "filler").write_bytes(bytes(2 << 20))
        assert "AM05" in run_transfer(cluster, "bank01", "bank02", "--reference", resend_uetr).stdout
    else:
        next(state_directory.glob("*.messages-v1")).write_bytes(b"no database" * 1000)
    assert "warning" in run_transfer(cluster, "bank01", "bank02", "--reference", "INV-1", check=True).stderr
    assert cluster.run_json("status", "--member", "bank01", "--reference", "INV-2")["status"] == "unknown"
    for gateway in (None, Gateway(cluster, "bank01", tmp_path / "token")):
        assert send_payment(generate_uetr(), gateway) == ["ACSC replay"]
    assert sender.get_paid_minor() == 200


@pytest.mark.parametrize("fault", ["full", "damaged"])
def test_commands_continue_if_the_database_fails_after_opening(cluster, state_directory, tmp_path, fault):
    sender, resend_uetr = MessageSender(cluster, tmp_path), generate_uetr()

    def send_payment(message_id, uetr, gateway=None):
        text = format_message(message_id, [sender.format_transaction(uetr, message_id)])
        return list_codes(sender.send_text(text, gateway))

    assert send_payment("M", generate_uetr()) == ["ACSC"]
    if fault == "damaged":
        path = next(state_directory.glob("*.messages-v1"))
        content = path.read_bytes()
        path.write_bytes(content[:8192].ljust(len(content), b"\0"))
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    if fault == "full":
        with pytest.raises(OSError):
            (state_directory / "filler").write_bytes(bytes(2 << 20))
    run_transfer(cluster, "bank01", "bank03", "--reference", "INV-1", check=True)
    assert send_payment("N", generate_uetr()) + send_payment("O", generate_uetr(), gateway) == ["ACSC"] * 2
    assert send_payment("M", generate_uetr()) + send_payment("N", resend_uetr, gateway) == ["ACSC replay"] * 2
    assert gateway.send_request("GET", f"/v1/transfers/{resend_uetr}")[1]["status"] == "committed"
    assert sender.get_paid_minor() == 300


@pytest.mark.parametrize("fault", ["full"])
def test_binding_without_a_marker_yields_to_a_marker_in_memory_too(cluster, state_directory, tmp_path):
    sender, other_sender = (MessageSender(host, tmp_path) for host in (cluster, create_other_host(cluster)))
    uetrs = [generate_uetr() for _ in range(3)]
    transactions = [sender.format_transaction(uetr, "T") for uetr in uetrs]
    texts = [format_message("M", [transaction]) for transaction in transactions]
    apply_change(cluster, "--suspend-member", "bank01")
    for text in texts[:2]:
        assert sender.submit_path(sender.write_file(text))[0].returncode == 1
    apply_change(cluster, "--resume-member", "bank01")
    other_sender.send_text(
        format_message("M", transactions[2:], created_at=get_current_time() - timedelta(days=30))
    )
    with pytest.raises(OSError):
        (state_directory / "filler").write_bytes(bytes(2 << 20))
    assert list_codes(sender.send_text(texts[1])) == ["ACSC"]
    # A run of the other host that is in flight sends the reference of its marker.
    late_transfer = Transfer(uetrs[2], "bank01", "bank02", 100, "EUR")
    cluster.connect_client("bank01").submit_transfer(late_transfer)
    assert sender.get_paid_minor() == 100
