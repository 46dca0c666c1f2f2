"""Seven real replicas keep their promises to clients through each fault. No check depends on timing."""

import json
import subprocess

import pytest

from fault.checks import check_history
from fault.history import History
from fault.planted_bugs import PLANTED_BUGS
from fault.recording_client import load_verifier
from fault.runner import RunOptions, run_faults
from support.programs import SOURCE_DIRECTORY


def check_faults(cluster, fault_names, seed):
    # One proxy thread carries all peer traffic. Beside other tests, it needs this long for the handshakes.
    report = run_faults(cluster, fault_names, RunOptions(seed, peer_timeout_ms=5000))
    assert report["valid"], "\n".join(report["violations"])
    assert report["counts"]["fault"] == len(fault_names)
    for name in (
        "verified_receipt",
        "compared_balance",
        "status",
        "entry",
        "consistency",
    ):
        assert report["counts"][name] > 0


@pytest.mark.parametrize(
    "fault_names",
    [
        pytest.param(
            ["leader_kill", "partition", "empty_data"], marks=pytest.mark.sanitizer
        ),
        ["minority_kill", "majority_kill", "cluster_kill", "pause"],
        ["one_way_partition", "three_way_partition", "random_links", "leader_transfer"],
        [
            "minority_kill",
            "old_data",
            "corrupt_data",
            "copied_signer",
            "missing_signer_state",
        ],
        ["trace_power_loss", "leader_kill", "trace_power_loss"],
        ["quorum_wipe", "quorum_rollback", "quorum_rollback_with_signer"],
        ["archive_outage", "replacement", "clock_jump"],
        ["hung_disk_reads", "hung_archive", "majority_clock_step"],
        ["site_loss", "edited_data", "bad_replica"],
    ],
    ids="-".join,
)
def test_promises_hold_through_faults(new_cluster, fault_names):
    check_faults(new_cluster, fault_names, seed=1)


def test_checker_finds_every_planted_bug(new_cluster):
    check_faults(new_cluster, ["leader_kill"], seed=2)
    paths = [
        new_cluster.directory / f"{name}.record"
        for name in ("clients", "bench0", "proofs")
    ]
    records = [
        [json.loads(line) for line in path.read_text().splitlines()] for path in paths
    ]
    # Without the bench, whose times are on another clock, and its members' feeds.
    lines = [
        line
        for line in records[0] + records[2]
        if line.get("answer", line).get("member", "bank01") in ("bank01", "bank02")
    ]

    def find_violations(edited_lines):
        history = History(load_verifier(new_cluster))
        history.add_lines(edited_lines)
        return check_history(history, is_exclusive=True)["violation_counts"]

    assert not find_violations(lines)
    for check_name, plant_bug in PLANTED_BUGS:
        assert check_name in find_violations(plant_bug(lines)), plant_bug.__name__

    command = [
        SOURCE_DIRECTORY / "scripts/check_records.sh",
        "--genesis",
        new_cluster.genesis_path,
        paths[1],
    ]
    assert subprocess.run(command).returncode == 0
    [line for line in records[1] if line["type"] == "balance"][-1]["answer"][
        "balance_minor"
    ] += 1
    paths[1].write_text("".join(json.dumps(line) + "\n" for line in records[1]))
    result = subprocess.run(command, capture_output=True)
    assert result.returncode == 1 and json.loads(result.stdout)["violation_counts"] == {
        "balance": 1
    }
