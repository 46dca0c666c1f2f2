"""Files and arrays in which each transfer funds the next keep their order across an outage."""

import csv
import random
import threading

import pytest

from lemark import Operation, Transfer
from support.gateway import Gateway
from support.payments import CSV_HEADER, get_current_time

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


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("interface", ["command", "file", "array"])
def test_rerun_completes_a_chain_after_an_outage_near_the_timeout(start_cluster, tmp_path, interface, seed):
    cluster, generator = start_cluster(replicas=1), random.Random(f"{interface}{seed}")
    client = cluster.connect_client("bank01")
    client.submit_transfers(
        [Transfer(account, account, "", 0, "EUR", operation=Operation.OPEN_ACCOUNT) for account in ACCOUNTS]
    )
    transfers = generate_chain(60_000 if interface == "command" else 10_000)
    path = tmp_path / "chain.csv"
    path.write_text(format_csv(transfers))

    def submit_chain(timeout_seconds):
        """Returns the reports of the transfers, or None if the outcome is unknown."""
        if interface == "command":
            options = ("--member", "bank01", "--timeout", timeout_seconds)
            if cluster.run_command("submit", path, *options, check=False).returncode == 1:
                return None
            return list(csv.DictReader((tmp_path / "chain.csv.results/status.csv").read_text().splitlines()))
        gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", timeout_seconds)
        body = (transfers,) if interface == "array" else (path.read_text(), "text/csv")
        status, report = gateway.send_request("POST", "/v1/transfers", *body)
        if status != 200:
            return None
        return report if interface == "array" else list(csv.DictReader(report.splitlines()))

    def interrupt_ledger():
        while client.get_status("T0").receipt is None and not has_returned.is_set():
            pass
        cluster.pause_replica("r0")
        has_returned.wait(TIMEOUT_SECONDS * generator.uniform(0.85, 1))
        cluster.resume_replica("r0")

    has_returned, outage = threading.Event(), threading.Thread(target=interrupt_ledger)
    outage.start()
    try:
        reports = submit_chain(TIMEOUT_SECONDS)
    finally:
        has_returned.set()
        outage.join()
    reports = reports or submit_chain(60)
    assert {report.get("outcome", report["status"]) for report in reports} == {"settled"}
    indexes = [int(report["transaction_id"].split(".")[1]) for report in reports]
    assert len(indexes) == len(transfers) and indexes == sorted(indexes)
