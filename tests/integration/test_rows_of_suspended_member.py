"""A suspended member's CSV row gets AM05 only if no rerun can pay it."""

import csv
from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.payments import CSV_HEADER, get_current_time


@pytest.fixture(params=["submit", "gateway"])
def send_row(request, cluster, tmp_path_factory):
    """The function returns ACSC, the reason code, or "denied" if the run has failed for the suspension."""
    gateway = None
    if request.param == "gateway":
        gateway = Gateway(cluster, "bank01", tmp_path_factory.mktemp("gateway") / "token")

    def send_row(created_at, amount):
        text = f"{CSV_HEADER}RENT,{created_at.isoformat()},bank01,bank02,{amount},EUR\n"
        if gateway:
            output = str(gateway.send_request("POST", "/v1/transfers", text, "text/csv")[1])
        else:
            path = tmp_path_factory.mktemp("file") / "rows.csv"
            path.write_text(text)
            result = cluster.run_command("submit", path, "--member", "bank01", check=False)
            report_path = path.with_name("rows.csv.results") / "status.csv"
            output = report_path.read_text() if report_path.exists() else result.stderr
        if "suspended" in output:
            return "denied"
        (row,) = csv.DictReader(output.splitlines())
        return row["reason_code"] or "ACSC"

    return send_row


def test_only_a_row_that_cannot_outlast_its_original_gets_am05(cluster, send_row):
    later_time = get_current_time()
    original_time = later_time - timedelta(hours=1)
    earlier_time = original_time - timedelta(seconds=1)
    rows = [(original_time, 1), (earlier_time, 2), (original_time, 2), (later_time, 2)]
    assert send_row(*rows[0]) == "ACSC"
    apply_change(cluster, "--suspend-member", "bank01")
    first_codes = [send_row(*row) for row in rows]
    apply_change(cluster, "--resume-member", "bank01", "--duplicate-window", 1800)
    run_transfer(cluster, "bank03", "bank04", check=True)
    assert [send_row(*row) for row in rows] == ["ACSC", "AM05", "AM05", "ACSC"]
    assert first_codes == ["ACSC", "AM05", "AM05", "denied"]


def test_row_with_an_am05_entry_is_not_paid_after_its_original_has_left_the_window(cluster, send_row):
    later_time = get_current_time()
    assert send_row(later_time - timedelta(hours=1), 1) == "ACSC"
    assert send_row(later_time, 2) == "AM05"
    apply_change(cluster, "--duplicate-window", 1800)
    run_transfer(cluster, "bank03", "bank04", check=True)
    assert send_row(later_time, 2) == "AM05"
