"""A replica rebuilds its history from a known frontier, and a recovery records none after a gap."""

import pytest

from support.governance import sign_proposal
from support.history import SMALL_HISTORY, submit_history
from support.recovery import finish_recovery, prepare_recovery
from support.stored_frames import list_log_frames, overwrite_bytes

NEW_NAMES = ["r3", "r4", "r5"]


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no frontier precedes the copied entries")
def test_copied_entry_stays_provable_after_an_unarchived_gap(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_HISTORY | {"snapshot_catch_up_entry_count": 1000000})
    history = submit_history(cluster.connect_client("bank01"), "old", batch_count=60)
    cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r0")
    cluster.stop_all()
    disk = cluster.directory / "data/r0"
    path, frame = next((path, frame) for path, frame in list_log_frames(disk) if 300 in frame.indexes)
    offset = frame.end_offset - 5
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))

    (cluster.directory / "traces").rename(cluster.directory / "traces-old")
    (cluster.directory / "traces").mkdir()
    result = prepare_recovery(cluster, [disk], NEW_NAMES, "--allow-damage")
    if "Copied the snapshot" not in result.stdout:
        pytest.fail(f"recovery prepare copied no snapshot: {result.stderr}")
    sign_proposal(cluster, cluster.directory / "recovery-r3.toml", ["governor1", "governor2"])
    finish_recovery(cluster, "r3").check_returncode()
    for name in NEW_NAMES:
        cluster.start_replica(name)
    result = cluster.run_command(
        *("receipt", "get", "--member", "bank01", "--transaction-id", history[700][1].leaf.transaction_id),
        *("--receipt", tmp_path / "receipt", "--timeout", 15),
        check=False,
    )
    assert result.returncode == 0, result.stderr
