"""Builds the previous release from the repository's history, and runs its programs."""

import fcntl
import json
import os
import subprocess

import pytest

from support.cluster import Cluster
from support.programs import SOURCE_DIRECTORY, run_program

RELEASE_COMMIT = "7c88a751f46f5d4f05e6d521065d3c419c8c18a7"
RELEASE_DIRECTORY = SOURCE_DIRECTORY / "build" / f"source-{RELEASE_COMMIT[:7]}"
BUILD_SCRIPT = """
set -euo pipefail
mkdir -p "$1"
git archive "$0" | tar -x -C "$1"
source "$1/scripts/common.sh"
build_preset release lemark lemarkd
"""


def build_previous_release():
    """Builds lemark and lemarkd in RELEASE_DIRECTORY, once."""
    marker_path = RELEASE_DIRECTORY / "build" / "complete"
    RELEASE_DIRECTORY.parent.mkdir(exist_ok=True)
    with open(RELEASE_DIRECTORY.with_suffix(".lock"), "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if marker_path.exists():
            return
        if subprocess.run(f"git cat-file -e {RELEASE_COMMIT}", shell=True, cwd=SOURCE_DIRECTORY).returncode:
            reason = f"the git history lacks commit {RELEASE_COMMIT}"
            assert os.environ.get("CI") != "true", f"{reason}, which is required when CI=true"
            pytest.skip(reason)
        command = ["bash", "-c", BUILD_SCRIPT, RELEASE_COMMIT, RELEASE_DIRECTORY]
        subprocess.run(command, cwd=SOURCE_DIRECTORY, check=True)
        marker_path.touch()


class PreviousReleaseCluster(Cluster):
    """Its commands, and the processes that they start, are those of the previous release."""

    def run_command(self, *arguments, **options):
        program = RELEASE_DIRECTORY / "build/release/bin/lemark"
        return run_program(program, *arguments, "--directory", self.directory, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)
