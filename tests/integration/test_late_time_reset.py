"""A reset of ledger time that is appended or committed only after the time that it names."""

import math
import os
import time
from datetime import timedelta

import grpc

from lemark import Status, Transfer
from lemark.encoding import to_microseconds
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import GetStatusResponse, SubmitRequest
from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.fake_clock import FakeClock
from support.governance import apply_change, propose_change, reset_ledger_time, select_leader
from support.limited_link import LimitedLink
from support.payments import create_large_transfers, get_current_time
from support.programs import wait_until
from support.recovery import recover_ledger
from support.raw_client import RawClient


def is_expired(call):
    return call.code() == grpc.StatusCode.OK and call.result().status == GetStatusResponse.EXPIRED


def advance_ledger_time(cluster):
    clock = restart_with_fake_clock(cluster, cluster.get_replica_names(), "+10d")
    select_leader(cluster, "r0")
    wait_until(lambda: list(send_future_transfer(cluster, timedelta(days=10)))[-1].receipts, "time is ahead")
    clock.set_offset("+0")
    select_leader(cluster, "r0")


def send_large_batch(cluster):
    """Returns the call once r0 has appended the batch, which expires."""
    client, last_index = RawClient(cluster, "r0", "bank03"), cluster.get_metric("r0", "lemark_last_index")
    items = create_large_transfers("large", 33)
    transfers = [encode_transfer("bank03", item, item.created_at) for item in items]
    call = client.open_stream([sign_batch(client.configuration.origin, "bank03", client.key, transfers)])
    wait_until(lambda: cluster.get_metric("r0", "lemark_last_index") > last_index, "r0 has appended it")
    return call


def test_no_transfer_expires_while_a_reset_that_covers_it_is_uncommitted(cluster):
    names = cluster.get_replica_names()
    with LimitedLink() as link:
        link.limit_output(cluster, "r0")
        advance_ledger_time(cluster)
        clients = [RawClient(cluster, name, "bank01") for name in names]

        def start_status_calls(created_at):
            key = {"member": "bank01", "reference": "invoice", "created_at": to_microseconds(created_at)}
            return [client.start_call("GetStatus", reference=key) for client in clients]

        wait_until(lambda: all(map(is_expired, start_status_calls(get_current_time()))), "transfers expire")
        link.bytes_per_second = 200_000
        large_call = send_large_batch(cluster)
        reset_time = get_current_time() + timedelta(seconds=10)
        path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
        command = cluster.start_command("governance", "submit", path, "--timeout", 120)
        time.sleep(max(0, (reset_time - get_current_time()).total_seconds()))
        transfer = Transfer("invoice", "bank01", "bank02", 1, "EUR", get_current_time())
        has_expired = any(map(is_expired, start_status_calls(transfer.created_at)))
        link.bytes_per_second = math.inf
        _, errors = command.communicate()
        # On a slow host the proposal can arrive too late. Then the transfer must not execute.
        assert command.returncode == 0 or "propose a later one" in errors, errors
        is_settled = cluster.connect_client("bank01").submit_transfer(transfer).is_settled
        large_call.cancel()
        cluster.stop_all()
    assert not (has_expired and is_settled)
    assert is_settled == (command.returncode == 0)


def test_origin_that_is_paused_across_a_reset_answers_no_settled_transfer_expired(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    advance_ledger_time(cluster)
    origin, leader = (RawClient(cluster, name, "bank01") for name in ("r2", "r0"))
    created_at = get_current_time() + timedelta(seconds=20)
    encoded = encode_transfer("bank01", Transfer("invoice", "bank01", "bank02", 1, "EUR"), created_at)
    batch = sign_batch(origin.configuration.origin, "bank01", origin.key, [encoded])
    requests = [SubmitRequest(batch=batch, forward=True)]
    origin.start_call("GetReplicaStatus").result()
    cluster.pause_replica("r0")
    responses = origin.send_requests(requests)
    time.sleep(0.2)  # If r2 has not forwarded the batch by then, the test passes without a fault.
    cluster.pause_replica("r2")
    cluster.resume_replica("r0")
    try:
        # These frames separate the commit of the batch from that of the reset.
        for number in range(40):
            leader.submit_batches(leader.sign_transfer(f"other{number}", payload=os.urandom(60_000)))
        reset_time = reset_ledger_time(cluster)
        time.sleep(max(0, (max(created_at, reset_time) - get_current_time()).total_seconds()))
        retry = list(leader.send_requests(requests))[-1]
    finally:
        cluster.resume_replica("r2")
    assert not (list(responses)[-1].expired_offsets and retry.receipts)


def test_leader_with_a_slow_clock_refuses_a_reset_whose_time_has_passed(start_cluster, tmp_path):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    advance_ledger_time(cluster)
    cluster.stop_replica("r0")
    FakeClock(tmp_path / "slow_offset", "-600").start_replica(cluster, "r0")
    select_leader(cluster, "r0")
    reset_time = get_current_time()
    client = cluster.connect_client("bank01")
    transfer = Transfer("invoice", "bank01", "bank02", 1, "EUR", get_current_time())
    assert client.submit_transfer(transfer).status == Status.EXPIRED
    path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    assert "propose a later one" in cluster.run_command("governance", "submit", path, check=False).stderr
    assert client.submit_transfer(transfer).status == Status.EXPIRED


def test_replicas_that_start_before_the_reset_time_refuse_a_future_transfer(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    advance_ledger_time(cluster)
    reset_time = get_current_time() + timedelta(hours=1)
    apply_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    for name in cluster.get_replica_names():
        cluster.stop_replica(name)
        cluster.start_replica(name)
    select_leader(cluster, "r0")
    time.sleep(3)  # Extrapolated from reset_time, ledger time would now be within 5 s of created_at.
    created_at = reset_time + timedelta(seconds=6)
    response = list(send_future_transfer(cluster, created_at - get_current_time()))[-1]
    assert not response.receipts and "ahead" in response.error.message, response


def test_replicas_that_recover_before_the_reset_time_refuse_a_future_transfer(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    advance_ledger_time(cluster)
    reset_time = get_current_time() + timedelta(seconds=45)
    apply_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    source = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    recover_ledger(cluster, [source], ["r3", "r4", "r5"])
    wait_until(lambda: get_current_time() > reset_time, "the clocks have passed reset_time")
    response = list(send_future_transfer(cluster, timedelta(seconds=25), cluster.wait_for_leader()))[-1]
    assert not response.receipts and "ahead" in response.error.message, response


def test_silent_replicas_do_not_delay_a_reset_beyond_its_time(start_cluster):
    """A call to a silent replica takes 3 s, so four of them would precede the leader's by 12 s."""
    cluster = start_cluster(replicas=9, settings={"election_timeout_ms": 2000})
    silent_names = ["r0", "r1", "r2", "r3"]
    select_leader(cluster, "r8")

    def is_reset_applied():
        reset_time = get_current_time() + timedelta(seconds=16)
        path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
        return cluster.run_command("governance", "submit", path, check=False).returncode == 0

    for name in silent_names:
        cluster.pause_replica(name)
    try:
        assert any(is_reset_applied() for _ in range(3))  # A busy host can delay an attempt too.
    finally:
        for name in silent_names:
            cluster.resume_replica(name)


def test_followers_do_not_time_a_reset_that_a_correct_leader_refuses(cluster):
    restart_with_fake_clock(cluster, ["r0"], "+4")
    select_leader(cluster, "r0")
    reset_time = get_current_time() + timedelta(seconds=9)
    path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    cluster.run_command("governance", "submit", path, check=False)
    # A complaint needs forwarded copies. The term is no evidence, since a busy host causes elections too.
    for name in cluster.get_replica_names():
        assert not cluster.get_metric(name, "lemark_events_total", event="proposal_forwarded")
