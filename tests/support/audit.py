"""`lemark audit`, and ledgers whose replicas were copied at several ages."""

import json
import shutil
import subprocess

from support.history import get_history_metric, submit_history, wait_until_evicted
from support.programs import run_lemark, wait_until


def run_audit(cluster, *arguments):
    result = run_lemark("audit", "--genesis", cluster.genesis_path, *arguments, "--json", check=False)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert report["valid"] == (result.returncode == 0)
    return report


def wait_until_archives_have_no_gap(cluster, *names):
    """A replica that has installed a snapshot uploads the segments after it before those that it lacks."""
    wait_until_evicted(cluster, *names)
    for name in names or cluster.get_replica_names():
        wait_until(lambda: get_history_metric(cluster, name, "missing_entries") == 0, f"{name} has no gap")
    wait_until_evicted(cluster, *names)


def submit_archived_history(cluster, prefix, *names):
    """Returns the result of submit_history, once the replicas have evicted it and have a new snapshot."""
    names = names or cluster.get_replica_names()

    def read_proofs():
        paths = [cluster.directory / "data" / name / "snapshots/certified" for name in names]
        return [path.exists() and path.read_bytes() for path in paths]

    old_proofs = read_proofs()
    history = submit_history(cluster.connect_client("bank01"), prefix)
    wait_until(
        lambda: all(old != new for old, new in zip(old_proofs, read_proofs())), "a new snapshot is certified"
    )
    wait_until_archives_have_no_gap(cluster, *names)
    return history


def submit_until_archived(cluster, archives, *names):
    """Returns the result of submit_history, once each archive has a new segment with its 400th transfer."""
    old_paths = {path for archive in archives for path in archive.glob("*/*.frames")}
    history = submit_history(cluster.connect_client("bank01"), names[0], batch_count=20)

    def has_new_segment(archive):
        ranges = (path.name.split("-") for path in set(archive.glob("*/*.frames")) - old_paths)
        return any(int(first) <= history[399][1].index <= int(last) for first, last, _ in ranges)

    wait_until(lambda: all(map(has_new_segment, archives)), "the archives have the new segment")
    wait_until_archives_have_no_gap(cluster, *names)
    return history


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
    return target


def flip_byte(path, fraction=0.5):
    content = bytearray(path.read_bytes())
    content[int(len(content) * fraction)] ^= 1
    path.write_bytes(content)
