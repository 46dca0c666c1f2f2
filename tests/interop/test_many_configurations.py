"""Catching up, snapshots and proof files after many configuration changes."""

import secrets
import shutil

from interop.verifiers import get_browser_verdicts, get_cpp_verdicts, get_python_verdict
from support.change_submitter import ChangeSubmitter
from support.governance import run_transfer, start_without_history
from support.payments import create_transfers
from support.programs import run_lemark, wait_until

SNAPSHOT_SETTINGS = {"snapshot_interval_entry_count": 200, "snapshot_catch_up_entry_count": 10}


def count_events(cluster, name, event):
    return cluster.get_metric(name, "lemark_events_total", event=event)


def wait_for_snapshots(cluster, payer, name):
    """At least one of them starts after the call."""
    target_count = count_events(cluster, name, "snapshot_certified") + 2

    def has_reached_target():
        payer.submit_transfers(create_transfers(secrets.token_hex(8), 100))
        return count_events(cluster, name, "snapshot_certified") >= target_count

    wait_until(has_reached_target, f"{name} certifies two snapshots")


def list_piece_sizes(cluster, name):
    cluster.stop_replica(name)
    paths = (cluster.directory / "data" / name / "snapshots/pieces").iterdir()
    sizes = {path.name: path.stat().st_size for path in paths}
    cluster.start_replica(name)
    return sizes


def test_wiped_replica_fetches_megabytes_of_links_that_snapshots_store_once(start_cluster):
    cluster = start_cluster(members=600, settings=SNAPSHOT_SETTINGS)
    cluster.stop_replica("r2")
    shutil.rmtree(cluster.directory / "data/r2")
    ChangeSubmitter(cluster).change_caps(30)
    assert (cluster.directory / "history.txt").stat().st_size > 2 << 20
    payer = cluster.connect_client("bank01")
    wait_for_snapshots(cluster, payer, "r0")
    start_without_history(cluster, "r2")
    cluster.wait_until_healthy()
    wait_for_snapshots(cluster, payer, "r2")

    old_sizes = list_piece_sizes(cluster, "r2")
    wait_for_snapshots(cluster, payer, "r2")
    assert count_events(cluster, "r2", "snapshot_restored") == 1
    new_sizes = [size for name, size in list_piece_sizes(cluster, "r2").items() if name not in old_sizes]
    assert 0 < max(new_sizes) < 200_000
    assert (cluster.directory / "signers/r2/history.txt").read_text().count("tlog-proof") == 30
    cluster.stop_all()
    run_lemark("audit", "--genesis", cluster.genesis_path, cluster.directory / "data/r0")


def test_proof_files_grow_only_with_changes_of_their_signers(start_cluster, tmp_path, browser):
    cluster = start_cluster(members=40)
    genesis_path = tmp_path / "genesis.toml"
    shutil.copy(cluster.genesis_path, genesis_path)
    submitter = ChangeSubmitter(cluster)
    for reference in ("first", "second", "third"):
        submitter.rotate_key("members", "bank01")
        submitter.change_caps(15)
        run_transfer(cluster, "bank01", "bank02", "--reference", reference, check=True)
        submitter.rotate_key("governors", "governor1")
    paths = [tmp_path / name for name in ("first", "third", "statement")]
    for path in paths[:2]:
        cluster.run_command(
            "evidence", "export", "--member", "bank01", "--reference", path.name, "--output", path
        )
    cluster.run_command("statement", "export", "--account=bank02", "--currency=EUR", "--output", paths[2])

    assert max(path.stat().st_size for path in paths) < 20_000
    expected = ["settled", "settled", "complete"]
    assert get_cpp_verdicts(genesis_path, paths, None) == expected
    assert get_cpp_verdicts(genesis_path, paths, cluster.directory / "history.txt") == expected
    assert [get_python_verdict(genesis_path, path, None) for path in paths] == expected
    assert get_browser_verdicts(browser, [(genesis_path, path) for path in paths]) == expected
