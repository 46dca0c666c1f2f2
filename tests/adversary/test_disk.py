"""The host edits a stopped replica's data and traces, and repairs the checksums."""

import json
import re
import shutil
import subprocess

import pytest
from attack_support import Load, run_audit

from lemark.v1 import ledger_pb2
from support.cluster import Cluster
from support.fixtures import create_cluster_factory
from support.governance import run_transfer
from support.programs import run_lemark, run_program, wait_until
from support.raw_client import RawClient
from support.traces import fetch_final_status, list_unbounded_tails

ATTACKS = json.loads(run_program("lemark-adversary", "list").stdout)["disk"]
TAIL_ATTACKS = ["edit_trace_tail", "drop_trace_tail"]
TRACE_ATTACKS = [name for name in ATTACKS if "trace" in name and name not in TAIL_ATTACKS]
# These need a skipped transfer, which the load of this module lacks.
SKIPPED_TRANSFER_ATTACKS = [
    "edit_retry_index",
    "edit_retry_to_too_old",
    "edit_skipped_amount",
    "edit_skipped_result",
]
DATA_ATTACKS = sorted(
    set(ATTACKS) - {*TRACE_ATTACKS, *TAIL_ATTACKS, *SKIPPED_TRANSFER_ATTACKS, "assemble_receipts"}
)
# Shows that each edit has reached its own check, although a later one would also find it.
EXPECTED_PROBLEMS = {
    "drop_frame": "is followed by a frame at index",
    "edit_amount": "the batch signature of member",
    "edit_outcome": "execution gives other results",
    "edit_proposal": "the signature of r",
    "edit_sealed_leaves": ".manifest: Merkle proof yields root",
    "edit_snapshot_piece": "does not match its digest",
    "edit_time": "execution gives another root",
    "forge_snapshot": "snapshots: Merkle proof yields root",
    "swap_frames": "is followed by a frame at index",
    "swap_log_segments": "is followed by a frame at index",
    "swap_sealed_segments": "it describes the segment that starts at index",
    "swap_snapshot_pieces": "does not match its digest",
    "truncate_log": "",  # A snapshot, the receipt or the other replica shows it, depending on its position.
}
# The same for a replica. The other edits end its log early, with a message that depends on their position.
EXPECTED_LOG_PATTERNS = {
    "edit_outcome": "execution gives other results",
    "edit_proposal": "does not verify",
    "edit_sealed_leaves": "do not match their digest",
    "edit_snapshot_piece": "does not match its digest",
    "edit_time": "execution gives another root",
    "forge_snapshot": "Merkle proof yields root",
    "swap_sealed_segments": "is bad|is damaged, and is rebuilt",  # By a scrub, or by the check at a start.
    "swap_snapshot_pieces": "does not match its digest",
}
SETTINGS = {
    "segment_bytes": 16384,
    "frame_cache_bytes": 0,
    "history.segment_entry_count": 64,
    "history.scrub_interval_ms": 20,
}


def edit_files(cluster, name, attack, seed=1):
    options = ("--directory", cluster.directory, "--replica", name, "--attack", attack, "--seed", seed)
    return json.loads(run_program("lemark-adversary", "disk", *options).stdout)[attack]


def fill_ledger(cluster):
    with Load(cluster) as load:
        load.wait_for_batches(60)
    return load


def wait_for_snapshot(cluster, name):
    wait_until((cluster.directory / "data" / name / "snapshots/certified").exists, f"{name} has a snapshot")


@pytest.fixture(scope="module")
def stopped_load(tmp_path_factory):
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        load = fill_ledger(start_cluster(settings={**SETTINGS, "snapshot_interval_entry_count": 500}))
        for name in load.cluster.get_replica_names():
            wait_for_snapshot(load.cluster, name)
        load.cluster.stop_all()
        load.save_receipts()
        yield load


def copy_cluster(cluster, directory):
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory, directory], check=True)
    return Cluster(directory)


@pytest.mark.parametrize("attack", DATA_ATTACKS)
def test_the_audit_detects_an_edit_with_the_newest_receipt_or_another_replica(stopped_load, tmp_path, attack):
    newest_receipt = tmp_path / "newest"
    newest_receipt.write_text(stopped_load.receipts[-1].format_text())
    # A replica that has not co-signed the end of the ledger may lag, which is only a warning.
    name, other_name = stopped_load.receipts[-1].signer_names[:2]
    for seed in range(1, 4):
        cluster = copy_cluster(stopped_load.cluster, tmp_path / str(seed))
        data = cluster.directory / "data"
        assert run_audit(cluster, data / name, "--receipts", newest_receipt)["valid"]
        edit = edit_files(cluster, name, attack, seed)
        for evidence in (("--receipts", newest_receipt), (data / other_name,)):
            audit = run_audit(cluster, data / name, *evidence)
            assert not audit["valid"] and audit["culprits"] == [], audit
            assert all(entry["valid"] for entry in audit["directories"][1:]), audit
            assert EXPECTED_PROBLEMS[attack] in audit["problems"][0]["message"], audit
            if "first_index" in edit:
                assert audit["problems"][0]["first_index"] <= edit["first_index"], audit


@pytest.mark.parametrize("attack", DATA_ATTACKS)
def test_a_replica_never_serves_or_cosigns_edited_data(start_cluster, attack):
    # Without a snapshot, a restart replays every edited frame.
    has_snapshot = "snapshot" in attack
    cluster = start_cluster(
        settings={**SETTINGS, "snapshot_interval_entry_count": 500 if has_snapshot else 10**6}
    )
    load = fill_ledger(cluster)
    if has_snapshot:
        wait_for_snapshot(cluster, "r1")
    cluster.stop_replica("r1")
    edit_files(cluster, "r1", attack)
    cluster.start_replica("r1")

    client = RawClient(cluster, "r1", "bank01")
    for receipt in load.receipts[::20]:
        term, index = receipt.leaf.transaction_id.term, receipt.leaf.transaction_id.log_index
        fields = {"transaction_id": ledger_pb2.TransactionId(term=term, index=index), "include_receipt": True}

        def find_answer():
            call = client.start_call("GetStatus", **fields)
            return call.exception() is None and call.result()

        assert wait_until(find_answer, "r1 has repaired its data").receipt.leaves == [receipt.leaf_bytes]
    balance = client.start_call("GetBalance", account="bank01", currency="EUR").result()
    assert balance.balance_minor == -len(load.receipts)
    if pattern := EXPECTED_LOG_PATTERNS.get(attack):
        wait_until(lambda: re.search(pattern, cluster.read_log("r1")), f"r1 logs {pattern!r}")
    # Without r0, this receipt needs the co-signature of r1, which verifies only over the genuine root.
    cluster.stop_replica("r0")
    cluster.run_command(
        "transfer", "--from", "bank03", "--to", "bank04", "--amount", "1", "--currency", "EUR"
    )


def test_no_receipt_can_be_assembled_for_a_rolled_back_entry(start_cluster, tmp_path):
    # The leader must keep its role without followers until it has written the entry.
    cluster = start_cluster(settings={"election_timeout_ms": 3000})
    leader = cluster.wait_for_leader()
    followers = [name for name in cluster.get_replica_names() if name != leader]
    client = RawClient(cluster, leader, "bank01")
    client.submit_batches(client.sign_transfer("committed"))
    cluster.kill_replicas(*followers)
    pending_id = next(client.open_stream([client.sign_transfer("rolled-back")])).pending[0].first_id
    wait_until(
        lambda: client.start_call("GetReplicaStatus").result().durable_index > pending_id.index,
        "the entry is on disk",
    )
    cluster.kill_replicas(leader)
    for name in followers:
        cluster.start_replica(name)
    cluster.wait_until_healthy()

    attempt = edit_files(cluster, leader, "assemble_receipts")
    assert attempt["transaction_id"] == f"{pending_id.term}.{pending_id.index}"
    assert (
        cluster.connect_client("bank01").get_transaction_status(attempt["transaction_id"]).status.name
        == "INVALID"
    )
    for text in attempt["receipts"]:
        (tmp_path / "forged").write_text(text)
        result = run_lemark(
            "receipt", "verify", tmp_path / "forged", "--genesis", cluster.genesis_path, check=False
        )
        assert result.returncode != 0 and "does not verify" in result.stdout + result.stderr


@pytest.mark.parametrize("attack", TRACE_ATTACKS)
def test_edited_traces_are_never_valid(stopped_load, tmp_path, attack):
    # The trace of a replica whose co-signatures others have used.
    name = stopped_load.receipts[-1].signer_names[0]
    cluster = copy_cluster(stopped_load.cluster, tmp_path / "copy")
    assert cluster.validate_traces()["verdict"] == "valid"
    edit_files(cluster, name, attack)
    assert cluster.validate_traces()["verdict"] == "invalid"


@pytest.mark.parametrize("attack", ["edit_trace_event", "replace_trace_key", "replay_trace_segment"])
def test_the_stream_of_an_edited_trace_is_never_valid(cluster, attack):
    cluster.expect_violation = True
    fill_ledger(cluster)
    cluster.stop_all()
    shutil.rmtree(cluster.directory / "traces/validator")
    edit_files(cluster, "r1", attack)
    for name in ("validator", "r0", "r1", "r2"):
        cluster.start_replica(name)
    wait_until(lambda: fetch_live_verdict(cluster) == "invalid", "the verdict is invalid")


def edit_unsealed_tail(cluster, name, attack):
    """Repeats the attack after further transfers while the trace happens to end with a seal."""

    def try_attack():
        run_transfer(cluster, "bank01", "bank02", check=True)
        options = ("--directory", cluster.directory, "--replica", name, "--attack", attack)
        return run_program("lemark-adversary", "disk", *options, check=False).returncode == 0

    wait_until(try_attack, f"{name} has an unsealed event")


def fetch_live_verdict(cluster):
    return cluster.run_json("validator", "status", check=False)["verdict"]


@pytest.mark.parametrize("attack", TAIL_ATTACKS)
def test_the_edited_tail_of_a_running_replica_is_never_valid(cluster, attack):
    cluster.expect_violation = True
    cluster.stop_replica("validator")
    edit_unsealed_tail(cluster, cluster.wait_for_leader(), attack)
    assert cluster.validate_traces()["verdict"] == "invalid"
    cluster.start_replica("validator")
    wait_until(lambda: fetch_live_verdict(cluster) == "invalid", "the verdict is invalid")


@pytest.mark.parametrize("attack", TAIL_ATTACKS)
def test_the_edited_tail_of_a_killed_replica_is_never_valid(cluster, attack):
    cluster.expect_violation = True
    name = cluster.wait_for_leader()
    edit_unsealed_tail(cluster, name, attack)
    cluster.kill_replicas(name)
    assert cluster.validate_traces()["verdict"] == "invalid"
    cluster.start_all()
    # A drop of events that were never synced is the same as a power loss.
    expected_verdicts = ("invalid",) if attack == "edit_trace_tail" else ("invalid", "partial")
    report = cluster.validate_traces()
    assert report["verdict"] in expected_verdicts and not report["valid"]


def test_a_replica_whose_only_trace_segment_is_dropped_does_not_start(cluster):
    cluster.expect_violation = True
    fill_ledger(cluster)
    cluster.stop_all()
    edit_files(cluster, "r1", "drop_trace_segment")
    assert run_program("lemarkd", "--config", cluster.get_config_path("r1"), check=False).returncode == 1
    assert [violation["charged_replica"] for violation in cluster.validate_traces()["violations"]] == ["r1"]


def test_a_trace_that_is_dropped_before_a_restart_is_never_valid(cluster):
    """After the restart, the files are those of a restored trace volume."""
    cluster.allow_lost_events = True
    # The restart adds the segment that the attack removes.
    cluster.stop_replica("r1")
    cluster.start_all()
    fill_ledger(cluster)
    cluster.stop_all()
    shutil.rmtree(cluster.directory / "traces/validator")
    edit_files(cluster, "r1", "drop_trace_segment")
    assert [violation["charged_replica"] for violation in cluster.validate_traces()["violations"]] == ["r1"]
    cluster.start_all()
    for report in (fetch_final_status(cluster), cluster.validate_traces()):
        assert report["verdict"] == "partial" and not report["valid"], report
        assert list_unbounded_tails(report) == ["r1"]
