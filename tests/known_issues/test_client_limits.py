"""Delays and failures of clients that give no wrong answer."""

import pytest

from support.programs import TIMEOUT_SECONDS, run_program

pytestmark = pytest.mark.own_assertion


def run_unit_test(name):
    options = ("--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}")
    result = run_program("client_test", *options, check=False)
    is_passed = "[  PASSED  ] 1 test" in result.stdout
    assert is_passed or "known issue" in result.stdout, result.stdout + result.stderr
    return is_passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="~Client limits each chain to 100 requests")
def test_destructor_runs_every_callback_of_a_long_finite_chain():
    assert run_unit_test("DestructorAnswersEveryRequestOfALongFiniteChain")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="commands save no later configuration")
def test_command_finds_the_majority_without_a_history_file(cluster):
    for name in ("r0", "r1"):
        cluster.stopped_names.add(name)
        cluster.run_command("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
    history_path = cluster.directory / "history.txt"
    history_text = history_path.read_text()
    arguments = ("balance", "--account", "bank01", "--currency", "EUR")
    history_path.unlink()
    cluster.run_command(*arguments)
    cluster.stop_replica("r2")
    result = cluster.run_command(*arguments, "--timeout", 5, check=False)
    history_path.write_text(history_text)
    cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
