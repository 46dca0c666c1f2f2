"""benchmarks/sites.py with three sites on this host, and the merging of its reports."""

import importlib
import json
import os
import subprocess

import pytest

from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY


def run_sites(tmp_path, *arguments):
    command = [SOURCE_DIRECTORY / "benchmarks/sites.py", "--one-host", "--directory", tmp_path / "data",
               "--output", tmp_path, *arguments]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True,
                          env=os.environ | {"LEMARK_BIN_DIRECTORY": str(BIN_DIRECTORY)})


@pytest.fixture
def reports(monkeypatch):
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "benchmarks")
    return importlib.import_module("multisite.reports")


@pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="the delays need /dev/net/tun")
def test_failed_run_is_reported_and_the_next_one_measures_a_failover(tmp_path):
    result = run_sites(
        tmp_path, "--replicas", 3, "--members", 4, "--generators", 1, "--runs", 1, "--echo-duration", 0.2,
        "--round-trips", 20, 30, 40, "--cases", "T1,payload=none", "T5-leader-killed",
        "--parameters", "rate=200", "duration=4", "fault-start=2", "accounts=40", "connections=8")
    failed_run, report = map(json.loads, (tmp_path / "runs.jsonl").read_text().splitlines())
    assert result.returncode == 1 and "--payload" in failed_run["errors"][0]
    assert list(json.loads(result.stdout)["median_and_worst"]) == ["T5-leader-killed"], result.stderr

    assert (report["errors"], report["verdict"], report["connection_count"]) == ([], "valid", 8)
    assert report["new_term_count"] >= 1 and report["final_leader"] != report["fault_leader"]
    assert report["receipted_count"] == report["offered_count"] == pytest.approx(800, abs=350)
    assert sum(second["count"] for second in report["seconds"]) == report["offered_count"]
    assert (list(report["sites"]), len(report["members"])) == (["a", "b", "c"], 4)
    assert min(latency["p50_ms"] for latency in report["sites"].values()) >= 20
    assert report["echo_p99_ms"] >= 30 and report["stages"]
    assert not list((tmp_path / "data").iterdir())


@pytest.mark.parametrize("case, message", [
    ("T0", "unknown case 'T0'"), ("T1,rate=fast", "'fast' is not"), ("T5,duration=5", "fault-start 8"),
    ("T1,leader=r9", "'r9' is not a replica")])
def test_invalid_case_is_refused(tmp_path, case, message):
    result = run_sites(tmp_path, "--cases", case)
    assert result.returncode == 2 and message in result.stderr


def test_merged_percentiles_weigh_every_sample(reports):
    merged = reports.merge_latencies([{"buckets": [[1000, 980], [5000, 5]]},
                                      {"buckets": [[5000, 5], [9000, 10]]}])
    assert merged == {"count": 1000, "p50_ms": 1, "p90_ms": 1, "p99_ms": 5, "max_ms": 9}


@pytest.mark.parametrize("generator_edit, verdict_edit, message", [
    ({"balances_correct": False}, {}, "balances"), ({"open_connection_count": 1}, {}, "1 of 5 connections"),
    ({}, {"verdict": "partial"}, "traces"), ({}, {"lost_event_count": 1}, "traces")])
def test_unchecked_run_is_an_error(reports, generator_edit, verdict_edit, message):
    generator = {"balances_correct": True, "failures": [], "connection_count": 5, "open_connection_count": 5}
    verdict = {"verdict": "valid", "lost_event_count": 0, "lost_windows": []}
    (error,) = reports.list_errors(reports.Case(), [generator | generator_edit], verdict | verdict_edit)
    assert message in error


@pytest.mark.parametrize("loses_power, verdict, windows, is_accepted", [
    (True, "valid", [{"bounded": True}], True), (True, "partial", [{"bounded": False}], False),
    (True, "valid", [], False), (False, "valid", [{"bounded": True}], False)])
def test_power_loss_must_keep_the_verdict(reports, loses_power, verdict, windows, is_accepted):
    report = {"verdict": verdict, "lost_event_count": 0, "lost_windows": windows}
    assert (reports.list_errors(reports.Case(loses_power=loses_power), [], report) == []) == is_accepted
