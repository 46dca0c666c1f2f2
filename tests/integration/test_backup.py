"""`lemark backup`, of replicas that run."""

import json
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import lemark
from support.governance import apply_change
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.payments import create_transfers
from support.programs import run_lemark, run_lemark_json, wait_until
from support.recovery import recover_ledger
from support.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, run_s3_server

NEW_NAMES = ["r3", "r4", "r5"]


def create_backup(cluster, location, *options, name="r0"):
    return cluster.run_json("backup", "create", location, "--replica", name, *options)


def verify_backup(cluster, location, *options):
    return run_lemark_json("backup", "verify", location, "--genesis", cluster.genesis_path, *options)


def get_verify_error(cluster, location, *options):
    result = run_lemark(
        "backup", "verify", location, "--genesis", cluster.genesis_path, *options, check=False
    )
    assert result.returncode == 1 and "VALID" not in result.stdout
    return result.stderr


def commit_transfers(cluster, prefix, count=3, name="r0"):
    """Returns the last index, once the replica `name` has committed it."""
    answers = cluster.connect_client("bank01").submit_transfers(create_transfers(prefix, count))
    index = answers[-1].receipt.index
    wait_until(lambda: cluster.get_metric(name, "lemark_durable_index") > index, f"{name} has entry {index}")
    return index


def back_up_through(cluster, location, index, *options, name="r0"):
    def try_backup():
        report = create_backup(cluster, location, *options, name=name)
        return report["last_index"] >= index and report

    return wait_until(try_backup, f"a backup covers entry {index}")


@contextmanager
def run_load(cluster):
    """Yields the growing list of receipts. The load ends with the block, or with the replicas."""
    client, receipts, is_stopped = cluster.connect_client("bank01", timeout=10), [], threading.Event()

    def submit_batches():
        while not is_stopped.wait(0.02):
            transfers = create_transfers(f"load-{len(receipts)}-", 20, payload=b"p" * 100)
            futures = [client.submit_transfer_async(transfer) for transfer in transfers]
            receipts.extend(future.result().receipt for future in futures if not future.exception())

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(submit_batches)
        try:
            yield receipts
        finally:
            is_stopped.set()
            client.close()
        load.exception()


def test_ledger_is_recovered_from_a_backup_and_the_archives(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    location = tmp_path / "backups"
    location.mkdir()

    def count_snapshots():
        return cluster.get_metric("r0", "lemark_events_total", event="snapshot_certified")

    with run_load(cluster) as receipts:
        reports = []
        for number in range(6):
            snapshot_count = count_snapshots()
            wait_until(lambda: count_snapshots() > snapshot_count, "r0 has another snapshot")
            if number == 2:
                cluster.run_command("replica", "transfer-leadership")
            if number == 3:
                apply_change(cluster, "--debit-cap", "EUR=20000000000")
            reports.append(create_backup(cluster, location))
        wait_until(lambda: create_backup(cluster, location)["first_index"] > 1, "the archives have entries")
        report = create_backup(cluster, location)
        wait_until(lambda: receipts[-1].index > report["last_index"], "later transfers have receipts")
        cluster.kill_replicas("r0", "r1", "r2")
    for earlier in reports:
        assert (
            verify_backup(cluster, location, "--checkpoint", earlier["checkpoint"])["root"] == earlier["root"]
        )
    assert verify_backup(cluster, location)["checkpoint"] == report["checkpoint"]
    assert not any(b"PRIVATE KEY" in path.read_bytes() for path in location.glob("*/*"))

    cluster.stop_all()
    for name in ("r0", "r1", "r2"):
        shutil.rmtree(cluster.directory / "data" / name)
    restored = tmp_path / "restored"
    assert "NOT read" in run_lemark("backup", "restore", location, "--output", restored).stdout
    assert (restored / "genesis.toml").read_bytes() == cluster.genesis_path.read_bytes()
    shutil.copy(restored / "history.txt", cluster.directory / "history.txt")
    recover_ledger(cluster, [restored, *archives], NEW_NAMES)

    covered_receipts = [receipt for receipt in receipts if receipt.index <= report["last_index"]]
    assert len(covered_receipts) > 1000
    verifier = lemark.Verifier.load_files(cluster.genesis_path, cluster.directory / "history.txt")
    lines = cluster.run_command("watch", "--member", "bank01", "--json", "--no-follow").stdout.splitlines()
    entries = {entry["index"]: entry for entry in map(json.loads, lines)}
    for receipt in covered_receipts:
        assert verifier.verify_receipt(entries[receipt.index]["receipt"]).leaf == receipt.leaf
    amount_minor = sum(entry["amount_minor"] for entry in entries.values())
    assert cluster.connect_client("bank02").get_balance("bank02", "EUR").balance_minor == amount_minor
    # The location continues with the recovered ledger.
    later_report = back_up_through(
        cluster, location, commit_transfers(cluster, "later", name="r4"), name="r4"
    )
    assert verify_backup(cluster, location)["checkpoint"] == later_report["checkpoint"]


def test_backup_is_incremental_and_damage_is_never_valid(start_cluster, tmp_path):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 200})
    index = commit_transfers(cluster, "first", 500)
    wait_until((cluster.directory / "data/r0/snapshots/certified").exists, "r0 has a snapshot")
    first = back_up_through(cluster, tmp_path, index)
    assert first["first_index"] == 1 and first["snapshot_index"] > 0
    second = back_up_through(cluster, tmp_path, commit_transfers(cluster, "second"))
    cluster.stop_all()
    assert second["written_bytes"] < second["total_bytes"]
    last = create_backup(cluster, tmp_path)
    assert create_backup(cluster, tmp_path)["written_bytes"] == 0
    assert run_lemark_json("backup", "list", tmp_path)[-1] == last["checkpoint"]

    # A new location has only the pieces of one backup, so each of them is needed.
    location = tmp_path / "single"
    location.mkdir()
    create_backup(cluster, location)
    contents = {path: path.read_bytes() for path in location.glob("*/*")}
    for path, content in contents.items():
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        assert path.name in get_verify_error(cluster, location)
        path.unlink()
        assert re.search("is missing|holds no backup", get_verify_error(cluster, location))
        path.write_bytes(content)
    pieces = list(location.glob("pieces/*"))
    for path in pieces:
        path.write_bytes(bytes(len(contents[path])))
    result = run_lemark("backup", "restore", location, "--output", tmp_path / "restored", check=False)
    assert result.returncode == 1 and list(tmp_path.glob("restored*")) == []
    create_backup(cluster, location, "--full")
    assert verify_backup(cluster, location)["valid"]
    for path in pieces:
        path.unlink()
    create_backup(cluster, location)
    assert verify_backup(cluster, location)["valid"]

    # A replica starts from a restored backup.
    shutil.rmtree(cluster.directory / "data/r0")
    run_lemark("backup", "restore", location, "--output", cluster.directory / "data/r0")
    cluster.start_all()

    # A damaged replica gives no backup.
    cluster.stop_all()
    log_path = min(cluster.directory.glob("data/r1/log/*.log"))
    with log_path.open("r+b") as log_file:
        log_file.seek(200)
        log_file.write(b"damage")
    (tmp_path / "empty").mkdir()
    arguments = ["backup", "create", tmp_path / "empty", "--replica", "r1", "--timeout", 0]
    assert cluster.run_command(*arguments, check=False).returncode == 1
    assert "holds no backup" in get_verify_error(cluster, tmp_path / "empty")


def test_interrupted_backup_leaves_the_previous_one(start_cluster, s3_mock, monkeypatch):
    class InterruptingObjects(dict):
        def __setitem__(self, key, content):
            super().__setitem__(key, content)
            if key.startswith("ledger/pieces/") and processes:
                processes.pop().kill()

    cluster, processes = start_cluster(settings={"snapshot_interval_entry_count": 200}), []
    for name, value in {
        "ACCESS_KEY_ID": "id",
        "SECRET_ACCESS_KEY": "s",
        "SESSION_TOKEN": s3_mock.token,
    }.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    s3_mock.objects, location = InterruptingObjects(), f"{s3_mock.url}/bucket/ledger"
    first = back_up_through(cluster, location, commit_transfers(cluster, "first"))
    index = commit_transfers(cluster, "second", 500)
    wait_until((cluster.directory / "data/r0/snapshots/certified").exists, "r0 has a snapshot")
    for _ in range(2):
        process = cluster.start_command("backup", "create", location, "--replica", "r0")
        processes.append(process)
        assert process.wait() == -9
        assert verify_backup(cluster, location)["checkpoint"] == first["checkpoint"]
    second = back_up_through(cluster, location, index)
    assert verify_backup(cluster, location)["checkpoint"] == second["checkpoint"]


def test_backup_to_s3_of_a_replica_that_has_installed_a_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old")
    cluster.stop_replica("r0")
    shutil.rmtree(cluster.directory / "data/r0")
    wait_until((cluster.directory / "data/r1/snapshots/certified").exists, "r1 has a snapshot")
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    credentials_path = tmp_path / "credentials.toml"
    credentials_path.write_text(
        f'access_key_id = "{ACCESS_KEY_ID}"\nsecret_access_key = "{SECRET_ACCESS_KEY}"'
    )
    with run_s3_server(tmp_path, "backups") as server:
        location, options = f"{server.url}/backups/ledger", ["--credentials-file", credentials_path]
        report = back_up_through(cluster, location, commit_transfers(cluster, "new"), *options)
        assert verify_backup(cluster, location, *options)["root"] == report["root"]
    assert report["first_index"] == 1
    assert "failed" in get_verify_error(cluster, location, *options)


def test_backup_starts_where_the_evicted_segments_end(start_cluster, archives, tmp_path):
    settings = {**SMALL_HISTORY, "history.segment_entry_count": 256, "snapshot_interval_entry_count": 50}
    cluster = start_cluster(format_directories_option(archives), settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=29)
    wait_until_evicted(cluster, "r0")

    def try_backup():
        report = create_backup(cluster, tmp_path)
        return 1 < report["first_index"] <= report["snapshot_index"] and report

    report = wait_until(try_backup, "the backup has entries before its snapshot")
    assert verify_backup(cluster, tmp_path)["first_index"] == report["first_index"]


def test_bad_input_gets_a_clear_error(cluster, start_cluster, tmp_path):
    def get_create_error(location, *options, ledger=cluster, name="r0"):
        result = ledger.run_command("backup", "create", location, "--replica", name, *options, check=False)
        assert result.returncode == 1
        return result.stderr

    other_cluster = start_cluster(replicas=1)
    commit_transfers(cluster, "first", name="r1")
    cluster.stop_replica("r1")
    back_up_through(cluster, tmp_path, commit_transfers(cluster, "second"))
    assert "before the backup of" in get_create_error(tmp_path, "--timeout", 0, name="r1")
    assert "another ledger" in get_create_error(tmp_path, ledger=other_cluster)
    assert "another ledger" in get_verify_error(other_cluster, tmp_path)
    assert "does not exist" in get_create_error(tmp_path / "unmounted")
    assert "inside a directory of the replica" in get_create_error(cluster.directory / "data/r0/log")
    assert "r9.toml" in get_create_error(tmp_path, name="r9")
    assert "require an S3 URL" in get_create_error(tmp_path, "--region", "eu-west-1")
    assert "has no backups/1.1" in get_verify_error(cluster, tmp_path, "--checkpoint", "1.1")
    assert (
        "already exists"
        in run_lemark("backup", "restore", tmp_path, "--output", tmp_path, check=False).stderr
    )

    # A recovery from the stopped replica discards the end of the backup.
    cluster.stop_all()
    recover_ledger(cluster, [cluster.directory / "data/r1"], NEW_NAMES)
    assert "has discarded checkpoint" in get_verify_error(cluster, tmp_path)
    back_up_through(cluster, tmp_path, commit_transfers(cluster, "third", name="r3"), name="r3")
    assert verify_backup(cluster, tmp_path)["valid"]
