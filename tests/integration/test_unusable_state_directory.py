"""A full or damaged state directory stops no command, and lets no resend pay."""

import subprocess

import pytest

from support.gateway import Gateway
from support.governance import run_transfer
from support.messages import MessageSender, format_message, generate_uetr, list_codes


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
        next(state_directory.glob("*.index")).write_bytes(b"no index" * 1000)
    run_transfer(cluster, "bank01", "bank02", "--reference", "INV-1", check=True)
    assert cluster.run_json("status", "--member", "bank01", "--reference", "INV-2")["status"] == "unknown"
    for gateway in (None, Gateway(cluster, "bank01", tmp_path / "token")):
        assert send_payment(generate_uetr(), gateway) == ["ACSC replay"]
    assert sender.get_paid_minor() == 200
