"""An export omits no transfer of its period: at its bounds, after a failure, or beside another export."""

import os
import resource
import time
from datetime import datetime, timedelta, timezone
from xml.etree import ElementTree

import pytest

from lemark import Transfer, Verifier, verify_statement
from support.fake_clock import FakeClock
from support.governance import reset_ledger_time, run_transfer
from support.payments import create_transfers
from support.programs import TIMEOUT_SECONDS, run_lemark


def list_export_arguments(path, *options):
    return ("statement", "export", "--account", "bank02", "--currency", "EUR", "--output", path, *options)


def export_references(cluster, path, *options):
    cluster.run_command(*list_export_arguments(path, *options))
    statement = verify_statement(Verifier.load_files(cluster.genesis_path), path.read_text())
    return [leaf.body.reference for leaf in statement.entries]


def count_camt_entries(path):
    return len(ElementTree.parse(path).findall(".//{*}Ntry"))


@pytest.mark.parametrize("party", ["bank02", "auditor"])
def test_period_includes_every_transfer_at_its_end_time(cluster, tmp_path, party):
    transfers = create_transfers("shared", 20)
    payer = cluster.connect_client("bank01")
    times = [answer.receipt.leaf.ledger_time for answer in payer.submit_transfers(transfers)]
    end_time = max(times, key=times.count)
    expected_references = {item.reference for item, time in zip(transfers, times) if time == end_time}
    assert len(expected_references) > 1
    payer.submit_transfer(Transfer("later", "bank01", "bank02", 1, "EUR"))
    options = ("--as", party, "--to", end_time.isoformat())
    assert expected_references <= set(export_references(cluster, tmp_path / "statement", *options))


def test_owner_is_warned_of_an_end_time_in_the_future(shared_cluster, tmp_path):
    end_date = (datetime.now(timezone.utc) + timedelta(days=2)).date()
    result = shared_cluster.run_command(*list_export_arguments(tmp_path / "statement", "--to", end_date))
    assert "the statement ends before --to" in result.stderr


def test_period_continues_past_a_reset_of_ledger_time(start_cluster, tmp_path):
    cluster, clock = start_cluster(members=2), FakeClock(tmp_path / "clock_offset")
    for name in ("r0", "r1", "r2"):
        cluster.stop_replica(name)
        clock.start_replica(cluster, name)
    cluster.wait_until_healthy()
    clock.set_offset("+30d")
    for debtor, creditor in [("bank01", "bank02"), ("bank02", "bank01")] * 2:
        options = ("--from", debtor, "--to", creditor, "--amount", "1.00", "--currency", "EUR")
        cluster.run_command("transfer", *options, env=clock.environment, check=False)
    misdated_path, camt_path = tmp_path / "misdated", tmp_path / "camt.xml"
    misdated = cluster.run_json(*list_export_arguments(misdated_path), env=clock.environment)
    clock.set_offset("+0")
    reset_time = reset_ledger_time(cluster)
    misdated_time = datetime.fromisoformat(misdated["closing"]["ledger_time"])
    assert misdated["entry_count"] > 0 and misdated_time > reset_time + timedelta(days=29)
    time.sleep(max(0, reset_time.timestamp() - time.time()))
    run_transfer(cluster, "bank01", "bank02", "--reference", "INV-4711", check=True)
    period = ("--from", reset_time.isoformat(), "--to", datetime.now(timezone.utc).isoformat())

    path = tmp_path / "statement"
    for party in ("auditor", "bank02"):
        assert "INV-4711" in export_references(cluster, path, "--as", party, *period)
    # A receipt keeps its wrong ledger time, and a statement of that date lists its transfer.
    date = ("--from", (misdated_time - timedelta(days=1)).date(), "--to", misdated_time.date())
    assert len(export_references(cluster, path, *date)) == misdated["entry_count"] + 1

    output = run_lemark("statement", "verify", misdated_path, "--genesis", cluster.genesis_path).stdout
    assert f"before ledger time was reset to {reset_time:%FT%T}" in output
    cluster.run_command(*list_export_arguments(path, "--previous", misdated_path, "--camt053", camt_path))
    start_time, end_time = map(
        datetime.fromisoformat, ElementTree.parse(camt_path).find(".//{*}FrToDt").itertext()
    )
    assert start_time == reset_time < end_time


def test_rerun_of_a_failed_export_covers_its_period(cluster, tmp_path):
    path, camt_path = tmp_path / "statement", tmp_path / "camt.xml"
    cluster.run_command(*list_export_arguments(path))
    cluster.connect_client("bank01").submit_transfers(create_transfers("paid", 500))
    trial_path = tmp_path / "trial"
    cluster.run_command(*list_export_arguments(trial_path, "--previous", path, "--camt053", camt_path))
    assert 3 * trial_path.stat().st_size < 2 * camt_path.stat().st_size
    max_bytes = camt_path.stat().st_size * 3 // 4

    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_bytes, max_bytes))

    arguments = list_export_arguments(path, "--previous", path, "--camt053", camt_path)
    assert cluster.run_command(*arguments, preexec_fn=limit_file_size, check=False).returncode != 0
    cluster.run_command(*arguments)
    assert count_camt_entries(camt_path) == 500


@pytest.mark.parametrize("second_name", ["statement", "other_statement"])
def test_overlapping_export_is_refused_without_effect(shared_cluster, tmp_path, second_name):
    previous_path, fifo_path, camt_path = (tmp_path / name for name in ("previous", "fifo", "camt.xml"))
    shared_cluster.run_command(*list_export_arguments(previous_path, "--camt053", camt_path))
    earlier_report = camt_path.read_text()
    shared_cluster.connect_client("bank01").submit_transfers(create_transfers(second_name, 3))
    os.mkfifo(fifo_path)
    first_export = shared_cluster.start_command(
        *list_export_arguments(tmp_path / "statement", "--previous", fifo_path, "--camt053", camt_path)
    )
    # The first export blocks in its read of --previous.
    with fifo_path.open("w") as fifo:
        arguments = list_export_arguments(tmp_path / second_name, "--camt053", camt_path)
        assert "another process is writing" in shared_cluster.run_command(*arguments, check=False).stderr
        assert camt_path.read_text() == earlier_report
        fifo.write(previous_path.read_text())
    assert first_export.wait(TIMEOUT_SECONDS) == 0
    assert count_camt_entries(camt_path) == 3
    assert {path.name for path in tmp_path.iterdir()} == {"previous", "fifo", "camt.xml", "statement"}


@pytest.mark.parametrize(
    ("command", "blocked_name"), [("export", "statement"), ("export", "camt.xml"), ("verify", "camt.xml")]
)
def test_failure_to_create_a_file_leaves_no_stale_report(shared_cluster, tmp_path, command, blocked_name):
    path, camt_path = tmp_path / "statement", tmp_path / "camt.xml"
    arguments = list_export_arguments(path, "--camt053", camt_path)
    shared_cluster.run_command(*arguments)
    earlier_report = camt_path.read_text()
    (tmp_path / f"{blocked_name}.partial").mkdir()
    if command == "verify":
        options = ("--genesis", shared_cluster.genesis_path, "--camt053", camt_path)
        result = run_lemark("statement", "verify", path, *options, check=False)
    else:
        result = shared_cluster.run_command(*arguments, check=False)
    assert "cannot open" in result.stderr
    assert not camt_path.exists()
    assert (tmp_path / "camt.xml.previous").read_text() == earlier_report


def test_export_to_a_closed_pipe_keeps_its_period(cluster, tmp_path):
    path, camt_path = tmp_path / "statement", tmp_path / "camt.xml"
    cluster.run_command(*list_export_arguments(path))
    cluster.connect_client("bank01").submit_transfers(create_transfers("paid", 5))

    def attach_closed_pipe():
        reader, writer = os.pipe()
        os.close(reader)
        os.dup2(writer, 1)

    arguments = list_export_arguments(path, "--previous", path, "--camt053", camt_path)
    assert cluster.run_command(*arguments, preexec_fn=attach_closed_pipe, check=False).returncode != 0
    assert not camt_path.exists()
    cluster.run_command(*arguments)
    assert count_camt_entries(camt_path) == 5
