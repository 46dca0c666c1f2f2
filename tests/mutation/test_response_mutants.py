"""A replica that encodes an answer wrongly halts, and its trace is invalid."""

import tomllib
from pathlib import Path

import pytest

from support.programs import BIN_DIRECTORY, wait_until

MUTANTS = tomllib.loads(Path(__file__).with_name("response_mutants.toml").read_text())


@pytest.mark.parametrize("name", MUTANTS)
def test_misencoded_answer_is_a_violation(start_cluster, monkeypatch, name):
    cluster = start_cluster(replicas=1)
    cluster.run_command(
        *"transfer --from bank01 --to bank02 --amount 1 --currency EUR --reference first".split()
    )
    command = MUTANTS[name]["command"].split()
    cluster.run_command(*command)
    cluster.stop_replica("r0")
    cluster.expect_violation = True
    monkeypatch.setenv("LEMARK_MUTANT", name)
    cluster.start_replica("r0", program=BIN_DIRECTORY / "lemarkd-response-mutant")
    cluster.stopped_names.add("r0")

    def has_halted_after_command():
        cluster.run_command(*command, "--timeout", 1, check=False)
        return cluster.get_pid("r0") is None

    wait_until(has_halted_after_command, "r0 halts")
    (violation,) = cluster.validate_traces()["violations"]
    assert violation["charged_replica"] == "r0" and "matches_ledger" in violation["condition"]
