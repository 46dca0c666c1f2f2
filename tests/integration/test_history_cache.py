"""Commands keep a long history in a signed cache, which hides no change of the history file."""

import re
import subprocess

from support.change_submitter import ChangeSubmitter
from support.governance import run_transfer
from support.history import submit_history
from support.programs import BIN_DIRECTORY, wait_until
from support.recovery import back_up_replica, recover_ledger


def list_opened_histories(cluster, trace_path):
    """Runs a command, and returns the lines of its system calls that open an uncached history."""
    options = ["--directory", cluster.directory, "--account=bank01", "--currency=EUR"]
    command = ["strace", "-f", "--trace=openat", "--output", trace_path, BIN_DIRECTORY / "lemark"]
    subprocess.run([*command, "balance", *options], capture_output=True, check=True)
    return re.findall(r'.*(?:history\.txt|\.history)".*', trace_path.read_text())


def test_cache_replaces_the_history_until_that_changes(start_cluster, tmp_path):
    cluster = start_cluster(members=1000)
    history_path, submitter = cluster.directory / "history.txt", ChangeSubmitter(cluster)
    receipt_path = tmp_path / "receipt"

    def wait_for_cache():
        wait_until(lambda: not list_opened_histories(cluster, tmp_path / "calls"), "the cache suffices")

    submitter.change_caps(8)
    wait_for_cache()
    (cache_path,) = (cluster.directory / "client-state").glob("*.verified")
    history = history_path.read_text()
    assert cache_path.stat().st_size < len(history) / 3

    # An edit of the same size, in a link that the cache has.
    offset = len(history) // 16
    character = "B" if history[offset] == "A" else "A"
    history_path.write_text(history[:offset] + character + history[offset + 1 :])
    assert "history link to configuration 1" in run_transfer(cluster, "bank01", "bank02").stderr

    # A change that only the replicas report.
    history_path.write_text(history)
    submitter.change_caps(1)
    latest_history = history_path.read_text()
    history_path.write_text(history)
    wait_for_cache()
    cluster.run_command("history", "export", "--as", "bank01", "--output", tmp_path / "exported.txt")
    assert (tmp_path / "exported.txt").read_text() == latest_history

    # A disaster recovery discards a configuration that the cache has.
    history_path.write_text(latest_history)
    kept_index = submit_history(cluster.connect_client("bank01"), "kept", batch_count=1)[-1][1].index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept_index)
    submitter.change_caps(1)
    wait_for_cache()
    cluster.stop_all()
    history_path.write_text(latest_history)
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    wait_for_cache()
    run_transfer(cluster, "bank01", "bank02", "--receipt", receipt_path, check=True)
    cluster.run_command("history", "export", "--as", "bank01", "--output", tmp_path / "exported.txt")
    assert (tmp_path / "exported.txt").read_text() == history_path.read_text()
    assert "lemark/recovery/v1" in history_path.read_text()
