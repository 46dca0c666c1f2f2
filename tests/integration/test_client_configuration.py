"""Clients learn configurations that none of their own requests has shown them."""

import shutil
import signal

from lemark import Client, Transfer
from support.gateway import Gateway
from support.governance import apply_change
from support.programs import TIMEOUT_SECONDS


def test_new_python_client_knows_a_currency_that_its_files_lack(cluster, tmp_path):
    apply_change(cluster, "--add-currency", "SEK:2", "--debit-cap", "SEK=1000.00")
    shutil.copy(cluster.genesis_path, tmp_path)
    shutil.copytree(cluster.directory / "keys", tmp_path / "keys")
    with Client.from_directory(tmp_path, "bank01") as client:
        assert client.configuration.parse_amount("12.50", "SEK") == 1250


def test_idle_clients_take_new_replicas_from_the_history_file(cluster, tmp_path):
    client, gateway = cluster.connect_client("bank01"), Gateway(cluster, "bank01", tmp_path / "token")
    gateway.process.send_signal(signal.SIGSTOP)
    try:
        for name in cluster.get_replica_names():
            cluster.stopped_names.add(name)
            cluster.run_command("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
    finally:
        gateway.process.send_signal(signal.SIGCONT)
    assert client.submit_transfer(Transfer("python", "bank01", "bank02", 100, "EUR")).is_settled
    body = {"reference": "gateway", "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
    assert gateway.send_request("POST", "/v1/transfers", body)[1]["outcome"] == "settled"
