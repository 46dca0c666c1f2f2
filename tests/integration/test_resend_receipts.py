"""The reference of a resend finds the receipt of its original in the results of `lemark submit`."""

import pytest

from support.governance import run_transfer
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    format_message,
    generate_uetr,
    list_codes,
    read_entries,
)
from support.programs import run_lemark
from support.recovery import back_up_replica, recover_ledger


def send_original(sender):
    """Returns the original's UETR, and the UETR and the file of a resend."""
    original_uetr, resend_uetr = generate_uetr(), generate_uetr()
    sender.send_text(format_message("M", [sender.format_transaction(original_uetr, "T")]))
    resend = format_message("N", [sender.format_transaction(resend_uetr, "T")], POSSIBLE_DUPLICATE)
    return original_uetr, resend_uetr, sender.write_file(resend)


@pytest.mark.parametrize("max_file_count", [0, 1])
def test_reference_of_a_resend_finds_its_receipt(cluster, tmp_path, max_file_count):
    sender, output_path = MessageSender(cluster, tmp_path), tmp_path / "extracted"
    original_uetr, resend_uetr, path = send_original(sender)
    results = path.with_suffix(".xml.results")
    for _ in range(2):
        _, statuses = sender.submit_path(path, "--max-receipt-files", max_file_count)
        assert list_codes(statuses) == ["ACSC replay"]
        (journal_path,) = results.glob("*.journal")
        command = ("receipt", "extract", journal_path, "--receipt", output_path, "--reference")
        assert cluster.run_command(*command, generate_uetr(), check=False).returncode == 1
        cluster.run_command(*command, resend_uetr.upper())
        verification = run_lemark("receipt", "verify", output_path, "--genesis", cluster.genesis_path)
        assert original_uetr in verification.stdout
        files = {file.name: file.read_text() for file in results.glob("receipts/*")}
        assert files == ({f"{resend_uetr}.tlog-proof": output_path.read_text()} if max_file_count else {})
        run_lemark("receipt", "verify", results, "--genesis", cluster.genesis_path)


def test_revoked_receipt_of_a_resend_is_removed(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    run_transfer(cluster, "bank01", "bank03", check=True)
    index = read_entries(cluster.connect_client("bank01"))[-1].index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    _, resend_uetr, path = send_original(sender)
    sender.submit_path(path)
    results = path.with_suffix(".xml.results")
    assert (results / f"receipts/{resend_uetr}.tlog-proof").exists()
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    _, statuses = sender.submit_path(path, "--max-receipt-files", 0)
    assert list_codes(statuses) == ["ACSC"]
    assert [*results.rglob("*.tlog-proof"), *results.glob("*.resends")] == []
