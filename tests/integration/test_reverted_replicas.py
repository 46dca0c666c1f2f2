"""Reverted replicas ask every voter before they count, so they lose nothing that a peer still holds."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import pytest

from support.history import check_receipts, submit_history
from support.hung_reads import build_hung_read_environment, hang_reads
from support.programs import wait_until
from support.rollback import find_volatile_record, list_replica_files, read_balance

SIGNER_NAMES = ("r0", "r1", "r2", "r3")
LAGGING_NAMES = ("r4", "r5", "r6")
# The wait for silent voters is then 16 s, which leaves slack for slow starts.
SETTINGS = {"election_timeout_ms": 1000}
GROUP_DELAY_SECONDS = 3
# Without memory, three reverted replicas can leave a bare majority, which needs an operator.
CASES = [
    (order, reverted_count, includes_memory)
    for index, order in enumerate(permutations(("reverted", "lagging", "holders")))
    for reverted_count, includes_memory in ((2, False), (1 + index % 3, True))
]


def copy_files(cluster, name, record_paths):
    cluster.pause_replica(name)
    contents = {path: path.read_bytes() for path in list_replica_files(cluster, name) + record_paths}
    cluster.resume_replica(name)
    return contents


def restore_files(cluster, name, contents):
    for path in set(list_replica_files(cluster, name)) - contents.keys():
        path.unlink()
    for path, content in contents.items():
        path.write_bytes(content)


@pytest.mark.parametrize("order, reverted_count, includes_memory", CASES, ids=str)
def test_reverted_replicas_lose_no_receipt(start_cluster, order, reverted_count, includes_memory):
    cluster = start_cluster(replicas=7, settings=SETTINGS)
    cluster.expect_violation = True
    groups = {
        "reverted": SIGNER_NAMES[:reverted_count],
        "holders": SIGNER_NAMES[reverted_count:],
        "lagging": LAGGING_NAMES,
    }
    client = cluster.connect_client("bank01")
    history = submit_history(client, "before", batch_count=1)
    cluster.wait_until_healthy()
    records = {name: find_volatile_record(cluster, name) for name in SIGNER_NAMES + LAGGING_NAMES}
    cluster.kill_replicas(*LAGGING_NAMES)
    history += submit_history(client, "lagging", batch_count=1)
    snapshots = {
        name: copy_files(cluster, name, records[name] if includes_memory else [])
        for name in groups["reverted"]
    }
    history += submit_history(client, "receipted", batch_count=1)
    cluster.kill_replicas(*SIGNER_NAMES)

    for name, contents in snapshots.items():
        restore_files(cluster, name, contents)
    if not includes_memory:
        for (path,) in records.values():
            path.unlink()
    with ThreadPoolExecutor(len(records)) as executor:
        for group in order:
            list(executor.map(cluster.start_replica, groups[group]))
            time.sleep(GROUP_DELAY_SECONDS)
    for name in records:
        assert wait_until(lambda: read_balance(cluster, name), f"{name} answers") == len(history)
    check_receipts(cluster, "r0", history)


def test_reverted_replica_waits_for_the_replay_of_the_only_holder(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 200})
    cluster.expect_violation = True
    client = cluster.connect_client("bank01")
    history = submit_history(client, "before", batch_count=1)
    cluster.wait_until_healthy()
    record_paths = find_volatile_record(cluster, "r1")
    cluster.kill_replicas("r2")
    history += submit_history(client, "lagging", batch_count=1)
    contents = copy_files(cluster, "r1", record_paths)
    history += submit_history(client, "receipted", batch_count=1)
    cluster.kill_replicas("r0", "r1")
    restore_files(cluster, "r1", contents)

    with ThreadPoolExecutor(1) as executor, hang_reads(cluster, cluster.directory / "data/r0/log"):
        cluster.start_replica("r2")
        arguments = ("cluster", "start", "--replica", "r0", "--timeout", 120)
        start = executor.submit(cluster.run_command, *arguments, env=build_hung_read_environment(cluster))
        wait_until(lambda: "r0 is replaying its log" in cluster.read_log("r2"), "r2 hears of the replay")
        cluster.start_replica("r1")
        wait_until(lambda: "although not every voter" in cluster.read_log("r1"), "the survey of r1 times out")
        time.sleep(2)  # Without the wait for the replay, r1 is elected now.
    start.result()
    for name in ("r0", "r1", "r2"):
        assert wait_until(lambda: read_balance(cluster, name), f"{name} answers") == len(history)
    check_receipts(cluster, "r0", history)
