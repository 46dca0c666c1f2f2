"""A call is charged for its response, which can be far larger than its request."""

import re
import time
from pathlib import Path

import grpc

from support.governance import apply_change
from support.raw_client import RawClient

CALL_COUNT = 3000
# The limits on pending responses and on buffered messages, and as much again for the allocator.
MAX_ADDED_BYTES = 2 * (160 << 20)


def read_peak_memory_bytes(cluster):
    status_text = Path(f"/proc/{cluster.get_pid('r0')}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status_text)[1]) << 10


def test_history_calls_use_bounded_memory_and_count_toward_the_call_rate(start_cluster):
    cluster = start_cluster(replicas=1, members=400, settings={"rpc_thread_count": 1})
    member = min(path.stem for path in cluster.directory.glob("keys/bank*.pem"))
    for offset in range(10):
        apply_change(cluster, "--debit-cap", f"{member}:EUR={1000 + offset}.00")
    client = RawClient(cluster, "r0", member)
    expected_response = client.start_call("GetHistory", first_number=1).result()
    assert expected_response.ByteSize() * CALL_COUNT > 3 * MAX_ADDED_BYTES

    initial_bytes = read_peak_memory_bytes(cluster)
    calls = [client.start_call("GetHistory", first_number=1) for _ in range(CALL_COUNT)]
    codes = {calls.pop().code() for _ in range(CALL_COUNT)}
    assert codes <= {grpc.StatusCode.OK, grpc.StatusCode.RESOURCE_EXHAUSTED}
    assert read_peak_memory_bytes(cluster) - initial_bytes < MAX_ADDED_BYTES
    assert client.start_call("GetHistory", first_number=1).result() == expected_response

    # Each response counts as at least five calls, which delay the next call by half a second.
    cluster.stop_replica("r0")
    cluster.start_replica("r0", settings={"max_party_calls_per_second": 10})
    client = RawClient(cluster, "r0", member)
    start_time = time.monotonic()
    for _ in range(5):
        client.start_call("GetHistory", first_number=1).result()
    assert time.monotonic() - start_time > 2
