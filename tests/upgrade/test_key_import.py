"""A ledger of the previous release reaches format version 4, and its payments never pay again."""

import re
import shutil
import uuid

import pytest
from client_load import BenchLoad

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.audit import copy_directory, run_audit, submit_archived_history, wait_until_archives_have_no_gap
from support.governance import run_transfer
from support.history import SMALL_HISTORY, format_directories_option, get_history_metric, submit_history
from support.payments import get_current_time, wait_for_window_to_pass
from support.previous_release import REPLICA_NAMES, PreviousReleaseCluster, start_release_cluster
from support.programs import wait_until
from support.raw_client import RawClient
from support.recovery import recover_ledger

RESEND_BATCH_SIZE = 100
UUID = re.compile(r"[0-9a-f-]{36}")


@pytest.fixture
def cluster(tmp_path, archives):
    options = ("--duplicate-window", 20, format_directories_option(archives))
    with start_release_cluster(tmp_path / "cluster", *options, settings=SMALL_HISTORY) as cluster:
        yield cluster


def create_release_load(cluster):
    release_cluster = PreviousReleaseCluster(cluster.directory)
    return BenchLoad(release_cluster, "bank01", "bank02", options=["--uuid-references"])


def pay_until_evicted(cluster):
    with create_release_load(cluster) as load:
        load.wait_for_round(6)
    wait_until_archives_have_no_gap(cluster)
    return load


def find_middle_segment(archives):
    """Returns the path of its frames in each archive."""
    paths = sorted(archives[0].glob("*/*.frames"), key=lambda path: path.name)
    return [next(archive.glob(f"*/{paths[len(paths) // 2].name}")) for archive in archives]


def wait_for_version_4(cluster, names=REPLICA_NAMES):
    for name in names:
        wait_until(lambda: cluster.get_metric(name, "lemark_format_version") == 4, f"{name} has version 4")


def assert_no_second_payment(cluster, *loads):
    """The resends follow the duplicate window and skip every check, so only the permanent keys stop them."""
    wait_for_window_to_pass(cluster)
    history_path = next(cluster.directory.glob("history.txt"), None)
    client = RawClient(cluster, cluster.wait_for_leader(), "bank01", history_path=history_path)

    def count_payments(references):
        def get_sequence():
            return cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["sequence"]

        sequence = get_sequence()
        for offset in range(0, len(references), RESEND_BATCH_SIZE):
            created_at = get_current_time()
            transfers = [
                encode_transfer("bank01", Transfer(reference, "bank01", "bank02", 1, "EUR"), created_at)
                for reference in references[offset:][:RESEND_BATCH_SIZE]
            ]
            client.submit_batches(sign_batch(client.configuration.origin, "bank01", client.key, transfers, 2))
        return get_sequence() - sequence

    keys = [key for load in loads for key in load.transaction_ids]
    references = [reference for member, reference in keys if member == "bank01" and UUID.fullmatch(reference)]
    assert len(references) > 50
    assert count_payments(references) == 0
    assert count_payments([str(uuid.uuid4()) for _ in range(3)]) == 3


def test_rolling_upgrade_under_load_keeps_every_uuid(cluster, archives, tmp_path):
    data_directory = cluster.directory / "data"
    evicted_load = pay_until_evicted(cluster)
    with create_release_load(cluster) as load:
        for name in REPLICA_NAMES:
            assert cluster.get_metric("r0", "lemark_format_version") == 3
            cluster.stop_replica(name)
            old_snapshots = copy_directory(data_directory / name / "snapshots", tmp_path / "snapshots")
            cluster.start_replica(name)
            cluster.wait_until_healthy()
            load.wait_for_round(load.round_count + 2)
        wait_for_version_4(cluster)
        load.wait_for_round(load.round_count + 2)

    # Each replica then has the keys only from a peer's snapshot.
    for name in REPLICA_NAMES:
        cluster.stop_replica(name)
        shutil.rmtree(data_directory / name)
        cluster.start_replica(name)
        cluster.wait_until_healthy()
    assert_no_second_payment(cluster, evicted_load, load)

    cluster.stop_all()
    for options in ((), ("--split-at", old_snapshots)):
        report = run_audit(cluster, data_directory / "r0", "--archive", archives[0], *options)
        assert report["problems"] == [] and report["first_index"] == 1, report


@pytest.mark.parametrize("has_disaster", [False, True])
def test_import_waits_for_unreadable_history(cluster, archives, tmp_path, has_disaster):
    load = pay_until_evicted(cluster)
    moves = [(path, tmp_path / str(index)) for index, path in enumerate(find_middle_segment(archives))]
    for path, hidden_path in moves:
        shutil.move(path, hidden_path)

    for name in REPLICA_NAMES:
        cluster.stop_replica(name)
        cluster.start_replica(name)
    wait_until(lambda: "needs the keys of the entries" in cluster.read_log("r0"), "r0 reports the range")
    release_cluster = PreviousReleaseCluster(cluster.directory)
    run_transfer(release_cluster, "bank01", "bank02", "--reference", "during-import", check=True)
    assert cluster.get_metric("r0", "lemark_format_version") == 3
    assert cluster.get_metric("r0", "lemark_unimported_entries") > 0
    assert any(
        cluster.get_metric(name, "lemark_events_total", event="key_import_appended") for name in REPLICA_NAMES
    )

    cluster.stop_all()
    for path, hidden_path in moves:
        shutil.move(hidden_path, path)
    names = ("r3", "r4", "r5") if has_disaster else REPLICA_NAMES
    if has_disaster:
        recover_ledger(cluster, [cluster.directory / "data/r1", archives[1]], names)
    else:
        cluster.start_all()
    wait_for_version_4(cluster, names)
    assert_no_second_payment(cluster, load)


def test_recovered_ledger_of_version_3_keeps_every_uuid(cluster, archives):
    load = pay_until_evicted(cluster)
    cluster.stop_all()
    names = ("r3", "r4", "r5")
    recover_ledger(cluster, [*cluster.directory.glob("data/r[01]"), archives[1]], names)
    wait_for_version_4(cluster, names)
    assert_no_second_payment(cluster, load)


def recover_without_first_segment(cluster, archives, pattern):
    """Deletes its objects that match `pattern`, and returns once the new replicas have version 4."""
    submit_archived_history(cluster, "later")
    cluster.stop_all()
    for archive in archives:
        for path in archive.glob(f"0*/{1:020}-{pattern}"):
            path.unlink()
    names = ("r3", "r4", "r5")
    recover_ledger(cluster, [*cluster.directory.glob("data/r[01]"), archives[1]], names, "--allow-damage")
    wait_for_version_4(cluster, names)


def test_ledger_without_a_segment_imports_all_other_keys(cluster, archives):
    submit_history(cluster.connect_client("bank01"), "lost", batch_count=3)
    load = pay_until_evicted(cluster)
    recover_without_first_segment(cluster, archives, "*")
    assert_no_second_payment(cluster, load)


def test_uuid_in_lost_frames_never_pays_again(cluster, archives):
    """The segment's index has the reference."""
    release_cluster = PreviousReleaseCluster(cluster.directory)
    payment = ("bank01", "bank02", "--reference", uuid.uuid4())
    run_transfer(release_cluster, *payment, check=True)
    submit_archived_history(cluster, "certified")
    for name in REPLICA_NAMES:
        wait_until(lambda: get_history_metric(cluster, name, "certified_index") > 0, f"{name} has a catalog")
    recover_without_first_segment(cluster, archives, "*.frames")
    wait_for_window_to_pass(cluster)

    creditor = cluster.connect_client("bank02")
    balance_minor = creditor.get_balance("bank02", "EUR").balance_minor
    assert run_transfer(cluster, *payment, "--timeout", 5).returncode != 0
    assert creditor.get_balance("bank02", "EUR").balance_minor == balance_minor
