"""With the default timeouts, the promises hold through overlapping faults, and every request is answered."""

import json

import pytest

from fault.checks import check_history
from fault.history import History
from fault.planted_stream_bugs import PLANTED_STREAM_BUGS
from fault.recording_client import load_verifier
from fault.runner import RunOptions, run_faults


def check_faults(cluster, fault_names, seed):
    report = run_faults(cluster, fault_names, RunOptions(seed, overlaps_faults=True))
    assert report["valid"], "\n".join(report["violations"])
    assert report["counts"]["fault"] == len(fault_names)
    for name in ("verified_receipt", "compared_balance", "ordered_stream_call", "replay"):
        assert report["counts"][name] > 0
    return report


def test_promises_hold_through_overlapping_faults(new_cluster):
    check_faults(new_cluster, ["overlap"] * 3, seed=1)


@pytest.mark.parametrize("fault_name", ["long_forward_clock_step", "long_backward_clock_step"])
def test_payments_continue_during_a_long_clock_step(new_cluster, fault_name):
    check_faults(new_cluster, [fault_name], seed=1)


def test_receipts_survive_power_losses_and_the_checker_finds_planted_stream_bugs(new_cluster):
    report = check_faults(new_cluster, ["quorum_power_loss", "bare_majority_power_loss"] * 2, seed=1)
    assert report["restored_page_counts"]["data"] > 0

    lines = [json.loads(line) for line in (new_cluster.directory / "clients.record").read_text().splitlines()]

    def find_violations(edited_lines):
        history = History(load_verifier(new_cluster))
        history.add_lines(edited_lines)
        return check_history(history)["violation_counts"]

    lines = [line for line in lines if line.get("member") == "bank21" and line["type"] != "feed_end"]
    assert not find_violations(lines)
    for check_name, plant_bug in PLANTED_STREAM_BUGS:
        assert find_violations(plant_bug(lines)).keys() == {check_name}, plant_bug.__name__
