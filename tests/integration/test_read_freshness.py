"""Every client sends the newest receipted index with its reads, so that no replica's lie makes them stale."""

import struct

import pytest

from lemark import UnavailableError
from support.gateway import Gateway
from support.programs import run_lemark, run_lemark_json

FILE_FORMAT = struct.Struct("=QQ")
FUTURE_INDEX = 10**9
TRANSFER = ("transfer", "--from", "bank01", "--to", "bank02", "--amount", "1", "--currency", "EUR")
BALANCE = ("balance", "--account", "bank01", "--currency", "EUR")


def find_index_file(state_directory):
    (path,) = state_directory.glob("*.index")
    return path


def read_saved_index(state_directory):
    return FILE_FORMAT.unpack(find_index_file(state_directory).read_bytes())[1]


def write_config(cluster, directory, extra_line=""):
    path = directory / "bank01.toml"
    key_path = cluster.directory / "keys/bank01.pem"
    path.write_text(f'genesis = "{cluster.genesis_path}"\nkey = "{key_path}"\nname = "bank01"\n{extra_line}')
    return path


def test_a_command_reads_no_older_state_than_an_earlier_command_saw(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    config = ("--config", write_config(shared_cluster, tmp_path))
    index = run_lemark_json(*TRANSFER, *config)["index"]
    assert read_saved_index(tmp_path / "lemark") >= index
    assert run_lemark_json(*BALANCE, *config)["commit_index"] >= index

    find_index_file(tmp_path / "lemark").write_bytes(FILE_FORMAT.pack(1, FUTURE_INDEX))
    assert run_lemark(*BALANCE, *config, "--timeout", 0.3, check=False).returncode != 0


def test_an_unusable_state_directory_causes_only_a_warning(shared_cluster, tmp_path):
    config_path = write_config(shared_cluster, tmp_path, 'state_directory = "bank01.toml/state"')
    assert "bank01.toml/state" in run_lemark(*TRANSFER, "--config", config_path).stderr


def test_the_gateway_saves_its_index_and_accepts_one_from_the_caller(shared_cluster, tmp_path):
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token", "--timeout", 3)
    transfer = {"reference": "fresh", "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
    index = gateway.send_request("POST", "/v1/transfers", transfer)[1]["index"]
    assert read_saved_index(shared_cluster.directory / "client-state") >= index
    assert gateway.send_request("GET", f"/v1/balances/EUR?min_commit_index={index}")[0] == 200
    assert gateway.send_request("GET", f"/v1/balances/EUR?min_commit_index={FUTURE_INDEX}")[0] == 503


def test_the_python_client_accepts_an_index_from_another_process(shared_cluster):
    index = shared_cluster.run_json(*TRANSFER)["index"]
    client = shared_cluster.connect_client("bank01", timeout=3)
    client.raise_commit_index(index)
    assert client.get_balance("bank01", "EUR").commit_index >= client.commit_index == index
    receipt = client.read_transfers(index - 1).receipts[0]
    client.raise_commit_index(FUTURE_INDEX)
    with pytest.raises(UnavailableError):
        client.get_balance("bank01", "EUR")
    with pytest.raises(UnavailableError):
        client.get_payload(receipt)
