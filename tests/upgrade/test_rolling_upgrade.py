"""A ledger of an earlier release is upgraded one process at a time, under load from clients of both."""

import json
import shutil
from contextlib import ExitStack
from datetime import datetime, timezone

import pytest
from client_load import BenchLoad, PythonLoad, start_python_client

from lemark import Verifier, verify_evidence
from support.cluster import Cluster
from support.history import SMALL_HISTORY, format_directories_option, get_history_metric
from support.previous_release import PreviousReleaseCluster
from support.programs import (
    BIN_DIRECTORY,
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    reserve_ports,
    run_lemark_json,
    run_program,
    wait_until,
)

REPLICA_NAMES = ("r0", "r1", "r2")
MEMBER_NAMES = [f"bank{number:02}" for number in range(1, 11)]
SETTINGS = SMALL_HISTORY | {"segment_bytes": 65536, "history.segment_entry_count": 256}
TIMEOUT_OPTION = ("--timeout", TIMEOUT_SECONDS)
FILE_ROW_COUNT = 300
FORMAT_VERSIONS_BY_RELEASE = {"1.2.0": 3, "1.3.0": 4}


class Upgrade:
    """`old` and `new` run the commands of the two releases on the same cluster."""

    def __init__(self, directory, release):
        self.old = PreviousReleaseCluster(directory / "cluster", release)
        self.old_format_version = FORMAT_VERSIONS_BY_RELEASE[release]
        self.new = Cluster(directory / "cluster")
        self.archives = [directory / "archive0", directory / "archive1"]
        self.file_directory = directory / "files"
        self.receipt_directory = directory / "receipts"
        self.loads = []
        for path in (*self.archives, self.file_directory, self.receipt_directory):
            path.mkdir()

    def count_events(self, name, event):
        return self.new.get_metric(name, "lemark_events_total", event=event)

    def check_progress(self):
        """Every client gets further receipts, every replica commits them, and none has rejected a message."""
        for load, round_count in [(load, load.round_count + 2) for load in self.loads]:
            load.wait_for_round(round_count)
        commit_index = max(replica["commit_index"] for replica in self.new.get_replicas().values())
        for name in REPLICA_NAMES:
            wait_until(
                lambda: self.new.get_metric(name, "lemark_commit_index") >= commit_index, f"{name} commits"
            )
            assert 'event="rejected_' not in self.new.fetch_page(name, "/metrics")[1]

    def restart_process(self, cluster, name, erases_data=False):
        cluster.stop_replica(name)
        if erases_data:
            shutil.rmtree(cluster.directory / "data" / name)
        cluster.start_replica(name)
        self.new.wait_until_healthy()

    def move_leadership(self, name):
        def request_transfer():
            self.new.run_command("replica", "transfer-leadership", "--to", name, check=False)
            return self.new.wait_for_leader() == name

        wait_until(request_transfer, f"{name} leads")
        self.check_progress()

    def get_file_path(self, label, suffix):
        return self.file_directory / f"{label}.{suffix}"

    def submit_file(self, cluster, label):
        """bank01 pays bank02. With the same `label`, it submits the same file."""
        path = self.get_file_path(label, "csv")
        if not path.exists():
            now = datetime.now(timezone.utc).isoformat()
            rows = [f"{label}-{row},{now},bank01,bank02,0.01,EUR\n" for row in range(FILE_ROW_COUNT)]
            header = "reference,created_at,debtor_account,creditor_account,amount,currency\n"
            path.write_text(header + "".join(rows))
        cluster.run_command("submit", path, "--member", "bank01", *TIMEOUT_OPTION)

    def export_files(self, cluster, label, reference, previous_label=None):
        """As the creditor, saves a receipt and the evidence for `reference`, and a statement."""
        lookup = ("--as", "bank02", "--member", "bank01", "--reference", reference, *TIMEOUT_OPTION)
        cluster.run_command("receipt", "get", *lookup, "--receipt", self.get_file_path(label, "receipt"))
        cluster.run_command("evidence", "export", *lookup, "--output", self.get_file_path(label, "evidence"))
        cluster.run_command(
            *("statement", "export", "--account", "bank02", "--currency", "EUR", *TIMEOUT_OPTION),
            *("--output", self.get_file_path(label, "statement")),
            *(["--previous", self.get_file_path(previous_label, "statement")] if previous_label else []),
        )

    def verify_files(self, label):
        for kind in ("receipt", "evidence", "statement"):
            arguments = kind, "verify", self.get_file_path(label, kind), "--genesis", self.new.genesis_path
            for bin_directory in (BIN_DIRECTORY, self.old.bin_directory):
                run_program(bin_directory / "lemark", *arguments)
        verifier = Verifier.load_files(self.new.genesis_path)
        assert verifier.verify_receipt(self.get_file_path(label, "receipt").read_text()).is_settled
        verify_evidence(verifier, self.get_file_path(label, "evidence").read_text())


def read_feed(cluster, member, *options):
    arguments = "watch", "--member", member, "--no-follow", "--json", *options, *TIMEOUT_OPTION
    entries = map(json.loads, cluster.run_command(*arguments).stdout.splitlines())
    return [entry for entry in entries if entry["operation"] == "transfer"]


@pytest.fixture(params=FORMAT_VERSIONS_BY_RELEASE)
def upgrade(request, tmp_path):
    """Its teardown validates the traces of both releases."""
    upgrade = Upgrade(tmp_path, request.param)
    with reserve_ports(3 * len(REPLICA_NAMES) + 2) as ports, ExitStack() as stack:
        stack.callback(upgrade.new.tear_down)
        upgrade.old.start_all(
            *("--replicas", len(REPLICA_NAMES), "--members", len(MEMBER_NAMES), "--base-port", ports[0]),
            format_directories_option(upgrade.archives),
            settings=SETTINGS,
        )
        yield upgrade


def wait_for_old_storage(upgrade):
    for name in REPLICA_NAMES:
        wait_until(
            lambda: get_history_metric(upgrade.old, name, "evicted_segments") >= 2
            and upgrade.count_events(name, "snapshot_certified"),
            f"{name} has a snapshot, and segments that only the archives hold",
        )


def upgrade_processes(upgrade):
    """A leader of each release serves followers of the other, and an empty disk is filled by the other."""
    old, new = upgrade.old, upgrade.new
    upgrade.restart_process(new, "validator")
    upgrade.move_leadership("r0")
    upgrade.restart_process(new, "r0", erases_data=True)
    upgrade.move_leadership("r0")
    upgrade.restart_process(new, "r1")
    assert upgrade.count_events("r1", "snapshot_restored") == 1
    upgrade.restart_process(old, "r2", erases_data=True)
    upgrade.move_leadership("r2")
    for name in ("r0", "r1"):
        assert new.get_metric(name, "lemark_format_version") == upgrade.old_format_version

    new.kill_replicas("r2")
    new.start_replica("r2")
    new.wait_until_healthy()
    latest_version = new.run_json("replica", "list")["replicas"][0]["max_peer_protocol_version"]
    assert latest_version > upgrade.old_format_version
    for name in REPLICA_NAMES:
        wait_until(
            lambda: new.get_metric(name, "lemark_format_version") == latest_version,
            f"{name} activates format version {latest_version}",
        )
    upgrade.check_progress()


def check_python_retries(upgrade, load, source_directory, debtor, creditor):
    """The SDK of the other release gets the original entries."""
    with start_python_client(source_directory, upgrade.new, debtor, creditor) as pay_batch:
        for request in (load.requests[0], load.requests[len(load.requests) // 2], load.requests[-1]):
            transaction_ids = load.read_transaction_ids(pay_batch(*request).values())
            assert transaction_ids.items() <= load.transaction_ids.items()


def check_receipted_transfers(upgrade):
    """The ledger holds each receipted transfer once, under its ID, and no other."""
    committed = [
        ((member, entry["reference"]), entry["transaction_id"])
        for member in MEMBER_NAMES[2:]
        for entry in read_feed(upgrade.new, member)
        if entry["member"] == member
    ]
    receipted = [item for load in upgrade.loads for item in load.transaction_ids.items()]
    assert sorted(committed) == sorted(receipted)


def check_files(upgrade, cursor_path):
    old, new = upgrade.old, upgrade.new
    upgrade.submit_file(new, "before")
    shutil.rmtree(upgrade.get_file_path("before", "csv.results"))
    upgrade.submit_file(new, "before")
    upgrade.submit_file(new, "after")
    upgrade.export_files(new, "archived", "before-7", previous_label="before")
    upgrade.export_files(old, "after", "after-7", previous_label="before")
    for label in ("before", "archived", "after"):
        upgrade.verify_files(label)
    for cluster in (old, new):
        cursor_copy = shutil.copy(cursor_path, upgrade.get_file_path("copy", "cursor"))
        entries = read_feed(cluster, "bank02", "--cursor-file", cursor_copy)
        assert [entry["reference"] for entry in entries] == [f"after-{row}" for row in range(FILE_ROW_COUNT)]
        balance = cluster.run_json("balance", "--account", "bank02", "--currency", "EUR", *TIMEOUT_OPTION)
        assert balance["balance_minor"] == 2 * FILE_ROW_COUNT


def check_stored_data(upgrade):
    data_directory = upgrade.new.directory / "data"
    audit = run_lemark_json(
        *("audit", "--genesis", upgrade.new.genesis_path, data_directory, upgrade.archives[1]),
        *("--archive", upgrade.archives[0], "--receipts", upgrade.receipt_directory),
    )
    assert audit["problems"] == []
    assert audit["receipt_count"] == len(list(upgrade.receipt_directory.iterdir()))
    paths = [*data_directory.glob("r*/**/*"), *upgrade.archives[0].iterdir()]
    assert [path for path in paths if path.stat().st_mode & 0o077] == []


def test_rolling_upgrade_under_load_loses_nothing(upgrade):
    old, new = upgrade.old, upgrade.new
    cursor_path = upgrade.get_file_path("before", "cursor")
    upgrade.submit_file(old, "before")
    upgrade.export_files(old, "before", "before-7")
    assert len(read_feed(old, "bank02", "--cursor-file", cursor_path)) == FILE_ROW_COUNT

    with (
        start_python_client(old.source_directory, old, "bank07", "bank08") as pay_with_old_sdk,
        start_python_client(SOURCE_DIRECTORY, new, "bank09", "bank10") as pay_with_new_sdk,
        PythonLoad(old, pay_with_old_sdk, upgrade.receipt_directory) as old_python_load,
        PythonLoad(new, pay_with_new_sdk, upgrade.receipt_directory) as new_python_load,
        BenchLoad(old, "bank03", "bank04") as old_bench_load,
        BenchLoad(new, "bank05", "bank06") as new_bench_load,
    ):
        upgrade.loads = [old_python_load, new_python_load, old_bench_load, new_bench_load]
        upgrade.check_progress()
        wait_for_old_storage(upgrade)
        upgrade_processes(upgrade)

    check_python_retries(upgrade, old_python_load, SOURCE_DIRECTORY, "bank07", "bank08")
    check_python_retries(upgrade, new_python_load, old.source_directory, "bank09", "bank10")
    check_receipted_transfers(upgrade)
    check_files(upgrade, cursor_path)
    for name in REPLICA_NAMES:
        new.stop_replica(name)
    live_report = new.run_json("validator", "status", *TIMEOUT_OPTION)
    assert (live_report["verdict"], live_report["lost_event_count"]) == ("valid", 0), live_report
    check_stored_data(upgrade)
