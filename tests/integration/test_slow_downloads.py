"""A client does not take a response that is still arriving on a slow link for a replica's silence."""

import time
import uuid
from contextlib import ExitStack

import pytest

from lemark import Transfer
from lemark.configuration import Replica
from lemark.replica_tracker import ReplicaTracker
from lemark.v1 import ledger_pb2
from support.client_proxy import limit_member_link, start_client_proxies
from support.gateway import Gateway
from support.payments import CSV_HEADER, get_current_time

BYTES_PER_MEGABIT = 125_000


def format_payments(references):
    created_at = get_current_time().isoformat()
    return CSV_HEADER + "".join(f"{text},{created_at},bank01,bank02,0.01,EUR\n" for text in references)


def test_backlog_is_read_at_3_mbit_per_second(cluster, tmp_path):
    """The link carries the pages of two replicas in 16 s."""
    references, path = [f"INV-{index}" for index in range(16_000)], tmp_path / "payments.csv"
    path.write_text(format_payments(references))
    cluster.run_command("submit", path, "--member", "bank01")
    with ExitStack() as stack:
        limit_member_link(stack, cluster, 3 * BYTES_PER_MEGABIT)
        result = cluster.run_command("watch", "--member", "bank02", "--no-follow", "--json", check=False)
        assert result.returncode == 0, result.stderr
        assert len(set(result.stdout.splitlines())) == result.stdout.count("\n") == len(references)


@pytest.mark.parametrize(("bytes_per_second", "timeout"), [(BYTES_PER_MEGABIT, 30), (32_000, 45)])
def test_slow_link_carries_no_discarded_pages(start_cluster, tmp_path, bytes_per_second, timeout):
    """A page takes 3 or 12 s. A read needs it from two replicas, and used to request it from almost all."""
    cluster = start_cluster(replicas=7, settings={"segment_bytes": 1 << 20})
    path = tmp_path / "payments.csv"
    path.write_text(format_payments(f"INV-{index}" for index in range(1800)))
    cluster.run_command("submit", path, "--member", "bank01")
    with ExitStack() as stack:
        proxies = limit_member_link(stack, cluster, bytes_per_second).values()
        gateway = Gateway(cluster, "bank02", tmp_path / "token", "--timeout", timeout)
        initial_bytes = sum(proxy.response_bytes for proxy in proxies)
        status, page = gateway.send_request("GET", "/v1/incoming-payments?cursor=0&limit=2048")
        assert status == 200, page
        min_page_bytes = 1800 * 100
        assert sum(proxy.response_bytes > min_page_bytes for proxy in proxies) == 2
        link_seconds = (sum(proxy.response_bytes for proxy in proxies) - initial_bytes) / bytes_per_second
        assert link_seconds < 30, "the responses occupy the link for longer than the default timeout"


def test_backlog_does_not_wait_for_the_only_slow_replica(cluster, tmp_path):
    """A page from r0 takes 25 s, and `--timeout` would allow it."""
    path = tmp_path / "payments.csv"
    path.write_text(format_payments(f"INV-{index}" for index in range(16_000)))
    cluster.run_command("submit", path, "--member", "bank01")
    with ExitStack() as stack:
        proxy = start_client_proxies(stack, cluster)["r0"]
        cluster.wait_until_healthy()
        proxy.bytes_per_second, proxy.is_duplex = BYTES_PER_MEGABIT / 10, True
        start_time = time.monotonic()
        for _ in range(4):
            cluster.run_command("watch", "--member", "bank02", "--no-follow", "--timeout", 60)
        assert time.monotonic() - start_time < 24


@pytest.mark.parametrize("has_uuids", [False, True], ids=["replays", "lookups"])
def test_repeated_file_is_answered_at_1_mbit_per_second(cluster, tmp_path, has_uuids):
    """The link carries the replays in 3 s, and the lookups in 11 s."""
    body = format_payments(uuid.uuid4() if has_uuids else f"INV-{index}" for index in range(1500))
    with ExitStack() as stack:
        limit_member_link(stack, cluster, BYTES_PER_MEGABIT)
        gateway = Gateway(cluster, "bank01", tmp_path / "token")
        for attempt in ("first", "repeated"):
            status, report = gateway.send_request("POST", "/v1/transfers", body, "text/csv")
            assert status == 200, f"the {attempt} request got {report}"
        assert cluster.connect_client("bank02").get_balance("bank02", "EUR").balance_minor == 1500


def test_repeated_list_is_answered_at_1_mbit_per_second(cluster):
    """The link carries the lookups in 11 s."""
    transfers = [Transfer(str(uuid.uuid4()), "bank01", "bank02", 1, "EUR") for _ in range(1500)]
    cluster.connect_client("bank01").submit_transfers(transfers)
    with ExitStack() as stack:
        limit_member_link(stack, cluster, BYTES_PER_MEGABIT)
        answers = cluster.connect_client("bank01", timeout=30).submit_transfers(transfers)
        assert all(answer.is_settled and answer.is_replay for answer in answers)


def list_other_site_replicas(cluster):
    """Returns the names of the replicas outside r0's site."""
    replicas = cluster.connect_client("bank01").configuration.replicas
    return [replica.name for replica in replicas if replica.site != replicas[0].site]


def test_repeated_file_is_answered_while_the_other_site_is_down(start_cluster, tmp_path):
    """The link carries the replays in 3 s."""
    cluster = start_cluster("--sites", 2, replicas=5)
    body, path = format_payments(f"INV-{index}" for index in range(1500)), tmp_path / "payments.csv"
    path.write_text(body)
    cluster.run_command("submit", path, "--member", "bank01")
    names = list_other_site_replicas(cluster)
    with ExitStack() as stack:
        limit_member_link(stack, cluster, BYTES_PER_MEGABIT)
        for name in names:
            cluster.stop_replica(name)
        cluster.wait_for_leader()
        gateway = Gateway(cluster, "bank01", tmp_path / "token")
        status, report = gateway.send_request("POST", "/v1/transfers", body, "text/csv")
        assert status == 200, report


@pytest.mark.parametrize("missed_poll_count", [1, 2])
def test_python_awaits_a_download_once_the_other_sites_are_unreachable(missed_poll_count):
    """Only 3 of 7 replicas answer. The first missed poll has a short timeout, and does not count."""
    replicas = [Replica(index, site, "", b"", "", "", True) for index, site in enumerate("aaabbcc")]
    statuses = dict.fromkeys(replicas, ledger_pb2.GetReplicaStatusResponse(leader_id=0))
    tracker = ReplicaTracker(lambda _: ((replica, status, 0.001) for replica, status in statuses.items()))
    tracker._measure_replicas()
    statuses.update(dict.fromkeys(replicas[3:]))
    for _ in range(missed_poll_count):
        tracker._measure_replicas()
    assert tracker.record_slow_download(replicas[0])
    assert tracker.record_slow_download(replicas[1]) == (missed_poll_count == 1)
