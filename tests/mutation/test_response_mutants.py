"""A replica that encodes an answer wrongly withholds it, raises an alert, and continues."""

import tomllib
from pathlib import Path

import pytest

from support.programs import BIN_DIRECTORY, wait_until

MUTANTS = tomllib.loads(Path(__file__).with_name("response_mutants.toml").read_text())


@pytest.mark.parametrize("name", MUTANTS)
def test_misencoded_answer_is_withheld(start_cluster, monkeypatch, name):
    cluster = start_cluster(replicas=1)
    cluster.expect_withheld_answers = True
    cluster.run_command(
        *"transfer --from bank01 --to bank02 --amount 1 --currency EUR --reference first".split()
    )
    command = MUTANTS[name]["command"].split()
    cluster.run_command(*command)
    cluster.stop_replica("r0")
    monkeypatch.setenv("LEMARK_MUTANT", name)
    cluster.start_replica("r0", program=BIN_DIRECTORY / "lemarkd-response-mutant")

    def has_withheld_after_command():
        cluster.run_command(*command, "--timeout", 1, check=False)
        return cluster.get_metric("r0", "lemark_events_total", event="answer_withheld") > 0

    wait_until(has_withheld_after_command, "r0 withholds an answer")
    wait_until(lambda: "answers withheld" in cluster.fetch_page("r0", "/healthz")[1], "r0 reports it")
    assert cluster.fetch_page("r0", "/healthz")[0] == 200
    assert "the encoded response differs from the checked answer" in cluster.read_log("r0")
