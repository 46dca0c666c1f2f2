"""Rolls the directories of one replica back in place, as reverting its virtual machine does."""

import json
import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

from support.governance import select_leader
from support.history import submit_history
from support.traces import fetch_final_status


def list_replica_files(cluster, name):
    directories = (cluster.directory / parent / name for parent in ("data", "signers", "traces"))
    return [path for directory in directories for path in directory.rglob("*") if path.is_file()]


def find_volatile_record(cluster, name):
    targets = []
    for descriptor in Path(f"/proc/{cluster.get_pid(name)}/fd").iterdir():
        with suppress(FileNotFoundError):  # The replica has closed it since.
            targets.append(descriptor.readlink())
    return [target for target in targets if target.name.startswith("lemark-signer-")]


def reboot_replicas(cluster, *names):
    """Kills the replicas, and erases their volatile records."""
    cluster.wait_until_healthy()
    paths = [path for name in names for path in find_volatile_record(cluster, name)]
    cluster.kill_replicas(*names)
    for path in paths:
        path.unlink()


def take_snapshot(cluster, name):
    """Hard links keep each file's inode and creation time, as a snapshot of the volume does."""
    link_directory = Path(tempfile.mkdtemp(prefix="snapshot", dir=cluster.directory))
    snapshot = {}
    for index, path in enumerate(list_replica_files(cluster, name)):
        os.link(path, link_directory / str(index))
        snapshot[path] = (link_directory / str(index), path.read_bytes())
    return snapshot


def revert_to_snapshot(cluster, name, snapshot):
    for parent in ("data", "signers", "traces"):
        for path in (cluster.directory / parent / name).iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
    for path, (link_path, content) in snapshot.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        os.link(link_path, path)
        path.write_bytes(content)


def read_balance(cluster, name, timeout_seconds=6):
    """Returns the balance of bank02 on replica `name`, or None if it gives no answer in time."""
    options = ("--account", "bank02", "--currency", "EUR", "--replica", name, "--json")
    result = cluster.run_command("balance", *options, "--timeout", timeout_seconds, check=False)
    return json.loads(result.stdout)["balance_minor"] if result.returncode == 0 else None


def roll_back_after_transfers(
    cluster,
    should_reboot,
    should_move=False,
    includes_memory=False,
    client=None,
    before_kill=lambda: None,
    program=None,
):
    """r0 and r1 commit transfers without r2. Then r0 is rolled back, and runs with r2 alone.

    `client`, or a new one, submits them. r2 starts with `program`. Returns their history."""
    cluster.expect_violation = True
    client = client or cluster.connect_client("bank01")
    submit_history(client, "before", batch_count=1)
    cluster.wait_until_healthy()
    volatile_paths = find_volatile_record(cluster, "r0")
    cluster.kill_replicas("r2")
    submit_history(client, "lagging", batch_count=1)
    cluster.pause_replica("r0")
    paths = list_replica_files(cluster, "r0") + (volatile_paths if includes_memory else [])
    contents = {path: path.read_bytes() for path in paths}
    cluster.resume_replica("r0")
    history = submit_history(client, "receipted", batch_count=1)
    before_kill()
    cluster.kill_replicas("r0", "r1")

    for path in set(list_replica_files(cluster, "r0")) - contents.keys():
        path.unlink()
    for path, content in contents.items():
        path.write_bytes(content)
    if should_reboot:
        for path in volatile_paths:
            path.unlink()
    if should_move:
        signer_directory = cluster.directory / "signers/r0"
        signer_directory.symlink_to(signer_directory.rename(cluster.directory.absolute() / "signers/moved"))
    cluster.start_replica("r0")
    cluster.start_replica("r2", program=program)
    return history


def restore_machine(cluster, name):
    """Reverts the disks of `name` to before events that the validator has read, and leaves it stopped."""
    cluster.stop_replica(name)
    snapshot = take_snapshot(cluster, name)
    cluster.start_replica(name)
    cluster.wait_until_healthy()
    # The other traces cite the frames of a leader.
    select_leader(cluster, name)
    submit_history(cluster.connect_client("bank01"), "reverted", batch_count=1)
    fetch_final_status(cluster)
    reboot_replicas(cluster, name)
    revert_to_snapshot(cluster, name, snapshot)
