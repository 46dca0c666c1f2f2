"""Runs the programs of release 1.2.0 or 1.3.0, which it builds from the repository's history."""

import functools
import json
import os
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import SOURCE_DIRECTORY, reserve_ports, run_program

REPLICA_NAMES = ("r0", "r1", "r2")
MISSING_COMMIT_STATUS = 3


@functools.cache
def build_previous_release(release="1.2.0"):
    """Returns the directory of its sources, which has the programs in bin/."""
    script = SOURCE_DIRECTORY / "scripts/build_previous_release.sh"
    result = subprocess.run([script, release], stdout=subprocess.PIPE, text=True)
    if result.returncode == MISSING_COMMIT_STATUS and os.environ.get("CI") != "true":
        pytest.skip(f"the git history lacks release {release}")
    result.check_returncode()
    return Path(result.stdout.strip())


def get_release_program(name="lemarkd"):
    return build_previous_release() / "bin" / name


class PreviousReleaseCluster(Cluster):
    """Its commands, and the processes that they start, are those of the previous release."""

    def __init__(self, directory, release="1.2.0"):
        super().__init__(directory)
        self.source_directory = build_previous_release(release)
        self.bin_directory = self.source_directory / "bin"

    def run_command(self, *arguments, **options):
        program = self.bin_directory / "lemark"
        return run_program(program, *arguments, "--directory", self.directory, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)


@contextmanager
def start_release_cluster(directory, *options, settings=None):
    """Yields the cluster with the commands of this build."""
    release_cluster = PreviousReleaseCluster(directory)
    cluster = Cluster(directory)
    with reserve_ports(3 * len(REPLICA_NAMES) + 2) as ports, ExitStack() as stack:
        stack.callback(cluster.tear_down)
        layout = ("--replicas", len(REPLICA_NAMES), "--members", 2, "--base-port", ports[0])
        release_cluster.start_all(*layout, *options, settings=settings)
        restart_processes(cluster, "validator")
        yield cluster


def restart_processes(cluster, *names, program=None):
    for name in names:
        cluster.stop_replica(name)
        cluster.start_replica(name, program=program)
        cluster.wait_until_healthy()
