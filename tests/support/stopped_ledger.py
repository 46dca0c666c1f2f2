"""Copies of the disks and archives of a stopped cluster, for audits and recoveries that start no replica."""

import os
import re
import shutil

from support.audit import copy_directory, run_audit
from support.history import SMALL_HISTORY, format_directories_option, get_history_metric, submit_history
from support.programs import run_lemark, wait_until
from support.recovery import create_replica
from support.stored_frames import LOG_RECORD_HEADER, list_log_records

# Each log file has several frames, and the disks keep every entry.
RETAINED_HISTORY = {**SMALL_HISTORY, "segment_bytes": 16384, "history.local_retention_bytes": 1 << 30}


class StoppedLedger:
    """`paths` has the unchanged directories by name: r0 to r2, and the archives a0 and a1."""

    def __init__(self, start_cluster, root, settings, archive_count=2):
        archives = [root / f"a{number}" for number in range(archive_count)]
        for archive in archives:
            archive.mkdir()
        self.cluster = cluster = start_cluster(format_directories_option(archives), settings=settings)
        names = cluster.get_replica_names()
        self.history = submit_history(cluster.connect_client("bank01"), "stored", batch_count=20)
        for name in names:
            cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", name)
            if archives:
                self.wait_until_archived(name, is_evicting=settings["history.local_retention_bytes"] == 0)
        if archive_count > 1:
            wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") > 200, "r0 has a catalog")
        cluster.stop_all()
        self.paths = {path.name: path for path in archives}
        self.paths |= {name: cluster.directory / "data" / name for name in names}
        self.public_paths = [create_replica(cluster, f"r{3 + site}", f"site{site}") for site in range(3)]

    def wait_until_archived(self, name, is_evicting):
        disk = self.cluster.directory / "data" / name

        def is_archived():
            segment_count = get_history_metric(self.cluster, name, "segments")
            return (
                segment_count >= self.history[-1][1].index // 64
                and get_history_metric(self.cluster, name, "missing_entries") == 0
                and get_history_metric(self.cluster, name, "unarchived_segments") == 0
                and (disk / "snapshots/certified").exists()
                and not (is_evicting and any(int(path.stem) < 200 for path in disk.glob("log/*.log")))
            )

        wait_until(is_archived, f"{name} has a snapshot and has archived its segments")

    def copy_sources(self, output_directory, *names):
        return [copy_directory(self.paths[name], output_directory / name) for name in names]

    def run_audit(self, *arguments):
        return run_audit(self.cluster, *arguments)

    def prepare_recovery(self, output_directory, sources, *options):
        """Writes `salvaged` and `recovery.toml`. Returns the result, with `resume_index` if it succeeds."""
        shutil.rmtree(output_directory / "salvaged", ignore_errors=True)
        (output_directory / "recovery.toml").unlink(missing_ok=True)
        result = run_lemark(
            *("recovery", "prepare", "--genesis", self.cluster.genesis_path, "--source", *sources),
            *("--replica", *self.public_paths, "--data-directory", output_directory / "salvaged"),
            *("--output", output_directory / "recovery.toml", *options),
            check=False,
        )
        # The preallocated space of all salvaged logs would add up to gigabytes.
        for path in output_directory.glob("salvaged/log/*.log"):
            _, offset, size = list_log_records(path.read_bytes())[-1]
            os.truncate(path, offset + LOG_RECORD_HEADER.size + size)
        match = re.search(r"after checkpoint \d+\.(\d+)", result.stdout)
        result.resume_index = match and int(match[1])
        return result
