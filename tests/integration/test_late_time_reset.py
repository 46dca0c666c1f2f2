"""A reset of ledger time that is appended or committed only after the time that it names."""

import math
import os
import time
from datetime import timedelta

import grpc

from lemark import Transfer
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
    """Returns the call once r0 has appended the batch, which is too old."""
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

        old_time = get_current_time() - timedelta(days=5, hours=1)
        wait_until(lambda: all(map(is_expired, start_status_calls(old_time))), "old transfers expire")
        link.bytes_per_second = 200_000
        large_call = send_large_batch(cluster)
        reset_time = get_current_time() + timedelta(seconds=10)
        path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
        command = cluster.start_command("governance", "submit", path, "--timeout", 120)
        time.sleep(max(0, (reset_time - get_current_time()).total_seconds()))
        transfer = Transfer("invoice", "bank01", "bank02", 1, "EUR", get_current_time())
        # It executes only if the reset lowers the horizon below the proposed time.
        earlier = Transfer("earlier", "bank01", "bank02", 1, "EUR", reset_time - timedelta(hours=1))
        calls = [call for item in (transfer, earlier) for call in start_status_calls(item.created_at)]
        has_expired = any(map(is_expired, calls))
        link.bytes_per_second = math.inf
        _, errors = command.communicate()
        assert command.returncode == 0, errors
        client = cluster.connect_client("bank01")
        is_settled = all(client.submit_transfer(item).is_settled for item in (transfer, earlier))
        large_call.cancel()
        cluster.stop_all()
    assert is_settled and not has_expired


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


def test_reset_to_a_passed_time_changes_no_expired_status(cluster, tmp_path):
    reset_time = get_current_time() - timedelta(minutes=5)
    expired_time = reset_time - timedelta(days=5)  # A duplicate window earlier.
    advance_ledger_time(cluster)
    slow_clock = FakeClock(tmp_path / "slow_offset", "-600")
    for name in ("r1", "r0"):
        cluster.stop_replica(name)
        slow_clock.start_replica(cluster, name)
    select_leader(cluster, "r0")
    client = RawClient(cluster, "r2", "bank01")
    key = {"member": "bank01", "reference": "invoice", "created_at": to_microseconds(expired_time)}
    wait_until(lambda: is_expired(client.start_call("GetStatus", reference=key)), "r2 answers EXPIRED")
    earlier = Transfer("earlier", "bank01", "bank02", 1, "EUR", reset_time - timedelta(seconds=1))
    earlier_key = key | {"reference": "earlier", "created_at": to_microseconds(earlier.created_at)}
    assert not is_expired(client.start_call("GetStatus", reference=earlier_key))
    apply_change(cluster, "--reset-ledger-time", reset_time.isoformat())

    def has_answer():
        call = client.start_call("GetStatus", reference=key)
        assert call.code() != grpc.StatusCode.OK or is_expired(call)
        return is_expired(call)

    wait_until(has_answer, "r2 answers again")
    assert cluster.connect_client("bank01").submit_transfer(earlier).is_settled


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
