"""Delays and failures of clients that give no wrong answer."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from lemark import Transfer, UnavailableError
from support.payments import get_current_time
from support.programs import TIMEOUT_SECONDS, run_program

pytestmark = pytest.mark.own_assertion


def run_unit_test(name):
    options = ("--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}")
    result = run_program("client_test", *options, check=False)
    is_passed = "[  PASSED  ] 1 test" in result.stdout
    assert is_passed or "known issue" in result.stdout, result.stdout + result.stderr
    return is_passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the C++ client ignores is_healthy")
def test_client_avoids_an_origin_that_reports_itself_unhealthy():
    assert run_unit_test("ReplicaThatReportsItselfUnhealthyIsNoOrigin")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="~Client limits each chain to 100 requests")
def test_destructor_runs_every_callback_of_a_long_finite_chain():
    assert run_unit_test("DestructorAnswersEveryRequestOfALongFiniteChain")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the submission gets a new timeout")
def test_lookup_and_submission_share_one_timeout(cluster):
    """An outage delays the lookup of the spelling by 3 s, and the postdated transfer never executes."""
    client = cluster.connect_client("bank01", timeout=16)
    created_at = get_current_time() + timedelta(hours=1)
    transfer = Transfer(" rent", "bank01", "bank02", 100, "EUR", created_at=created_at)
    for name in cluster.get_replica_names():
        cluster.pause_replica(name)
    with ThreadPoolExecutor() as pool:
        start_time = time.monotonic()
        future = pool.submit(client.submit_transfer, transfer)
        time.sleep(3)
        for name in cluster.get_replica_names():
            cluster.resume_replica(name)
        with pytest.raises(UnavailableError):
            future.result()
    assert time.monotonic() - start_time < 17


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
