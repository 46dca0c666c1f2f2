"""Files and arrays in which each transfer funds the next keep their order across failures."""

import csv
import random
import threading

import pytest

from lemark import Operation, Transfer
from support.gateway import Gateway
from support.governance import apply_change
from support.payments import CSV_HEADER, get_current_time
from support.programs import BIN_DIRECTORY, run_lemark
from support.soft_token import MODULE_PATH, SoftToken

TIMEOUT_SECONDS = 2
ACCOUNTS = [f"bank01/step{index}" for index in range(7)]


def generate_chain(count):
    """One euro circulates, so any transfer that passes its predecessor gets AM04."""
    accounts = ["bank01", *(ACCOUNTS[index % len(ACCOUNTS)] for index in range(count))]
    shared_fields = {"created_at": get_current_time().isoformat(), "amount": "1.00", "currency": "EUR"}
    return [
        {"reference": f"T{index}", "debtor_account": debtor, "creditor_account": creditor} | shared_fields
        for index, (debtor, creditor) in enumerate(zip(accounts, accounts[1:]))
    ]


def format_csv(transfers):
    names = CSV_HEADER.strip().split(",")
    return CSV_HEADER + "".join(",".join(transfer[name] for name in names) + "\n" for transfer in transfers)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(replicas=1)
    cluster.connect_client("bank01").submit_transfers(
        [Transfer(account, account, "", 0, "EUR", operation=Operation.OPEN_ACCOUNT) for account in ACCOUNTS]
    )
    return cluster


@pytest.fixture(params=["command", "file", "array"])
def submit_chain(request, cluster, tmp_path):
    """The function returns the reports of the transfers, or None if the outcome is unknown."""
    transfers = generate_chain(60_000 if request.param == "command" else 10_000)
    path = tmp_path / "chain.csv"
    path.write_text(format_csv(transfers))

    def submit_chain(timeout_seconds, config_path=None):
        options = ("--timeout", timeout_seconds)
        if request.param == "command":
            options += ("--config", config_path) if config_path else ("--directory", cluster.directory)
            if run_lemark("submit", path, "--member", "bank01", *options, check=False).returncode == 1:
                return None
            status, report = 200, (tmp_path / "chain.csv.results/status.csv").read_text()
        else:
            gateway = Gateway(cluster, "bank01", tmp_path / "token", *options, config_path=config_path)
            body = (transfers,) if request.param == "array" else (path.read_text(), "text/csv")
            status, report = gateway.send_request("POST", "/v1/transfers", *body)
        if status != 200:
            return None
        reports = report if request.param == "array" else list(csv.DictReader(report.splitlines()))
        assert len(reports) == len(transfers)
        return reports

    return submit_chain


def check_settled_in_order(reports):
    assert {report.get("outcome", report["status"]) for report in reports} == {"settled"}
    indexes = [int(report["transaction_id"].split(".")[1]) for report in reports]
    assert indexes == sorted(indexes)


@pytest.mark.parametrize("first_failure", [4, 7])
def test_rerun_completes_a_chain_after_a_failure_of_the_token(
    cluster, submit_chain, tmp_path, monkeypatch, first_failure
):
    token, config_path = SoftToken(tmp_path / "hsm", monkeypatch), tmp_path / "bank01.toml"
    apply_change(cluster, "--rotate-key", token.generate_key("member", "bank01"))
    uri = token.format_uri("bank01").replace(MODULE_PATH, str(BIN_DIRECTORY / "libslow_token.so"))
    config_path.write_text(
        f'name = "bank01"\ngenesis = "{cluster.genesis_path}"\nkey = "{uri}"\nstate_directory = "state"\n'
    )
    monkeypatch.setenv("SLOW_TOKEN_FIRST_FAILURE", str(first_failure))
    assert submit_chain(60, config_path) is None
    monkeypatch.delenv("SLOW_TOKEN_FIRST_FAILURE")
    check_settled_in_order(submit_chain(60, config_path))


@pytest.mark.parametrize("seed", [1, 2])
def test_rerun_completes_a_chain_after_an_outage_near_the_timeout(cluster, submit_chain, seed):
    client = cluster.connect_client("bank01")

    def interrupt_ledger():
        while client.get_status("T0").receipt is None and not has_returned.is_set():
            pass
        cluster.pause_replica("r0")
        has_returned.wait(TIMEOUT_SECONDS * random.Random(seed).uniform(0.85, 1))
        cluster.resume_replica("r0")

    has_returned, outage = threading.Event(), threading.Thread(target=interrupt_ledger)
    outage.start()
    try:
        reports = submit_chain(TIMEOUT_SECONDS)
    finally:
        has_returned.set()
        outage.join()
    check_settled_in_order(reports or submit_chain(60))
