"""`check-stop`, the alerts and the status page state truly how close the ledger is to an outage."""

import json
import os
import subprocess
from contextlib import contextmanager

from prometheus_client.parser import text_string_to_metric_families

from support.clock_steps import restart_with_fake_clock
from support.cluster import fetch_page
from support.governance import apply_change, run_transfer, select_leader
from support.known_issues import is_true_within, require_setup
from support.programs import BIN_DIRECTORY, PROMTOOL_PATH, SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from support.recovery import recover_ledger
from support.status_page import get_text, open_status_page, wait_for_card


def is_stop_approved(cluster, name):
    """Repeats the check, since a busy host can make a replica unhealthy for a moment."""

    def check_stop():
        select_leader(cluster, name)
        return cluster.run_command("replica", "check-stop", "--replica", name, check=False).returncode == 0

    return is_true_within(60, check_stop)


def fetch_page_status(address):
    return json.loads(fetch_page(address, "/status.json")[1])


@contextmanager
def hang_syncs_of_r1(start_cluster, parent_name):
    cluster = start_cluster(settings={"election_timeout_ms": 3000, "peer_timeout_ms": 10000})
    directory = (cluster.directory / parent_name / "r1").resolve()
    environment = os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(directory),
    }
    cluster.stop_replica("r1")
    cluster.run_command("cluster", "up", "--timeout", TIMEOUT_SECONDS, env=environment)
    cluster.stopped_names.clear()
    select_leader(cluster, "r0")
    cluster.wait_until_healthy()
    marker_path = directory.with_suffix(".hang")
    marker_path.touch()
    try:
        cluster.run_command("bench", "--rate=20", "--duration=5", "--accounts=4", check=False)
        yield cluster
    finally:
        marker_path.unlink()


def test_check_stop_does_not_count_a_voter_that_cannot_sign(start_cluster):
    with hang_syncs_of_r1(start_cluster, "signers") as cluster:
        assert not is_stop_approved(cluster, "r0")


def test_voter_whose_log_hangs_is_not_healthy(start_cluster):
    with hang_syncs_of_r1(start_cluster, "data") as cluster:
        assert is_true_within(25, lambda: "sync of the log" in cluster.fetch_page("r1", "/healthz")[1])
        wait_until(lambda: cluster.get_metric("r1", "lemark_is_unhealthy_voter") == 1, "the alert omits r1")


def test_quorum_alert_counts_an_unhealthy_voter_that_can_cosign(cluster):
    clock = restart_with_fake_clock(cluster, ["r1"])
    select_leader(cluster, "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    clock.set_offset("-400d")
    wait_until(lambda: "ledger time is" in cluster.fetch_page("r1", "/healthz")[1], "r1 is unhealthy")
    cluster.kill_replicas("r2")
    run_transfer(cluster, "bank01", "bank02", check=True)

    def is_counted():
        select_leader(cluster, "r0")
        values = [cluster.get_metric("r1", f"lemark_{name}") for name in ("is_unhealthy_voter", "has_leader")]
        return values == [0, 1]

    assert is_true_within(30, is_counted)


def test_quorum_alert_fires_at_a_bare_majority_with_a_learner(start_cluster, tmp_path):
    cluster = start_cluster(replicas=4)
    apply_change(cluster, "--demote-replica", "r3", "--allow-site-majority")
    cluster.kill_replicas("r2")

    def scrape_leader():
        page = cluster.fetch_page(cluster.wait_for_leader(), "/metrics")[1]
        samples = (sample for family in text_string_to_metric_families(page) for sample in family.samples)
        values = {sample.name: sample.value for sample in samples if not sample.labels}
        counts = [values[f"lemark_{name}"] for name in ("is_leader", "voters", "connected_peers")]
        return counts == [1, 3, 2] and values

    values = wait_until(scrape_leader, "the leader reaches one voter and the learner")
    alerts = 'count(ALERTS{alertname="LemarkQuorumAtRisk", alertstate="firing"})'
    rule_test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": f"{value:f}+0x5"} for name, value in values.items()],
        "promql_expr_test": [{"expr": alerts, "eval_time": "5m", "exp_samples": [{"value": 1}]}],
    }
    test_path = tmp_path / "rule_test.json"
    test_path.write_text(
        json.dumps({"rule_files": [str(SOURCE_DIRECTORY / "packaging/alerts.yml")], "tests": [rule_test]})
    )
    result = subprocess.run([PROMTOOL_PATH, "test", "rules", test_path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_status_page_is_not_green_while_a_majority_drains(cluster, browser):
    for name in ("r0", "r1"):
        cluster.run_command("replica", "drain", "--replica", name, "--force", "--timeout", TIMEOUT_SECONDS)
    open_status_page(cluster, browser)
    for name in ("r0", "r1"):
        wait_for_card(browser, f"#{name}", "draining")
    wait_for_card(browser, "#availability.bad", "one more failure")
    assert not is_true_within(60, lambda: get_text(browser, "#availability.good"))


def test_status_page_without_a_healthy_majority_does_not_say_degraded(cluster, browser):
    """That state lasts only until the leader steps down, so the page is given a status that has it."""
    _, address = open_status_page(cluster, browser)
    wait_for_card(browser, "#availability.good", "healthy")
    status = wait_until(
        lambda: (status := fetch_page_status(address))["leader"]
        and all(replica.get("is_healthy") for replica in status["replicas"])
        and status,
        "all replicas are healthy",
    )
    for replica in status["replicas"]:
        replica.update(is_healthy=False, health_detail="test")
    browser.execute_script(
        "const text = arguments[0]; window.fetch = async () => new Response(text)", json.dumps(status)
    )
    wait_for_card(browser, "#r0", "test")
    assert "one more failure" not in get_text(browser, "#availability")


def test_rare_expired_transfers_do_not_turn_the_status_page_red(cluster, browser):
    open_status_page(cluster, browser)
    wait_for_card(browser, "#availability.good", "healthy")

    def is_outage_shown():
        options = ("--reference=old", "--created-at=2020-01-01T00:00:00Z")
        result = run_transfer(cluster, "bank01", "bank02", *options)
        require_setup("EXPIRED" in result.stdout, result)
        return is_true_within(8, lambda: "not settling" in get_text(browser, "#availability"))

    assert not is_true_within(40, is_outage_shown)


def test_running_status_page_follows_a_disaster_recovery(cluster, browser):
    open_status_page(cluster, browser)
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_all()
    recover_ledger(cluster, sorted(cluster.directory.glob("data/r?")), ["r3", "r4", "r5"])
    run_transfer(cluster, "bank01", "bank02", check=True)
    assert is_true_within(8, lambda: get_text(browser, "#r3"))
