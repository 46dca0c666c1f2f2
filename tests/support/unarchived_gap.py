"""A disaster recovery from one disk, which has the only copy of a damaged frame before its snapshot."""

import re

from support.governance import sign_proposal
from support.history import SMALL_HISTORY, submit_history
from support.programs import wait_until
from support.recovery import finish_recovery, prepare_recovery
from support.stored_frames import corrupt_frame, list_log_frames

NEW_NAMES = ["r3", "r4", "r5"]


def create_damaged_ledger(start_cluster):
    """Returns the stopped cluster, its (transfer, receipt) pairs, r0's frames and the damaged one."""
    cluster = start_cluster(settings=SMALL_HISTORY | {"snapshot_catch_up_entry_count": 1000000})
    history = submit_history(cluster.connect_client("bank01"), "old", batch_count=60)
    cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r0")
    disk = cluster.directory / "data/r0"
    wait_until(lambda: max(list_segment_starts(disk), default=0) > 700, "r0 has sealed entry 700")
    cluster.stop_all()
    frames = list_log_frames(disk)
    path, damaged_frame = next((path, frame) for path, frame in frames if 300 in frame.indexes)
    corrupt_frame(path, damaged_frame)
    return cluster, history, [frame for _, frame in frames], damaged_frame


def list_segment_starts(disk):
    return sorted(int(path.stem) for path in disk.glob("history/*.manifest"))


def parse_signed_ranges(output):
    bounds = re.findall(r"ACCEPT THE LOSS of entries (\d+) to (\d+)", output)
    return [range(int(first_index), int(last_index) + 1) for first_index, last_index in bounds]


def recover_without_health_check(cluster, disk, names, *archives):
    """Returns the output of `recovery prepare`."""
    (cluster.directory / "traces").rename(cluster.directory / f"traces-before-{names[0]}")
    (cluster.directory / "traces").mkdir()
    result = prepare_recovery(cluster, [disk, *archives], names, "--allow-damage")
    assert "Copied the snapshot" in result.stdout, result.stderr
    sign_proposal(cluster, cluster.directory / f"recovery-{names[0]}.toml")
    finish_recovery(cluster, names[0]).check_returncode()
    for name in names:
        cluster.start_replica(name)
    return result.stdout
