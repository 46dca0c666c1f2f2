"""A ledger of the previous release reaches format version 4, and its payments never pay again."""

import re
import shutil
import time
import uuid
from datetime import timedelta

import pytest
from client_load import BenchLoad

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.audit import copy_directory, run_audit, submit_archived_history, wait_until_archives_have_no_gap
from support.governance import apply_change, run_transfer
from support.history import submit_history
from support.key_import import (
    NEW_REPLICA_NAMES,
    delete_first_segment,
    pay_with_expired_record,
    pay_with_uuid,
    recover_without_first_segment,
    resend_after_window,
    resend_payment,
    start_archived_release_cluster,
    wait_for_version_4,
)
from support.lost_segment import reconcile_member, reconcile_without_references
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time, wait_for_window_to_pass
from support.previous_release import REPLICA_NAMES, PreviousReleaseCluster
from support.programs import wait_until
from support.raw_client import RawClient
from support.recovery import recover_ledger, sign_recovery

RESEND_BATCH_SIZE = 100
UUID = re.compile(r"[0-9a-f-]{36}")


@pytest.fixture
def cluster(tmp_path, archives):
    with start_archived_release_cluster(tmp_path / "cluster", archives) as cluster:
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


def test_ledger_without_a_segment_imports_all_other_keys(cluster, archives):
    submit_history(cluster.connect_client("bank01"), "lost", batch_count=3)
    load = pay_until_evicted(cluster)
    recover_without_first_segment(cluster, archives, "*")
    reconcile_without_references(cluster)
    assert_no_second_payment(cluster, load)


def test_uuid_in_lost_history_never_pays_again(cluster, archives):
    payment = pay_with_uuid(cluster)
    recover_without_first_segment(cluster, archives, "*.frames")
    reconcile_without_references(cluster)
    assert resend_after_window(cluster, payment) == (False, 0)


def test_uuid_that_only_an_index_has_never_pays_again(cluster, archives):
    payment = pay_with_expired_record(cluster)
    recover_without_first_segment(cluster, archives, "*.frames")
    reconcile_without_references(cluster)
    assert resend_after_window(cluster, payment) == (False, 0)


def test_uuid_that_only_the_duplicate_window_has_never_pays_again(tmp_path, archives):
    """Its record expires between the recovery and the import, which waits for r5."""
    with start_archived_release_cluster(tmp_path / "cluster", archives, window_seconds=3600) as cluster:
        payment = pay_with_uuid(cluster)
        sources = delete_first_segment(cluster, archives, "*")
        sign_recovery(cluster, sources, NEW_REPLICA_NAMES, "--allow-damage")
        for name in ("validator", "r3", "r4"):
            cluster.start_replica(name)
        cluster.wait_for_leader()
        apply_change(cluster, "--duplicate-window", 10)
        time.sleep(11)  # Version 3 cannot answer an expired probe, which the lost range may hold.
        submit_archived_history(cluster, "expired", "r3", "r4")
        assert cluster.get_metric("r3", "lemark_format_version") == 3
        assert resend_payment(cluster, payment) == (False, 0)

        cluster.start_replica("r5")
        wait_for_version_4(cluster, NEW_REPLICA_NAMES)
        reconcile_member(cluster, "bank01")
        assert resend_payment(cluster, payment) == (False, 0)
        run_transfer(cluster, "bank01", "bank02", "--reference", uuid.uuid4(), check=True)


def test_uuid_whose_key_is_lost_pays_only_if_the_reconciliation_omits_it(cluster, archives):
    start_time = get_current_time()
    payment = pay_with_expired_record(cluster)
    recover_without_first_segment(cluster, archives, "*")
    assert resend_payment(cluster, payment) == (False, 0)
    new_payment = ("bank01", "bank02", "--reference", uuid.uuid4())
    assert "lemark reconcile" in run_transfer(cluster, *new_payment).stderr
    created_at = (start_time + timedelta(seconds=1)).isoformat()
    assert "were lost in a disaster" in run_transfer(cluster, *payment, "--created-at", created_at).stderr

    reconcile_member(cluster, "bank01", [str(payment[-1]).upper()])
    assert resend_payment(cluster, payment) == (False, 0)
    run_transfer(cluster, *new_payment, check=True)
    assert "lemark reconcile" in run_transfer(cluster, "bank02", "bank01", "--reference", uuid.uuid4()).stderr


def test_lost_plain_payment_does_not_pay_under_a_new_uetr(tmp_path, archives):
    with start_archived_release_cluster(tmp_path / "cluster", archives, window_seconds=3600) as cluster:
        sender = MessageSender(PreviousReleaseCluster(cluster.directory), tmp_path)
        created_at, uetr = get_current_time(), generate_uetr()

        def format_payment(reference):
            transaction = sender.format_transaction(reference, "TX-1", amount="500")
            return format_message("MSG-1", [transaction], created_at=created_at)

        client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
        payload = format_payment(uetr).encode()
        batch = client.sign_transfer(uetr, amount_minor=50000, payload=payload, format_version=2)
        client.submit_batches(batch)
        assert sender.get_paid_minor() == 50000
        recover_without_first_segment(cluster, archives, "*")
        import_command = ("import-payments", "--member", "bank01", "--from-index", 200)
        assert "lemark reconcile" in cluster.run_command(*import_command, check=False).stderr
        reconcile_member(cluster, "bank01", [uetr])
        cluster.run_command(*import_command)
        statuses = MessageSender(cluster, tmp_path).send_text(format_payment(generate_uetr()))
        assert list_codes(statuses) == ["AM05"]
