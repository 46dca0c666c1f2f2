"""The benchmarks report no figure of a run that the validator has not approved."""

import importlib

import pytest

from support.programs import SOURCE_DIRECTORY


@pytest.mark.parametrize("verdict", ["partial", "incomplete", "invalid", "unreachable"])
def test_history_overload_accepts_only_a_valid_verdict(verdict, monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "benchmarks")
    cluster = importlib.import_module("harness.history_cluster").LocalCluster(tmp_path)
    report = {"validator_verdict": "valid", "balances_correct": True, "receipted_count": 1}
    monkeypatch.setattr(cluster, "run_command", lambda *arguments, check: report)
    assert cluster.run_overload(1, 1) == report
    report["validator_verdict"] = verdict
    with pytest.raises(RuntimeError, match=verdict):
        cluster.run_overload(1, 1)
