"""Old receipts, archives, backfill and repair on a running cluster."""

import dataclasses
import shutil
from datetime import datetime, timedelta, timezone

import pytest

from lemark import InvalidArgumentError, Status, Transfer
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_archives_option,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import run_lemark, run_lemark_json, wait_until


def invert_bytes(path):
    path.write_bytes(bytes(byte ^ 0xFF for byte in path.read_bytes()))


def restart_without_data(cluster, name):
    cluster.kill_replicas(name)
    shutil.rmtree(cluster.directory / "data" / name)
    cluster.start_replica(name)
    cluster.wait_until_healthy(name)


def wait_until_window_passes(cluster, client, transfer):
    """Advances ledger time with transfers of bank03, until `transfer` is older than the duplicate window."""
    other_client = cluster.connect_client("bank03")

    def has_expired():
        now = datetime.now(timezone.utc)
        other_client.submit_transfer(Transfer(f"tick-{now}", "bank03", "bank04", 1, "EUR", now))
        return client.get_status("never-submitted", transfer.created_at).status == Status.EXPIRED

    wait_until(has_expired, "the duplicate window has passed")


@pytest.mark.parametrize("is_past_window", [False, pytest.param(True, marks=pytest.mark.sanitizer)])
def test_retry_of_archived_transfers_pays_nothing(start_cluster, archives, is_past_window):
    options = ["--duplicate-window", 4] if is_past_window else []
    cluster = start_cluster(format_directories_option(archives), *options, settings=SMALL_HISTORY)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "old")
    if is_past_window:
        wait_until_window_passes(cluster, client, history[-1][0])
    wait_until_evicted(cluster)
    first_log_path = cluster.directory / "data/r0/log" / f"{1:020}.log"
    wait_until(lambda: not first_log_path.exists(), "the first log segment is removed")

    def check_retry():
        answers = client.submit_transfers(transfer for transfer, _ in history)
        assert [answer.receipt.leaf for answer in answers] == [receipt.leaf for _, receipt in history]
        assert client.get_balance("bank01", "EUR").balance_minor == -len(history)

    cluster.kill_replicas(*cluster.get_replica_names())
    cluster.start_all()
    check_retry()
    for name in cluster.get_replica_names():
        restart_without_data(cluster, name)
        check_receipts(cluster, name, history, stride=250)
    check_retry()
    assert client.get_status("never-submitted").status == Status.UNKNOWN
    changed = dataclasses.replace(history[0][0], amount_minor=2)
    if is_past_window:
        with pytest.raises(InvalidArgumentError, match=f"transaction {history[0][1].leaf.transaction_id},"):
            client.submit_transfer(changed)
    else:
        assert client.submit_transfer(changed).status == Status.COMMITTED
    assert client.get_balance("bank01", "EUR").balance_minor == -len(history)


def test_lookup_by_date_and_unreadable_history(start_cluster, archives):
    cluster = start_cluster(
        format_directories_option(archives), "--duplicate-window", 4, settings=SMALL_HISTORY
    )
    client = cluster.connect_client("bank01")
    # These fill one table of the reference tree, which covers 1,024 entries here.
    history = submit_history(client, "old", batch_count=28)
    transfer = history[0][0]
    wait_until_window_passes(cluster, client, history[-1][0])
    wait_until_evicted(cluster)
    wait_until((cluster.directory / "data/r0/history/references/catalog").exists, "r0 has built the table")
    check_receipts(cluster, "r0", history, stride=400)
    lookup = ("status", "--member", "bank01", "--reference", transfer.reference)
    date = transfer.created_at.date()
    assert cluster.run_json(*lookup, "--date", date)["status"] == "committed"
    assert cluster.run_json(*lookup, "--date", date - timedelta(days=1))["status"] == "unknown"
    assert "YYYY-MM-DD" in cluster.run_command(*lookup, "--date", "6.1.2027", check=False).stderr

    for archive in archives:
        archive.rename(archive.with_suffix(".offline"))
    result = cluster.run_command(
        *lookup, "--created-at", transfer.created_at.isoformat(), "--timeout", 2, check=False
    )
    assert result.returncode != 0 and "expired" not in result.stdout
    archives[1].with_suffix(".offline").rename(archives[1])
    assert cluster.run_json(*lookup)["status"] == "committed"
    archives[0].with_suffix(".offline").rename(archives[0])
    cluster.stop_all()
    run_lemark("audit", "--genesis", cluster.genesis_path, *archives)


def test_backfill_and_repair_from_peers(start_cluster):
    cluster = start_cluster(settings=SMALL_HISTORY)
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until(lambda: get_history_metric(cluster, "r2", "segments") > 3, "r2 has sealed segments")
    restart_without_data(cluster, "r2")
    check_receipts(cluster, "r2", history)

    cluster.stop_replica("r2")
    damaged_paths = [*(cluster.directory / "data/r2/history").glob("*.index")]
    assert damaged_paths
    for path in damaged_paths:
        invert_bytes(path)
    cluster.start_replica("r2")
    check_receipts(cluster, "r2", history, stride=40)
    cluster.wait_until_healthy("r2")
    # The check of a start and the scrub race to find the damage.
    assert any(text in cluster.read_log("r2") for text in ("has no good copy", "is damaged, and is rebuilt"))


@pytest.mark.parametrize("new_name", ["r2", "r3"], ids=["wiped", "replaced"])
def test_new_replica_is_healthy_without_reading_archived_history(start_cluster, archives, new_name):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    history = submit_history(cluster.connect_client("bank01"), "old", batch_count=40)
    wait_until_evicted(cluster)
    for name in cluster.get_replica_names():
        wait_until(lambda: get_history_metric(cluster, name, "certified_index") > 1400, "certification")
    cluster.stop_replica("r2")
    if new_name == "r2":
        shutil.rmtree(cluster.directory / "data/r2")
        cluster.start_replica("r2")
    else:
        cluster.run_command("cluster", "replace", "--replica", "r2")
    cluster.wait_until_healthy(new_name)
    wait_until(lambda: "from the certified catalog" in cluster.read_log(new_name), "the history is adopted")
    assert cluster.get_metric(new_name, "lemark_events_total", event="segment_backfilled") < 8
    check_receipts(cluster, new_name, history)


def test_history_is_rebuilt_from_archives_and_the_log_without_a_peer(start_cluster, archives):
    """Frequent snapshots leave entries below the last one that are in no archive yet."""
    settings = SMALL_HISTORY | {"snapshot_interval_entry_count": 70, "history.segment_entry_count": 256}
    cluster = start_cluster(format_directories_option(archives), settings=settings)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "old", batch_count=28)  # It ends in the middle of the fifth segment.
    wait_until_evicted(cluster)
    cluster.stop_all()
    shutil.rmtree(cluster.directory / "data/r2/history")
    cluster.start_replica("r2")
    wait_until(lambda: "rebuilt entries 1 to" in cluster.read_log("r2"), "r2 has rebuilt its first segment")
    cluster.start_all()
    check_receipts(cluster, "r2", history)


def test_scrubbing_repairs_an_archive_from_the_other(start_cluster, archives):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    edited_path, removed_path = sorted(archives[0].glob("*/*.frames"))[:2]
    expected = [edited_path.read_bytes(), removed_path.read_bytes()]
    invert_bytes(edited_path)
    removed_path.unlink()
    wait_until(
        lambda: [path.exists() and path.read_bytes() for path in (edited_path, removed_path)] == expected,
        "both objects are restored",
    )


def test_consistency_proof_between_old_and_new_checkpoints(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    old, middle, new, proof = (tmp_path / name for name in ("old", "middle", "new", "proof"))
    client = cluster.connect_client("bank01")
    cluster.run_command(
        "transfer", "--from=bank01", "--to=bank02", "--amount=1", "--currency=EUR", "--receipt", old
    )
    for path in (middle, new):
        submit_history(client, path.name, batch_count=5)
        tree_size = cluster.run_json("checkpoint", "get", "--output", path)["tree_size"]
    wait_until_evicted(cluster)
    verify = ("checkpoint", "verify", "--proof", proof, "--genesis", cluster.genesis_path)
    for pair in ((old, middle), (new, new), (new, old)):
        cluster.run_command("checkpoint", "prove", *pair, "--output", proof)
        assert run_lemark_json(*verify, *pair)["valid"]
    assert run_lemark_json(*verify, old, new)["new_tree_size"] == tree_size
    assert run_lemark(*verify, middle, new, check=False).returncode != 0


def test_statement_and_evidence_come_from_archived_history(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    first_log_path = cluster.directory / "data/r0/log" / f"{1:020}.log"
    wait_until(lambda: not first_log_path.exists(), "the first log segment is removed")
    statement, evidence = tmp_path / "statement", tmp_path / "evidence"
    cluster.run_command("statement", "export", "--account=bank02", "--currency=EUR", "--output", statement)
    report = run_lemark_json("statement", "verify", statement, "--genesis", cluster.genesis_path)
    assert report["entry_count"] == len(history)
    reference = history[0][0].reference
    cluster.run_command("evidence", "export", "--member=bank01", "--reference", reference,
                        "--output", evidence)
    report = run_lemark_json("evidence", "verify", evidence, "--genesis", cluster.genesis_path)
    assert report["reference"] == reference


@pytest.mark.parametrize(
    "archive, message",
    [
        ({"directory": "../archive/inner"}, "not independent"),
        ({"directory": "../data/r0/archive"}, "outside data_directory"),
        ({"directory": "../other", "url": "http://127.0.0.1/bucket"}, "either"),
        ({"directory": "../other", "regoin": "eu"}, "regoin"),
    ],
)
def test_bad_archive_config_is_refused(tmp_path, archive, message):
    option = format_archives_option({"directory": "../archive"}, archive)
    result = run_lemark("cluster", "up", "--directory", tmp_path, "--replicas", 3, option, check=False)
    assert result.returncode != 0 and message in result.stderr
