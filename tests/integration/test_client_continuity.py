"""Clients keep working across governance changes, a disaster recovery and half-open connections."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from lemark import Client, PermissionDeniedError, Transfer
from support.client_proxy import start_client_proxies
from support.gateway import Gateway
from support.governance import apply_change, generate_party_key, run_transfer, sign_proposal
from support.payments import CSV_HEADER, get_current_time
from support.programs import TIMEOUT_SECONDS, find_free_ports, run_lemark, wait_until
from support.recovery import back_up_replica, create_replica, finish_recovery, recover_ledger


def post_transfer(gateway, reference, currency="EUR"):
    body = {"reference": reference, "creditor_account": "bank02", "amount": "1.00", "currency": currency}
    status, answer = gateway.send_request("POST", "/v1/transfers", body)
    assert status == 200 and answer["outcome"] == "settled", answer
    return answer


def read_gateway_balance(gateway):
    status, answer = gateway.send_request("GET", "/v1/balances/EUR")
    assert status == 200, answer
    return answer["balance_minor"]


def start_without_peers(cluster, name):
    listen_address, closed_address = (f"127.0.0.1:{port}" for port in find_free_ports(2))
    routes = {f"peer_addresses.{peer}": closed_address for peer in {*cluster.get_replica_names()} - {name}}
    cluster.start_replica(name, {"peer_listen_address": listen_address, **routes})


def test_new_key_works_while_two_replicas_lack_its_rotation(start_cluster, tmp_path):
    cluster = start_cluster(replicas=5)
    for name in ("r0", "r1"):
        cluster.stop_replica(name)
    _, public_path = generate_party_key(tmp_path, "member", "bank01", "new")
    apply_change(cluster, "--rotate-key", public_path)
    (cluster.directory / "history.txt").unlink()
    for name in ("r0", "r1"):
        start_without_peers(cluster, name)
    shutil.copy(cluster.genesis_path, tmp_path)
    config_path = tmp_path / "client.toml"
    config_path.write_text(
        'genesis = "genesis.toml"\nkey = "new.pem"\nname = "bank01"\nstate_directory = "state"\n'
    )
    options = ["--config", config_path, "--currency", "EUR"]
    for index in range(6):
        run_lemark("transfer", *options, "--from", "bank01", "--to", "bank02", "--amount", "1.00")
        run_lemark("balance", *options, "--account", "bank01")
        with Client.from_config(config_path) as client:
            assert client.get_balance("bank01", "EUR").sequence == index + 1
    with pytest.raises(PermissionDeniedError):
        cluster.connect_client("bank01").get_balance("bank01", "EUR")


def test_new_member_and_currency_need_no_history_file(cluster, tmp_path):
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    key_path, public_path = generate_party_key(tmp_path, "member", "newbank")
    shutil.copy(key_path, cluster.directory / "keys")
    apply_change(cluster, "--add-currency", "CHF:2", "--debit-cap", "bank01:CHF=10.00")
    post_transfer(gateway, "franc", "CHF")
    apply_change(cluster, "--add", public_path)
    body = f"{CSV_HEADER}welcome,{get_current_time()},bank01,newbank,2.00,CHF\n"
    status, report = gateway.send_request("POST", "/v1/transfers", body, "text/csv")
    assert status == 200, report
    (cluster.directory / "history.txt").unlink(missing_ok=True)
    new_gateway = Gateway(cluster, "newbank", tmp_path / "token")
    run_transfer(cluster, "newbank", "bank02", currency="CHF", check=True)
    assert new_gateway.send_request("GET", "/v1/balances/CHF")[1]["balance"] == "1.00"


def test_running_clients_adopt_a_disaster_recovery(cluster, tmp_path):
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    client = cluster.connect_client("bank01")
    post_transfer(gateway, "kept")
    cluster.run_command("balance", "--account", "bank01", "--currency", "EUR", "--replica", "r0")
    cluster.stop_replica("r0")
    client.submit_transfers(Transfer(f"lost-{index}", "bank01", "bank02", 100, "EUR") for index in range(200))
    post_transfer(gateway, "lost")
    cluster.stop_all()
    with ThreadPoolExecutor() as pool:
        gateway_balance = pool.submit(read_gateway_balance, gateway)
        client_balance = pool.submit(client.get_balance, "bank01", "EUR")
        recover_ledger(cluster, [cluster.directory / "data" / "r0"], ["r3", "r4", "r5"])
        assert gateway_balance.result() == client_balance.result().balance_minor == -100
    assert not post_transfer(gateway, "lost")["is_replay"]
    assert client.submit_transfer(Transfer("lost-0", "bank01", "bank02", 100, "EUR")).is_settled
    assert read_gateway_balance(gateway) == -300


def test_gateway_adopts_a_recovery_that_is_prepared_again_for_the_same_replicas(cluster, tmp_path):
    gateway = Gateway(cluster, "bank02", tmp_path / "token", "--timeout", 2)
    client = cluster.connect_client("bank01")
    for backup_name in ("older", "newer"):
        receipt = client.submit_transfer(Transfer(backup_name, "bank01", "bank02", 100, "EUR")).receipt
        back_up_replica(cluster, "r0", tmp_path / backup_name, receipt.index)
    cursor = receipt.cursor
    cluster.stop_all()
    public_paths = [create_replica(cluster, f"r{3 + index}", f"site{index}") for index in range(3)]

    def write_history(source_name):
        (cluster.directory / "history.txt").unlink(missing_ok=True)
        proposal_path = cluster.directory / f"recovery-{source_name}.toml"
        run_lemark(
            *("recovery", "prepare", "--genesis", cluster.genesis_path, "--replica", *public_paths),
            *("--source", tmp_path / source_name, "--output", proposal_path),
            *("--data-directory", tmp_path / f"recovered-{source_name}"),
        )
        sign_proposal(cluster, proposal_path, ["governor1", "governor2"])
        assert finish_recovery(cluster, source_name).returncode == 0

    def read_status_code(feed_cursor):
        return gateway.send_request("GET", f"/v1/incoming-payments?cursor={feed_cursor}")[0]

    write_history("newer")
    wait_until(lambda: read_status_code(cursor + 1000) == 409, "the gateway adopts the first recovery")
    assert read_status_code(cursor) == 503
    write_history("older")
    wait_until(lambda: read_status_code(cursor) == 409, "the gateway reports the cursor as revoked")


def test_clients_replace_half_open_connections(cluster, tmp_path):
    with ExitStack() as stack:
        firewalls = start_client_proxies(stack, cluster).values()
        gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 15)
        client = cluster.connect_client("bank01", timeout=18)
        client.submit_transfer(Transfer("first", "bank01", "bank02", 100, "EUR"))
        for _ in firewalls:
            assert read_gateway_balance(gateway) == client.get_balance("bank01", "EUR").balance_minor
        for firewall in firewalls:
            firewall.generation += 1
        with ThreadPoolExecutor() as pool:
            gateway_answer = pool.submit(post_transfer, gateway, "second")
            assert client.submit_transfer(Transfer("third", "bank01", "bank02", 100, "EUR")).is_settled
            gateway_answer.result()
        assert read_gateway_balance(gateway) == -300
        cluster.stop_all()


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
