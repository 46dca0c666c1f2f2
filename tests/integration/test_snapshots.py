"""Restart and catch-up from snapshots, and exactly-once execution across both."""

import json
import math
import re
import shutil
import subprocess
import sys
import time
import uuid
from datetime import datetime, timezone

import pytest

from lemark import Transfer
from support.programs import SOURCE_DIRECTORY, wait_until

SETTINGS = {
    "snapshot_interval_entry_count": 100,
    "snapshot_catch_up_entry_count": 100,
    "snapshot_chunk_bytes": 1024,
}
SHORT_WINDOW_SECONDS = 3
RECORD_BYTES = 40


def make_transfer(creditor="bank03"):
    return Transfer(uuid.uuid4().hex, "bank01", creditor, 1, "EUR", datetime.now(timezone.utc))


def count_events(cluster, replica, event):
    return cluster.get_metric(replica, "lemark_events_total", event=event)


def settle_first_transfer(client):
    """Returns the only transfer to bank02 and its receipt. A short window can expire an attempt."""

    def submit_new_transfer():
        transfer = make_transfer("bank02")
        answer = client.submit_transfer(transfer)
        return answer.is_settled and (transfer, answer.receipt)

    return wait_until(submit_new_transfer, "a transfer settles")


def certify_snapshots(cluster, client, replica, snapshot_count):
    expected_count = count_events(cluster, replica, "snapshot_certified") + snapshot_count

    def submit_and_check():
        client.submit_transfers(make_transfer() for _ in range(100))
        return count_events(cluster, replica, "snapshot_certified") >= expected_count

    wait_until(submit_and_check, f"{replica} certifies {snapshot_count} snapshots")


def restart_r2_with_empty_disk(cluster):
    """Returns False if the announcements were so late that r2 replicated the log instead."""
    cluster.kill_replicas("r2")
    shutil.rmtree(cluster.directory / "data/r2")
    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    return count_events(cluster, "r2", "snapshot_installed") > 0


def elect_r2(cluster, client):
    """Leaves r0 and r2 running. r0 has the shorter log, so only r2 can win the first election."""
    cluster.stop_replica("r0")
    receipt = wait_until(lambda: client.submit_transfer(make_transfer()).receipt, "a transfer executes")
    assert receipt.is_settled
    cluster.kill_replicas("r1")
    cluster.start_replica("r0")

    def find_first_led_term(name):
        terms = map(int, re.findall(r"leading term (\d+)", cluster.read_log(name)))
        return min((term for term in terms if term >= receipt.leaf.transaction_id.term), default=math.inf)

    def is_r2_leader():
        if cluster.wait_for_leader() == "r2":
            return True
        # Once r0 has caught up from r2, it can win a later election.
        cluster.run_command("replica", "transfer-leadership", "--to", "r2", "--timeout", 3, check=False)
        return False

    wait_until(is_r2_leader, "r2 leads")
    assert find_first_led_term("r2") < find_first_led_term("r0")


def assert_retry_pays_nothing(cluster, client, transfer, receipt):
    assert client.submit_transfer(transfer).receipt.leaf_bytes == receipt.leaf_bytes
    assert client.get_status(transfer.reference).receipt.leaf_bytes == receipt.leaf_bytes
    assert cluster.connect_client("bank02").get_balance("bank02", "EUR").balance_minor == 1


@pytest.mark.parametrize("is_past_window", [False, True])
@pytest.mark.parametrize("event", ["snapshot_restored", "snapshot_installed"])
def test_retry_of_the_first_transfer_returns_its_receipt(start_cluster, event, is_past_window):
    options = ["--duplicate-window", SHORT_WINDOW_SECONDS] if is_past_window else []
    cluster = start_cluster(*options, settings=SETTINGS)
    client = cluster.connect_client("bank01")
    transfer, receipt = settle_first_transfer(client)
    if is_past_window:
        time.sleep(SHORT_WINDOW_SECONDS + 1)
    # The eighth snapshot compacts the run that holds the first reference.
    certify_snapshots(cluster, client, "r2", 9)

    if event == "snapshot_restored":
        cluster.kill_replicas("r0", "r1", "r2")
        cluster.start_all()
    else:
        wait_until(lambda: restart_r2_with_empty_disk(cluster), "r2 installs a snapshot")
    cluster.wait_until_healthy()
    assert count_events(cluster, "r2", event) >= 1

    elect_r2(cluster, client)
    assert_retry_pays_nothing(cluster, client, transfer, receipt)


@pytest.mark.sanitizer
def test_edited_run_is_repaired_from_a_peer_without_a_restart(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    client = cluster.connect_client("bank01")
    transfer, receipt = settle_first_transfer(client)
    certify_snapshots(cluster, client, "r2", 2)
    elect_r2(cluster, client)
    cluster.start_replica("r1")

    # A record ends with the transfer's index and created_at.
    created_at = round(transfer.created_at.timestamp() * 1_000_000)
    record_end = receipt.index.to_bytes(8, "little") + created_at.to_bytes(8, "little")
    for path in (cluster.directory / "data/r2/snapshots/pieces").iterdir():
        content = path.read_bytes()
        if record_end in content:
            end = content.index(record_end) + len(record_end)
            path.write_bytes(content[: end - RECORD_BYTES] + bytes(RECORD_BYTES) + content[end:])

    pid = cluster.get_pid("r2")
    assert_retry_pays_nothing(cluster, client, transfer, receipt)
    # Another origin can have answered the retry from its own copy of the run.
    query = ("status", "--member", "bank01", "--reference", transfer.reference, "--replica", "r2")
    assert cluster.run_json(*query)["transaction_id"] == str(receipt.leaf.transaction_id)
    wait_until(lambda: count_events(cluster, "r2", "snapshot_run_repaired"), "r2 repairs the run")
    assert "does not match its digest" in cluster.read_log("r2")
    cluster.wait_until_healthy()
    assert cluster.get_pid("r2") == pid
    elect_r2(cluster, client)
    assert_retry_pays_nothing(cluster, client, transfer, receipt)


@pytest.mark.parametrize("is_truncated", [True, False])
def test_replay_that_builds_snapshots_repairs_a_truncated_run(start_cluster, tmp_path, is_truncated):
    """r2 starts from an old snapshot, so its replay builds the later ones, which compact the first run."""
    # An installed snapshot would replace the log that r2 must replay.
    cluster = start_cluster(settings=SETTINGS | {"snapshot_catch_up_entry_count": 1_000_000})
    client = cluster.connect_client("bank01")

    def submit_and_certify(first_transfer):
        """Submits only one batch, because the eleventh snapshot deletes the first run."""
        old_count = count_events(cluster, "r2", "snapshot_certified")
        answers = client.submit_transfers([first_transfer, *(make_transfer() for _ in range(100))])
        wait_until(lambda: count_events(cluster, "r2", "snapshot_certified") > old_count, "r2 certifies")
        return answers[0].receipt

    transfer = make_transfer("bank02")
    receipt = submit_and_certify(transfer)
    submit_and_certify(make_transfer())
    cluster.stop_replica("r2")
    snapshot_directory = cluster.directory / "data/r2/snapshots"
    backup_directory = shutil.copytree(snapshot_directory, tmp_path / "snapshot_backup")
    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    certify_snapshots(cluster, client, "r2", 7)
    cluster.kill_replicas("r2")
    shutil.rmtree(snapshot_directory)
    shutil.copytree(backup_directory, snapshot_directory)
    if is_truncated:
        created_at = round(transfer.created_at.timestamp() * 1_000_000)
        record_end = receipt.index.to_bytes(8, "little") + created_at.to_bytes(8, "little")
        for path in (snapshot_directory / "pieces").iterdir():
            if record_end in path.read_bytes():
                path.write_bytes(path.read_bytes()[:RECORD_BYTES])

    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    assert ("the next start rebuilds the snapshot" in cluster.read_log("r2")) == is_truncated
    elect_r2(cluster, client)
    assert_retry_pays_nothing(cluster, client, transfer, receipt)


def run_benchmark(script, directory, *options):
    """Returns the JSON lines. The script itself checks the receipts, the balances and the traces."""
    command = [sys.executable, SOURCE_DIRECTORY / "benchmarks" / script, "--directory", directory]
    command += ["--repeats", 1, "--fill-rate", 5000, *options]
    result = subprocess.run([str(part) for part in command], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_catch_up_benchmark_rejoins_a_replica_under_load(tmp_path):
    sizes = ["--transfers", 3000, "--accounts", 100, "--rate", 200, "--load-seconds", 1]
    settings = ["--set=snapshot_interval_entry_count=2000", "--set=snapshot_catch_up_entry_count=1000"]
    (result,) = run_benchmark("catch_up.py", tmp_path / "cluster", *sizes, *settings)
    assert result["transfer_count"] >= 3000
    assert result["voting_seconds"] <= result["healthy_seconds"]


def test_long_history_benchmark_measures_every_replica(tmp_path):
    options = ["--archive-directory", tmp_path / "archives", "--sizes", 1000, "--peak-transfers", 1000]
    options += ["--rate", 200, "--load-seconds", 1]
    (result,) = run_benchmark("long_history.py", tmp_path / "cluster", *options)
    assert result["transfer_count"] >= 1000
    assert len(result["restart_seconds"]) == 3


def test_old_receipts_benchmark_verifies_every_receipt(tmp_path):
    options = ["--archive-directory", tmp_path / "first", "--second-archive-directory", tmp_path / "second"]
    options += ["--sizes", 1000, "--cases", "disk:date:200", "--duration", 1, "--rate", 200]
    (result,) = run_benchmark("old_receipts.py", tmp_path / "cluster", *options, "--duplicate-window", 5)
    assert result["failed_count"] == [0]


def run_old_ledger_benchmark(*options):
    command = [sys.executable, SOURCE_DIRECTORY / "benchmarks/old_ledger.py", "--runs=1", *options]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def test_window_benchmark_gives_the_replica_real_references():
    """The script fails unless the replica rejects synthesized references as duplicates."""
    result = run_old_ledger_benchmark("window", "--references=2000000", "--rate=200", "--duration=2")
    assert result["reference_count"] == pytest.approx(2_000_000, rel=0.05)


def test_key_benchmark_gives_the_replica_real_permanent_keys():
    """The script fails if a synthesized UUID settles, or a new one does not."""
    result = run_old_ledger_benchmark("keys", "--keys=2000000", "--rate=200", "--duration=2")
    assert result["key_count"] == pytest.approx(2_000_000, rel=0.05)


def test_age_model_adopts_and_starts_without_reading_history():
    result = run_old_ledger_benchmark("age", "--days=30")["30_days"]
    assert result["segment_count"][0] > 490_000
    assert (result["adoption_read_count"][0], result["start_read_count"][0]) == (2, 0)
