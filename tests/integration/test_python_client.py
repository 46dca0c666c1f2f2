"""The Python package against a running cluster."""

import asyncio
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from dataclasses import replace
from datetime import timedelta
from decimal import Decimal
from shutil import copytree

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import lemark
from lemark import Operation, Outcome, Status, Transfer
from lemark.answer_future import AnswerFuture
from support.payments import create_transfers, get_current_time
from support.programs import SOURCE_DIRECTORY, run_lemark_json


@pytest.fixture(scope="module")
def client(shared_cluster):
    return shared_cluster.connect_client("bank01")


def test_receipts_of_a_batch_verify_in_the_cpp_verifier(client, shared_cluster, tmp_path):
    answers = client.submit_transfers(create_transfers("batch", 3000, currency="GBP", payload=b"x" * 1000))
    assert [answer.receipt.transfer.debtor_sequence for answer in answers] == list(range(1, 3001))
    assert client.get_balance("bank01", "GBP").balance_minor == -3000 * 3001 // 2
    for index in (0, 1500, 2999):
        (tmp_path / "receipt").write_text(answers[index].receipt.format_text(), "utf-8")
        report = run_lemark_json(
            "receipt", "verify", tmp_path / "receipt", "--genesis", shared_cluster.genesis_path
        )
        assert report["reference"] == f"batch{index}"


def test_retry_without_a_time_returns_the_original(client):
    transfer = Transfer("no time", "bank01", "bank02", 1250, "EUR")
    with ThreadPoolExecutor(8) as executor:
        receipt, *other_receipts = (
            answer.receipt for answer in executor.map(client.submit_transfer, [transfer] * 16)
        )
    assert receipt.is_settled and {other.leaf for other in other_receipts} == {receipt.leaf}
    assert client.get_status("no time").receipt.leaf == receipt.leaf
    assert client.get_transaction_status(receipt.leaf.transaction_id).receipt.leaf == receipt.leaf
    assert (
        client.get_transaction_status(f"{receipt.leaf.transaction_id.term + 1}.{receipt.index}").status
        == Status.INVALID
    )
    duplicate = client.submit_transfer(replace(transfer, amount_minor=1)).receipt.transfer
    assert (duplicate.outcome.reason_code, duplicate.detail) == ("AM05", receipt.index)


def test_old_transfer_expires_and_unfunded_account_is_rejected(client):
    old_time = get_current_time() - timedelta(days=30)
    answers = client.submit_transfers(
        [
            Transfer("old", "bank01", "bank02", 1, "EUR", old_time),
            Transfer("open", "bank01/new", "", 0, "EUR", operation=Operation.OPEN_ACCOUNT),
            Transfer("overdraft", "bank01/new", "bank02", 1, "EUR"),
        ]
    )
    assert answers[0].status == client.get_status("old", old_time).status == Status.EXPIRED
    assert answers[1].is_settled and answers[2].receipt.transfer.outcome == Outcome.INSUFFICIENT_FUNDS


@pytest.mark.parametrize(
    "change",
    [
        {"amount_minor": 12.5},
        {"amount_minor": -1},
        {"reference": "é"},
        {"currency": "eur"},
        {"payload": "text"},
        {"created_at": get_current_time().replace(tzinfo=None)},
    ],
)
def test_one_malformed_transfer_stops_the_whole_list(client, change):
    transfers = create_transfers("malformed", 2000)
    with pytest.raises(lemark.InvalidArgumentError):
        client.submit_transfers([*transfers[:-1], replace(transfers[-1], **change)])
    assert client.get_status("malformed0").status == Status.UNKNOWN


def test_amounts_convert_exactly(client):
    configuration = client.configuration
    assert (
        configuration.parse_amount("12.5", "EUR")
        == configuration.parse_amount(Decimal("1.25E+3"), "JPY")
        == 1250
    )
    assert configuration.format_amount(-5, "EUR") == "-0.05"
    for amount in (12.5, "12.505", "1,250", "-1", Decimal("NaN")):
        with pytest.raises(lemark.InvalidArgumentError):
            configuration.parse_amount(amount, "EUR")


def test_access_errors(client, shared_cluster):
    with pytest.raises(lemark.PermissionDeniedError):
        client.get_balance("bank02", "EUR")
    with pytest.raises(lemark.NotFoundError):
        client.get_balance("bank01/absent", "EUR")
    verifier = lemark.Verifier.load_files(shared_cluster.genesis_path)
    with lemark.Client(verifier, "bank01", Ed25519PrivateKey.generate()) as unknown_client:
        with pytest.raises(lemark.PermissionDeniedError):
            unknown_client.submit_transfers(create_transfers("unknown key", 1))


def test_submissions_survive_a_paused_and_a_killed_leader(cluster):
    client = cluster.connect_client("bank01")
    first_leader = cluster.wait_for_leader()
    client.submit_transfers(create_transfers("a", 100))
    cluster.pause_replica(first_leader)
    assert all(answer.is_settled for answer in client.submit_transfers(create_transfers("b", 100)))
    cluster.resume_replica(first_leader)
    cluster.wait_until_healthy()
    second_leader = cluster.wait_for_leader()
    futures = [client.submit_transfer_async(transfer) for transfer in create_transfers("c", 5000)]
    cluster.kill_replicas(second_leader)
    assert all(future.result().is_settled for future in futures)
    assert client.get_balance("bank01", "EUR").sequence == 5200

    cluster.stop_all()
    with pytest.raises(lemark.UnavailableError, match="timed out"):
        cluster.connect_client("bank01", timeout=0.3).submit_transfers(create_transfers("d", 1))
    future = client.submit_transfer_async(create_transfers("e", 1)[0])
    client.close()
    assert isinstance(future.exception(), lemark.UnavailableError)


def test_future_works_with_the_standard_library(client):
    future = AnswerFuture()
    assert future.running() and not future.cancel() and wait([future], 0.01).not_done == {future}
    with pytest.raises(TimeoutError):
        future.result(0.01)

    async def submit_transfer(transfer):
        return await asyncio.wrap_future(client.submit_transfer_async(transfer))

    first, *others = create_transfers("future", 100)
    assert asyncio.run(submit_transfer(first)).is_settled
    futures = list(map(client.submit_transfer_async, others))
    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(lambda future: future.result().is_settled, [futures[-1]] * 4))
    assert set(as_completed(futures)) == set(futures)


def test_package_installs_with_its_types_and_its_command(client, shared_cluster, tmp_path):
    source, target = copytree(SOURCE_DIRECTORY / "sdk/python", tmp_path / "source"), tmp_path / "installed"
    options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--target", target]
    subprocess.run([sys.executable, "-m", "pip", "install", *options, source], check=True)
    assert (target / "lemark/py.typed").exists() and (target / "lemark/v1/ledger_pb2.pyi").exists()
    (tmp_path / "receipt").write_text(
        client.submit_transfers(create_transfers("installed", 1))[0].receipt.format_text(), "utf-8"
    )
    command = [target / "bin/lemark-verify", tmp_path / "receipt", "--genesis", shared_cluster.genesis_path]
    result = subprocess.run(command, env={"PYTHONPATH": target}, check=True, capture_output=True, text=True)
    assert result.stdout.startswith("SETTLED: transfer 'installed0', 0.01 EUR")


def test_config_file_resolves_paths_relative_to_itself(shared_cluster):
    path = shared_cluster.directory / "config" / "bank04-client.toml"
    path.write_text('name = "bank04"\ngenesis = "../genesis.toml"\nkey = "../keys/bank04.pem"\n')
    with lemark.Client.from_config(path) as client:
        answer = client.submit_transfer(Transfer("configured", "bank04", "bank03", 1, "JPY"))
    assert answer.receipt.transfer.outcome == Outcome.SETTLED
