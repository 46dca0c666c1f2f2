"""A key that governors have replaced, or that its member has frozen, neither reads later state nor pays."""

import shutil
import uuid
from contextlib import suppress

import grpc
import pytest

from lemark import Transfer
from lemark.v1.ledger_pb2 import GetBalanceRequest, ReadRequest
from support.governance import apply_change, generate_party_key, propose_change, run_transfer
from support.programs import run_lemark, wait_until
from support.raw_client import RawClient


def test_rotated_key_reads_nothing_from_a_replica_that_missed_the_rotation(cluster, tmp_path):
    follower = min(set(cluster.get_replica_names()) - {cluster.wait_for_leader()})
    client = RawClient(cluster, follower, "bank02")
    balance_fields = {"account": "bank02", "currency": "EUR"}
    assert client.start_call("GetBalance", **balance_fields).result().balance_minor == 0
    cluster.pause_replica(follower)
    apply_change(cluster, "--rotate-key", generate_party_key(tmp_path, "member", "bank02")[1])
    run_transfer(cluster, "bank01", "bank02", check=True)

    calls = [client.start_call("GetBalance", **balance_fields) for _ in range(10)]
    calls += [client.start_call("Watch", member="bank02") for _ in range(10)]
    query = ReadRequest.Query(balance=GetBalanceRequest(**balance_fields))
    read_stream = client.open_read_stream([ReadRequest(queries=[query])])
    cluster.resume_replica(follower)
    assert [call.exception() and call.code() for call in calls].count(None) == 0
    assert grpc.StatusCode.PERMISSION_DENIED in {call.code() for call in calls}
    # The replica refuses the whole stream if it has learnt of the rotation first.
    with suppress(grpc.RpcError):
        assert next(read_stream).answers[0].HasField("failure")


def test_frozen_key_never_pays_again(cluster, tmp_path):
    earlier_path = propose_change(cluster, "--resume-member", "bank01", "--debit-cap", "bank01:EUR=500.00")
    number = cluster.run_json("governance", "freeze", "--as", "bank01")["configuration_number"]
    assert cluster.run_command("governance", "submit", earlier_path, check=False).returncode != 0
    resumption = "governance", "propose", "--resume-member", "bank01", "--output", tmp_path / "resumption"
    assert "was frozen" in cluster.run_command(*resumption, check=False).stderr
    assert "suspended" in run_transfer(cluster, "bank01", "bank02").stderr

    # A further freeze must not make this proposal stale.
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    rotation_path = propose_change(cluster, "--rotate-key", public_path, "--resume-member", "bank01")
    assert cluster.run_json("governance", "freeze", "--as", "bank01")["configuration_number"] == number
    cluster.run_command("governance", "submit", rotation_path)
    shutil.copy(key_path, cluster.directory / "keys")
    assert "SETTLED" in run_transfer(cluster, "bank01", "bank02").stdout


def restart_from_new_snapshots(cluster):
    def count_snapshots():
        names = cluster.get_replica_names()
        return [cluster.get_metric(name, "lemark_events_total", event="snapshot_certified") for name in names]

    # The first that is certified may have begun earlier.
    expected_count = max(count_snapshots()) + 2

    def submit_and_check():
        transfers = (Transfer(uuid.uuid4().hex, "bank03", "bank04", 1, "EUR") for _ in range(100))
        client.submit_transfers(transfers)
        return min(count_snapshots()) >= expected_count

    client = cluster.connect_client("bank03")
    wait_until(submit_and_check, "every replica has certified two snapshots")
    cluster.stop_all()
    cluster.start_all()


@pytest.mark.parametrize("is_restored", [False, True], ids=["running", "from_snapshot"])
def test_key_that_a_suspended_member_freezes_never_pays_again(start_cluster, tmp_path, is_restored):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 100})
    number = apply_change(cluster, "--suspend-member", "bank01")
    resumption_path = propose_change(cluster, "--resume-member", "bank01")
    for _ in range(2):
        assert cluster.run_json("governance", "freeze", "--as", "bank01")["configuration_number"] == number
    if is_restored:
        restart_from_new_snapshots(cluster)
    assert "was frozen" in cluster.run_command("governance", "submit", resumption_path, check=False).stderr
    assert "suspended" in run_transfer(cluster, "bank01", "bank02").stderr

    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    apply_change(cluster, "--rotate-key", public_path, "--resume-member", "bank01")
    shutil.copy(key_path, cluster.directory / "keys")
    assert "SETTLED" in run_transfer(cluster, "bank01", "bank02").stdout
    cluster.stop_all()
    run_lemark("audit", "--genesis", cluster.genesis_path, cluster.directory / "data/r0")
