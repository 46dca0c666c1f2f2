"""Steps the clocks of replicas together with that of a member."""

from datetime import datetime, timedelta, timezone

import grpc

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1 import ledger_pb2
from support.fake_clock import FakeClock
from support.governance import apply_change
from support.programs import wait_until
from support.raw_client import RawClient


def restart_with_fake_clock(cluster, names, offset="+0"):
    clock = FakeClock(cluster.directory / "clock_offset", offset)
    for name in names:
        cluster.stop_replica(name)
        clock.start_replica(cluster, name)
    cluster.wait_until_healthy()
    return clock


def send_future_transfer(cluster, offset, name="r0", reference="future", member="bank03"):
    """Returns the responses of `name`. The client libraries would refuse the date."""
    client = RawClient(cluster, name, member)
    transfer = Transfer(reference, member, "bank04", 1, "EUR")
    encoded = encode_transfer(member, transfer, datetime.now(timezone.utc) + offset)
    return client.open_stream([sign_batch(client.configuration.origin, member, client.key, [encoded], 1)])


def step_ledger_time(cluster, clock, offset):
    seconds = int(offset.total_seconds())
    clock.set_offset(f"+{seconds}")

    def is_settled():
        return list(send_future_transfer(cluster, offset, reference=f"step{seconds}"))[-1].receipts

    wait_until(is_settled, f"ledger time is {seconds} s ahead")


def get_statuses_around_reset(cluster, *clocks):
    """Returns a transfer's statuses at r0 while `clocks` are 10 days ahead, and after a reset to its date."""
    cluster.wait_for_leader()
    assert not list(send_future_transfer(cluster, timedelta(days=10)))[-1].HasField("error")
    created_at = datetime.now(timezone.utc).replace(microsecond=0) + timedelta(hours=1)
    key = {"member": "bank01", "reference": "invoice", "created_at": int(created_at.timestamp()) * 10**6}

    def get_status():
        call = RawClient(cluster, "r0", "bank01").start_call("GetStatus", reference=key)
        if call.code() != grpc.StatusCode.OK:
            return call.code().name
        return ledger_pb2.GetStatusResponse.Status.Name(call.result().status)

    first_status = get_status()
    client = RawClient(cluster, "r0", "bank01")
    encoded = encode_transfer("bank01", Transfer("invoice", "bank01", "bank02", 1, "EUR"), created_at)
    batch = sign_batch(client.configuration.origin, "bank01", client.key, [encoded], 1)
    (response,) = client.submit_batches(batch)
    assert bool(response.expired_offsets) == (first_status == "EXPIRED"), response
    for clock in clocks:
        clock.set_offset("+0")
    apply_change(cluster, "--reset-ledger-time", created_at.isoformat())
    return first_status, get_status()
