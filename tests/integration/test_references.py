"""Replays, reused references and their spellings, on the command line, the gateway and the Python client."""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from urllib.parse import quote

import pytest

from lemark import InvalidArgumentError, Outcome, Transfer, UnavailableError, submitter
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1 import ledger_pb2
from support.gateway import Gateway
from support.governance import run_transfer
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.programs import wait_until
from support.raw_client import RawClient

WINDOW_SECONDS = 5


class CommandInterface:
    def __init__(self, cluster, directory):
        self.cluster = cluster

    def submit_transfer(self, reference, created_at=None):
        """Pays 1.00 from bank01 to bank02. Returns the transaction ID and is_replay."""
        options = ["--created-at", created_at.isoformat()] if created_at else []
        result = run_transfer(self.cluster, "bank01", "bank02", "--reference", reference, "--json", *options)
        if result.returncode:
            raise InvalidArgumentError(result.stderr)
        report = json.loads(result.stdout)
        return report["transaction_id"], report["is_replay"]

    def find_transaction(self, reference):
        report = self.cluster.run_json("status", "--member", "bank01", "--reference", reference)
        return report["transaction_id"]


class GatewayInterface:
    def __init__(self, cluster, directory):
        self.gateway = Gateway(cluster, "bank01", directory / "token")

    def submit_transfer(self, reference, created_at=None):
        body = {"reference": reference, "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
        body["created_at"] = created_at and created_at.isoformat()
        status, answer = self.gateway.send_request("POST", "/v1/transfers", body)
        if status == 400:
            raise InvalidArgumentError(answer["error"]["message"])
        assert answer["outcome"] == "settled"
        return answer["transaction_id"], answer["is_replay"]

    def find_transaction(self, reference):
        return self.gateway.send_request("GET", f"/v1/transfers/{quote(reference)}")[1]["transaction_id"]


class PythonInterface:
    def __init__(self, cluster, directory):
        self.client = cluster.connect_client("bank01")

    def submit_transfer(self, reference, created_at=None):
        answer = self.client.submit_transfer(Transfer(reference, "bank01", "bank02", 100, "EUR", created_at))
        assert answer.is_settled
        return str(answer.receipt.leaf.transaction_id), answer.is_replay

    def find_transaction(self, reference):
        return str(self.client.get_status(reference).receipt.leaf.transaction_id)


class AsyncPythonInterface(PythonInterface):
    def submit_transfer(self, reference, created_at):
        transfer = Transfer(reference, "bank01", "bank02", 100, "EUR", created_at)
        answer = self.client.submit_transfer_async(transfer).result()
        assert answer.is_settled
        return str(answer.receipt.leaf.transaction_id), answer.is_replay


INTERFACE_TYPES = [CommandInterface, GatewayInterface, PythonInterface]


@pytest.fixture(params=INTERFACE_TYPES)
def interface(request, shared_cluster, tmp_path):
    return request.param(shared_cluster, tmp_path)


def count_payments(cluster):
    return cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["sequence"]


@pytest.mark.parametrize("has_created_at", [False, True])
def test_repeated_request_says_that_it_is_a_replay(interface, has_created_at):
    arguments = (str(uuid.uuid4()), datetime.now(timezone.utc) if has_created_at else None)
    transaction_id, is_replay = interface.submit_transfer(*arguments)
    assert not is_replay
    assert interface.submit_transfer(*arguments) == (transaction_id, True)


def test_text_output_says_that_it_is_a_replay(shared_cluster):
    results = [run_transfer(shared_cluster, "bank01", "bank02", "--reference", "text") for _ in range(2)]
    assert ["REPLAY" in result.stdout.splitlines()[0] for result in results] == [False, True]


@pytest.mark.parametrize("has_created_at", [False, True])
def test_spellings_of_one_reference_are_one_payment(interface, has_created_at):
    uetr = str(uuid.uuid4())
    created_at = datetime.now(timezone.utc) if has_created_at else None
    transaction_id, _ = interface.submit_transfer(f"{uetr.upper()} ", created_at)
    unicode_spaces = "".join(chr(code) for code in range(32, 0x10000) if chr(code).isspace())
    for spelling in (uetr, uetr.upper(), f" {uetr}", f"\ufeff{uetr}\r\n", f"\t{uetr}\u200b{unicode_spaces}"):
        assert interface.submit_transfer(spelling, created_at) == (transaction_id, True)
        assert interface.find_transaction(spelling) == transaction_id


def test_letter_case_distinguishes_other_references_and_a_blank_one_is_refused(interface):
    reference = f"rent-{uuid.uuid4()}"
    assert interface.submit_transfer(reference)[0] != interface.submit_transfer(reference.upper())[0]
    with pytest.raises(InvalidArgumentError, match="reference"):
        interface.submit_transfer("  ")


@pytest.mark.parametrize("edit_spelling", [str.upper, "{} ".format])
def test_reference_stored_under_another_spelling_is_found(shared_cluster, interface, edit_spelling):
    reference = edit_spelling(str(uuid.uuid4()))
    raw_client = RawClient(shared_cluster, shared_cluster.wait_for_leader(), "bank01")
    assert raw_client.submit_batches(raw_client.sign_transfer(reference, amount_minor=100))[0].receipts
    original = shared_cluster.connect_client("bank02").get_status(reference, member="bank01").receipt
    assert original.transfer.reference == reference
    transaction_id = str(original.leaf.transaction_id)
    assert interface.find_transaction(reference) == transaction_id
    for created_at in (None, original.transfer.created_at):
        assert interface.submit_transfer(reference, created_at) == (transaction_id, True)


def submit_with_check(raw_client, batch):
    request = ledger_pb2.SubmitRequest(batch=batch, forward=True, reference_checks=["ANY_AGE"])
    return list(raw_client.send_requests([request]))[-1]


@pytest.mark.parametrize("pattern", ["{} ", "  {} ", "{:50}", "{:>40}", "UUID"])
def test_normalized_retry_of_a_reference_in_another_spelling_is_a_replay(shared_cluster, interface, pattern):
    reference = str(uuid.uuid4()) if pattern == "UUID" else uuid.uuid4().hex
    spelling = reference.upper() if pattern == "UUID" else pattern.format(reference)
    raw_client = RawClient(shared_cluster, shared_cluster.wait_for_leader(), "bank01")
    assert raw_client.submit_batches(raw_client.sign_transfer(spelling, amount_minor=100))[0].receipts
    original = shared_cluster.connect_client("bank01").get_status(spelling).receipt
    for name in shared_cluster.get_replica_names():
        reader = RawClient(shared_cluster, name, "bank01")
        wait_until(
            lambda: reader.start_call("GetSignedTransfer", index=original.index).exception() is None,
            f"the history of {name} has the original",
        )
    for text in (reference, f"{reference}   "):
        for created_at in (None, original.transfer.created_at):
            assert interface.submit_transfer(text, created_at) == (str(original.leaf.transaction_id), True)


def test_reuse_after_the_window_of_another_spelling_pays_once_in_either_spelling(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 600)
    raw_client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    interfaces = {
        (f"{kind.__name__}{len(suffix)}", suffix): kind(cluster, tmp_path)
        for kind in INTERFACE_TYPES
        for suffix in ("", " ")
    }
    expiry_time = time.time() + WINDOW_SECONDS
    old_time = datetime.fromtimestamp(expiry_time - 600, timezone.utc)
    encoded = [
        encode_transfer("bank01", Transfer(f"{reference} ", "bank01", "bank02", 100, "EUR"), old_time)
        for reference, _ in interfaces
    ]
    batch = sign_batch(raw_client.configuration.origin, "bank01", raw_client.key, encoded)
    assert raw_client.submit_batches(batch)[0].receipts
    time.sleep(max(0, expiry_time + 1 - time.time()))
    PythonInterface(cluster, None).submit_transfer("advances the ledger time")

    for (reference, suffix), interface in interfaces.items():
        old_id, new_time = interface.find_transaction(f"{reference} "), datetime.now(timezone.utc)
        new_id, is_replay = interface.submit_transfer(reference + suffix, new_time)
        assert not is_replay
        for spelling in (f"{reference} ", reference):
            for created_at in (new_time, None):
                assert interface.submit_transfer(spelling, created_at) == (new_id, True)
            assert interface.find_transaction(spelling) == new_id
        assert interface.submit_transfer(f"{reference} ", old_time) == (old_id, True)
    assert count_payments(cluster) == 2 * len(interfaces) + 1


def test_origin_refuses_only_a_batch_whose_reference_has_another_use(shared_cluster):
    for name in shared_cluster.get_replica_names():
        raw_client, reference = RawClient(shared_cluster, name, "bank01"), str(uuid.uuid4())
        batch = raw_client.sign_transfer(reference)
        assert [submit_with_check(raw_client, batch).receipts[0].is_replay for _ in range(2)] == [False, True]
        response = submit_with_check(raw_client, raw_client.sign_transfer(reference))
        assert [used.offset for used in response.used_references] == [0] and not response.receipts
    request = ledger_pb2.SubmitRequest(batch=batch, forward=True, reference_checks=["NONE"] * 2)
    assert "2 elements for 1 transfers" in next(raw_client.send_requests([request])).error.message


def test_new_payments_need_no_archive_and_archived_ones_pay_once(start_cluster, archives, tmp_path):
    cluster = start_cluster(
        format_directories_option(archives), "--duplicate-window", 2 * WINDOW_SECONDS, settings=SMALL_HISTORY
    )
    client, old_reference = cluster.connect_client("bank01"), str(uuid.uuid4())
    interfaces = [kind(cluster, tmp_path) for kind in INTERFACE_TYPES]
    old_id, _ = interfaces[0].submit_transfer(old_reference)
    submit_history(client, "old")
    time.sleep(2 * WINDOW_SECONDS + 1)
    submit_history(client, "recent")
    wait_until_evicted(cluster)
    wait_until(lambda: not [*cluster.directory.glob(f"data/*/log/{1:020}.log")], "the first logs are removed")
    payment_count = count_payments(cluster)

    for archive in archives:
        archive.rename(archive.with_suffix(".offline"))
    for interface in interfaces:
        for reference in (uuid.uuid4().hex, str(uuid.uuid4())):
            assert not interface.submit_transfer(reference)[1]
        assert not interface.submit_transfer(str(uuid.uuid4()), datetime.now(timezone.utc))[1]
    options = ("--reference", old_reference, "--created-at", datetime.now(timezone.utc).isoformat())
    assert run_transfer(cluster, "bank01", "bank02", *options, "--timeout", 1).returncode != 0

    for archive in archives:
        archive.with_suffix(".offline").rename(archive)
    for interface in interfaces:
        assert interface.submit_transfer(old_reference, datetime.now(timezone.utc)) == (old_id, True)
    assert count_payments(cluster) == payment_count + 3 * len(interfaces)


def test_reference_from_before_the_window_is_an_error_with_both_ways_forward(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", WINDOW_SECONDS)
    interfaces = {kind.__name__: kind(cluster, tmp_path) for kind in INTERFACE_TYPES}
    ids = {reference: interface.submit_transfer(reference)[0] for reference, interface in interfaces.items()}
    time.sleep(WINDOW_SECONDS + 1)
    client = cluster.connect_client("bank01")
    for reference, interface in interfaces.items():
        created_at = client.get_status(reference).receipt.transfer.created_at
        message = f"transaction {ids[reference]},.*created.at {created_at:%FT%T}.*new reference"
        with pytest.raises(InvalidArgumentError, match=message):
            interface.submit_transfer(reference)
        assert interface.submit_transfer(reference, created_at) == (ids[reference], True)
        new_id, is_replay = interface.submit_transfer(reference, datetime.now(timezone.utc))
        assert not is_replay and interface.find_transaction(reference) == new_id != ids[reference]
    assert count_payments(cluster) == 2 * len(interfaces)


def test_uuid_with_a_new_time_pays_once_at_any_age(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 60)
    client = cluster.connect_client("bank01")
    interfaces = [kind(cluster, tmp_path) for kind in (*INTERFACE_TYPES, AsyncPythonInterface)]
    expiry_time = time.time() + 2 * WINDOW_SECONDS
    created_at = datetime.fromtimestamp(expiry_time - 60, timezone.utc)
    same, other = (
        Transfer(str(uuid.uuid4()), "bank01", "bank02", amount, "EUR", created_at) for amount in (100, 101)
    )
    same_id, other_id = (
        str(answer.receipt.leaf.transaction_id) for answer in client.submit_transfers([same, other])
    )
    changed = Transfer(other.reference, "bank01", "bank02", 102, "EUR", datetime.now(timezone.utc))
    assert client.submit_transfer(changed).receipt.transfer.outcome == Outcome.DUPLICATE
    for start_time in (0, expiry_time + 1):
        time.sleep(max(0, start_time - time.time()))
        for interface in interfaces:
            assert interface.submit_transfer(same.reference, datetime.now(timezone.utc)) == (same_id, True)
    for interface in interfaces:
        with pytest.raises(InvalidArgumentError, match=f"transaction {other_id}, with other content"):
            interface.submit_transfer(other.reference, datetime.now(timezone.utc))
    assert count_payments(cluster) == 2


def test_uuid_with_other_content_is_rejected_on_every_interface(shared_cluster, tmp_path):
    client = shared_cluster.connect_client("bank01")
    reference = str(uuid.uuid4())
    assert client.submit_transfer(Transfer(reference, "bank01", "bank02", 101, "EUR")).is_settled
    payment_count = count_payments(shared_cluster)
    now = datetime.now(timezone.utc)
    changed = Transfer(reference, "bank01", "bank02", 100, "EUR", now)
    for answer in (client.submit_transfer(changed), client.submit_transfer_async(changed).result()):
        assert answer.receipt.transfer.outcome == Outcome.DUPLICATE
    options = ("--reference", reference, "--created-at", now.isoformat())
    assert "AM05" in run_transfer(shared_cluster, "bank01", "bank02", *options).stdout
    body = {"reference": reference, "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
    gateway = GatewayInterface(shared_cluster, tmp_path).gateway
    answer = gateway.send_request("POST", "/v1/transfers", body | {"created_at": now.isoformat()})[1]
    assert "AM05" in answer.values()
    assert count_payments(shared_cluster) == payment_count


def test_concurrent_uses_of_a_uuid_with_different_times_pay_once(shared_cluster, tmp_path):
    interfaces = [kind(shared_cluster, tmp_path) for kind in (*INTERFACE_TYPES, AsyncPythonInterface)] * 2

    def submit_now(interface, reference):
        return interface.submit_transfer(reference, datetime.now(timezone.utc))

    with ThreadPoolExecutor(len(interfaces)) as pool:
        for _ in range(5):
            answers = sorted(pool.map(submit_now, interfaces, [str(uuid.uuid4())] * len(interfaces)))
            assert answers == [(answers[0][0], index > 0) for index in range(len(interfaces))]


def test_no_transfer_passes_one_that_waits_for_a_lookup(shared_cluster, tmp_path):
    def list_references():
        return [pattern.format(uuid.uuid4()) for pattern in ("{}", "a{}", "b{} ", "c{}") * 5]

    now, client = datetime.now(timezone.utc), shared_cluster.connect_client("bank01")
    fields = {"creditor_account": "bank02", "amount": "1", "currency": "EUR", "created_at": now.isoformat()}
    _, answers = Gateway(shared_cluster, "bank01", tmp_path / "token").send_request(
        "POST", "/v1/transfers", [{"reference": reference, **fields} for reference in list_references()]
    )
    indexes = [int(answer["transaction_id"].split(".")[1]) for answer in answers]
    transfers = [Transfer(reference, "bank01", "bank02", 1, "EUR", now) for reference in list_references()]
    indexes += [item.result().receipt.index for item in list(map(client.submit_transfer_async, transfers))]
    assert indexes == sorted(indexes)


def test_python_list_without_times_pays_each_reference_once(shared_cluster):
    transfers = [Transfer(f"list-{index}", "bank01", "bank02", 1, "EUR") for index in range(1500)]
    clients = [shared_cluster.connect_client("bank01") for _ in range(3)]
    payment_count = count_payments(shared_cluster)
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda client: client.submit_transfers(transfers), clients))
    for answers in zip(*results):
        assert answers[0].is_settled and len({answer.receipt.index for answer in answers}) == 1
    assert count_payments(shared_cluster) == payment_count + len(transfers)


def test_python_attempt_that_is_delayed_beyond_the_window_of_another_pays_once(start_cluster, monkeypatch):
    cluster = start_cluster("--duplicate-window", 60)
    interface = PythonInterface(cluster, None)
    expiry_time = time.time() + WINDOW_SECONDS
    original_ids = []

    def sign_after_delay(*arguments):
        if not original_ids:
            created_at = datetime.fromtimestamp(expiry_time - 60, timezone.utc)
            original_ids.append(CommandInterface(cluster, None).submit_transfer("late", created_at)[0])
            time.sleep(expiry_time + 1 - time.time())
        return sign_batch(*arguments)

    monkeypatch.setattr(submitter, "sign_batch", sign_after_delay)
    assert interface.submit_transfer("late") == (*original_ids, True)
    assert count_payments(cluster) == 1


@pytest.mark.parametrize("interface_type", [GatewayInterface, PythonInterface])
def test_only_one_of_several_identical_concurrent_requests_is_no_replay(
    shared_cluster, tmp_path, interface_type
):
    interfaces = [interface_type(shared_cluster, tmp_path) for _ in range(4)]
    with ThreadPoolExecutor(len(interfaces)) as pool:
        for _ in range(20):
            arguments = (uuid.uuid4().hex, datetime.now(timezone.utc))
            futures = [pool.submit(interface.submit_transfer, *arguments) for interface in interfaces]
            answers = sorted(future.result() for future in futures)
            assert answers == [(answers[0][0], index > 0) for index in range(len(interfaces))]


def test_identical_transfers_at_two_followers_have_one_original(cluster):
    leader = cluster.wait_for_leader()
    clients = [RawClient(cluster, name, "bank01") for name in cluster.get_replica_names() if name != leader]
    for index in range(20):
        transfer = Transfer(f"same-{index}", "bank01", "bank02", 1, "EUR")
        encoded = encode_transfer("bank01", transfer, datetime.now(timezone.utc))
        batches = [sign_batch(item.configuration.origin, "bank01", item.key, [encoded]) for item in clients]
        streams = [
            client.send_requests([ledger_pb2.SubmitRequest(batch=batch, forward=True)])
            for client, batch in zip(clients, batches)
        ]
        assert sorted(list(stream)[-1].receipts[0].is_replay for stream in streams) == [False, True]


@pytest.mark.parametrize("is_executed_by_other_call", [False, True])
def test_retry_after_a_lost_answer_knows_which_call_executed(
    shared_cluster, monkeypatch, is_executed_by_other_call
):
    arguments = (uuid.uuid4().hex, datetime.now(timezone.utc))

    def lose_answer(*batch_arguments):
        monkeypatch.undo()
        if is_executed_by_other_call:
            CommandInterface(shared_cluster, None).submit_transfer(*arguments)
        submitter.Submitter._send_batch(*batch_arguments)
        raise UnavailableError("the answer is lost")

    monkeypatch.setattr(submitter.Submitter, "_send_batch", lose_answer)
    assert PythonInterface(shared_cluster, None).submit_transfer(*arguments)[1] == is_executed_by_other_call
