"""Builds the earlier releases from the repository's history, and runs their programs."""

import fcntl
import json
import os
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from support.cluster import Cluster
from support.programs import SOURCE_DIRECTORY, reserve_ports, run_program

# By format version.
RELEASE_COMMITS = {
    1: "7c88a751f46f5d4f05e6d521065d3c419c8c18a7",
    2: "449eaa94e0fae6032c50b0a901077aacca2c2a58",
}
RELEASE_DIRECTORIES = {
    version: SOURCE_DIRECTORY / "build" / f"source-{commit[:7]}"
    for version, commit in RELEASE_COMMITS.items()
}
RELEASE_DIRECTORY = RELEASE_DIRECTORIES[1]
REPLICA_NAMES = ("r0", "r1", "r2")
BUILD_SCRIPT = """
set -euo pipefail
mkdir -p "$1"
git archive "$0" | tar -x -C "$1"
source "$1/scripts/common.sh"
build_preset release lemark lemarkd
"""


def build_previous_release(format_version=1):
    """Builds lemark and lemarkd in RELEASE_DIRECTORIES[format_version], once."""
    commit, directory = RELEASE_COMMITS[format_version], RELEASE_DIRECTORIES[format_version]
    marker_path = directory / "build" / "complete"
    directory.parent.mkdir(exist_ok=True)
    with open(directory.with_suffix(".lock"), "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if marker_path.exists():
            return
        if subprocess.run(f"git cat-file -e {commit}", shell=True, cwd=SOURCE_DIRECTORY).returncode:
            reason = f"the git history lacks commit {commit}"
            assert os.environ.get("CI") != "true", f"{reason}, which is required when CI=true"
            pytest.skip(reason)
        command = ["bash", "-c", BUILD_SCRIPT, commit, directory]
        subprocess.run(command, cwd=SOURCE_DIRECTORY, check=True)
        marker_path.touch()


class PreviousReleaseCluster(Cluster):
    """Its commands, and the processes that they start, are those of the release with `format_version`."""

    def __init__(self, directory, format_version=1):
        super().__init__(directory)
        self.format_version = format_version
        self.source_directory = RELEASE_DIRECTORIES[format_version]
        self.bin_directory = self.source_directory / "build/release/bin"

    def run_command(self, *arguments, **options):
        program = self.bin_directory / "lemark"
        return run_program(program, *arguments, "--directory", self.directory, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)


def get_release_program(format_version):
    build_previous_release(format_version)
    return RELEASE_DIRECTORIES[format_version] / "build/release/bin/lemarkd"


@contextmanager
def start_release_cluster(directory, format_version, *options, settings=None):
    """Yields the cluster with the commands of this build."""
    build_previous_release(format_version)
    cluster = Cluster(directory)
    with reserve_ports(3 * len(REPLICA_NAMES) + 2) as ports, ExitStack() as stack:
        stack.callback(cluster.tear_down)
        layout = ("--replicas", len(REPLICA_NAMES), "--members", 2, "--base-port", ports[0])
        PreviousReleaseCluster(directory, format_version).start_all(*layout, *options, settings=settings)
        restart_processes(cluster, "validator")
        yield cluster


def restart_processes(cluster, *names, program=None):
    for name in names:
        cluster.stop_replica(name)
        cluster.start_replica(name, program=program)
        cluster.wait_until_healthy()
