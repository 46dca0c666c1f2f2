"""A replica with a flipped bit in its memory gives no wrong answer, and reloads by itself."""

import hashlib
import re
import struct
from datetime import datetime, timezone
from pathlib import Path

import pytest

from lemark import Transfer
from support.programs import TIMEOUT_SECONDS, wait_until

BALANCE_MINOR = 12_345_679
# The current and the committed balance of bank02, each with its sequence number.
ACCOUNT_BYTES = struct.pack("<qQ", BALANCE_MINOR, 1) * 2
REFERENCE_KEY_BYTES = hashlib.sha256(b"R1\x06bank01first").digest()[:16]


def flip_bits(pid, pattern, offset):
    """Flips one bit at `offset` from each occurrence of `pattern` in the anonymous memory of the process."""
    regions = re.findall(
        r"^(\w+)-(\w+) rw-p 0+ 00:00 0\b",
        Path(f"/proc/{pid}/maps").read_text(),
        re.MULTILINE,
    )
    flip_count = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for start, end in ((int(start, 16), int(end, 16)) for start, end in regions):
            memory.seek(start)
            content = memory.read(end - start)
            for match in re.finditer(re.escape(pattern), content):
                memory.seek(start + match.start() + offset)
                memory.write(bytes([content[match.start() + offset] ^ 1]))
                flip_count += 1
    assert flip_count > 0


@pytest.mark.parametrize(
    "role, pattern, offset, object_name",
    [
        ("follower", ACCOUNT_BYTES, 21, "an account"),
        ("leader", ACCOUNT_BYTES, 5, "an account"),
        ("leader", REFERENCE_KEY_BYTES, 3, "a reference record"),
    ],
    ids=["committed_balance", "speculative_balance", "reference"],
)
def test_replica_reloads_after_a_bit_flip(cluster, role, pattern, offset, object_name):
    client = cluster.connect_client("bank01")
    transfer = Transfer(
        "first", "bank01", "bank02", BALANCE_MINOR, "EUR", datetime.now(timezone.utc)
    )
    receipt = client.submit_transfer(transfer).receipt
    leader = cluster.wait_for_leader()
    name = next(
        name
        for name in cluster.get_replica_names()
        if (name == leader) == (role == "leader")
    )
    pid = cluster.get_pid(name)

    def read_balance():
        options = ["--account", "bank02", "--currency", "EUR", "--replica", name]
        return cluster.run_json("balance", *options, "--timeout", TIMEOUT_SECONDS // 2)[
            "balance_minor"
        ]

    assert read_balance() == BALANCE_MINOR
    cluster.pause_replica(name)
    try:
        wait_until(
            lambda: "\nState:\tT" in Path(f"/proc/{pid}/status").read_text(),
            f"{name} is paused",
        )
        flip_bits(pid, pattern, offset)
    except PermissionError:
        pytest.skip("this user may not write to the memory of the replica's process")
    finally:
        cluster.resume_replica(name)

    assert read_balance() == BALANCE_MINOR
    assert (
        client.submit_transfer(transfer).receipt.leaf.transaction_id
        == receipt.leaf.transaction_id
    )
    wait_until(
        lambda: cluster.read_log(name).count("serves clients") == 2,
        f"{name} has reloaded",
    )
    assert f"memory is corrupt: {object_name}" in cluster.read_log(name)
    cluster.wait_until_healthy()
    assert (
        cluster.get_pid(name),
        cluster.get_metric(name, "lemark_memory_reloads_total"),
    ) == (pid, 1)
    assert read_balance() == BALANCE_MINOR
