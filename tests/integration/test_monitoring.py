"""Metrics, health checks, logs, alert rules and the status page."""

import json
import re
import socket
import subprocess
from pathlib import Path

from lemark import Transfer
from support.cluster import fetch_page
from support.governance import run_transfer
from support.programs import PROMTOOL_PATH, SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from support.status_page import get_text, open_status_page, wait_for_card

ALERTS_PATH = SOURCE_DIRECTORY / "packaging/alerts.yml"
RUNBOOK_PATH = SOURCE_DIRECTORY / "docs/operations.md"


def test_promtool_accepts_metrics_and_alerts_use_only_those(shared_cluster):
    leader = shared_cluster.wait_for_leader()
    client = shared_cluster.connect_client("bank01")
    client.submit_transfers([Transfer(f"m{index}", "bank01", "bank02", 1, "EUR") for index in range(5)])
    names = shared_cluster.get_replica_names()
    assert sum(shared_cluster.get_metric(name, "lemark_receipted_transfers_total") for name in names) == 5
    wait_until(lambda: shared_cluster.get_metric(leader, "lemark_commit_index") > 5, "the commit is sampled")
    exported_names = {}
    for name in ("r0", "r1", "r2", "validator"):
        page = shared_cluster.fetch_page(name, "/metrics")[1]
        subprocess.run([PROMTOOL_PATH, "check", "metrics"], input=page, text=True, check=True)
        exported_names[name] = set(re.findall(r"(?m)^lemark_\w+", page))
    # lemark_events_total is exported from the first event on, and only a follower is sure to have one.
    assert any("lemark_events_total" in names for names in exported_names.values())
    expected_names = set(re.findall(r"lemark_\w+", ALERTS_PATH.read_text())) - {"lemark_events_total"}
    assert expected_names <= exported_names[leader] | exported_names["validator"]


def test_alert_rules_fire_and_have_runbook_entries():
    subprocess.run([PROMTOOL_PATH, "check", "rules", ALERTS_PATH], check=True)
    subprocess.run([PROMTOOL_PATH, "test", "rules", Path(__file__).with_name("alert_cases.yml")], check=True)
    alert_names = re.findall(r"alert: (\w+)", ALERTS_PATH.read_text())
    assert alert_names == re.findall(r"(?m)^### (Lemark\w+)$", RUNBOOK_PATH.read_text())


def test_log_lines_are_json(shared_cluster):
    records = [json.loads(line) for line in shared_cluster.read_log("r0").splitlines()]
    assert all(record.keys() == {"time", "level", "replica", "thread", "message"} for record in records)
    assert any("serves clients" in record["message"] for record in records)


def test_health_and_readiness_follow_the_quorum(cluster):
    wait_until(lambda: cluster.fetch_page("r0", "/healthz") == (200, "ok\n"), "r0 is healthy")
    assert cluster.fetch_page("r0", "/readyz") == (200, "ok\n")
    assert cluster.fetch_page("r0", "/absent")[0] == 404
    host, port = cluster.get_replicas()["r0"]["monitoring_address"].split(":")
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection:
        connection.sendall(b"\x00 not HTTP\r\n\r\n")
        assert connection.recv(100).startswith(b"HTTP/1.1 400")
    cluster.kill_replicas("r1", "r2")
    wait_until(
        lambda: cluster.fetch_page("r0", "/readyz") == (503, "no leader is known\n"), "r0 is not ready"
    )
    assert cluster.fetch_page("r0", "/healthz")[0] == 503
    assert cluster.get_metric("r0", "lemark_has_leader") == 0


def test_status_page_shows_load_and_failures(cluster, browser, tmp_path):
    server, address = open_status_page(cluster, browser)
    bench = cluster.start_command("bench", "--rate", 300, "--duration", 3600, "--accounts", 40)
    wait_until(lambda: get_text(browser, "#latency strong").endswith("ms"), "the page shows a latency")
    wait_until(lambda: get_text(browser, "#validator strong") == "valid", "the page shows the verdict")
    wait_until(
        lambda: get_text(browser, "#availability strong") == "healthy", "the page shows a healthy ledger"
    )
    assert re.findall(r"site\d", get_text(browser, "#sites")) == ["site1", "site2", "site3"]
    measure_plot = "return document.querySelector('#throughput-plot path').getBBox().width"
    wait_until(lambda: browser.execute_script(measure_plot) > 0, "the page plots the throughput")
    assert "bank0" not in fetch_page(address, "/status.json")[1]
    bench.kill()

    cluster.kill_replicas("r0")
    wait_until(lambda: get_text(browser, "#availability strong") == "degraded", "the page shows the failure")
    assert "unreachable" in get_text(browser, "#r0")
    wait_for_card(browser, "#availability.bad", "one more failure can stop payments")
    browser.save_screenshot(str(tmp_path / "degraded.png"))
    cluster.kill_replicas("r1")
    wait_until(lambda: get_text(browser, "#availability strong") == "no leader", "the page shows the outage")
    wait_for_card(browser, "#availability.bad", "1 of 3 voters answer, and a majority is 2")
    wait_for_card(browser, "#latency", "no receipts")
    cluster.kill_replicas("r2")
    wait_for_card(browser, "#availability.bad", "no replica answers")
    server.terminate()
    assert server.wait(TIMEOUT_SECONDS) == 0
    wait_until(lambda: "out of date" in get_text(browser, "#connection-error"), "the page notices")


def test_status_page_is_red_while_full_disks_refuse_payments(cluster, browser):
    open_status_page(cluster, browser)
    for name in ("r0", "r1"):
        cluster.stop_replica(name)
        cluster.start_replica(name, settings={"min_available_disk_bytes": 1 << 60})
    wait_for_card(browser, "#availability.bad", "disk is nearly full")


def test_status_page_is_red_until_a_batch_settles_again(cluster, browser):
    open_status_page(cluster, browser)

    def is_refusal_shown():
        run_transfer(cluster, "bank01", "bank02", "--reference=old", "--created-at=2020-01-01T00:00:00Z")
        return "none gets receipts" in get_text(browser, "#availability.bad")

    wait_until(is_refusal_shown, "the page shows that nothing settles")
    run_transfer(cluster, "bank01", "bank02", check=True)
    wait_for_card(browser, "#availability.good", "healthy")


def test_status_page_follows_the_replicas_while_the_validator_hangs(cluster, browser):
    open_status_page(cluster, browser)
    wait_for_card(browser, "#validator.good", "valid")
    cluster.pause_replica("validator")
    try:
        wait_for_card(browser, "#validator.bad", "unreachable")
        cluster.stop_replica("r0")
        wait_for_card(browser, "#r0", "unreachable")
    finally:
        cluster.resume_replica("validator")
    wait_for_card(browser, "#validator", "steps checked")
