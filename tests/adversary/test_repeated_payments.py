"""One of three replicas is `lemark-adversary`, and tries to pay UUIDs twice, or out of order."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import timedelta
from uuid import uuid4

import pytest
from attack_support import count_events, get_status, run_audit, start_adversary, transfer_leadership

from lemark import Transfer, UnavailableError
from lemark.transfer import MAX_BATCH_TRANSFER_COUNT, encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import SubmitRequest
from support.gateway import Gateway
from support.governance import run_transfer
from support.limited_link import LimitedLink
from support.payments import CSV_HEADER, get_current_time, prefer_replica, wait_for_window_to_pass
from support.programs import wait_until
from support.raw_client import RawClient

WINDOW_SECONDS = 10
PAYMENT_COUNT = 16


@contextmanager
def replace_by_adversary(cluster, attack):
    cluster.stop_replica("r1")
    cluster.expect_violation = True
    with start_adversary(cluster, "replica", "--replica", "r1", "--attack", attack):
        wait_until(lambda: get_status(cluster, "r1").is_healthy, "the adversary has joined")
        yield


def make_leader(cluster, name):
    def is_leader():
        transfer_leadership(cluster, name)
        return get_status(cluster, name).role == "leader"

    wait_until(is_leader, f"{name} leads")


def create_transfer(reference):
    return Transfer(reference, "bank01", "bank02", 100, "EUR", get_current_time())


def get_paid_amount(cluster):
    arguments = ("balance", "--account", "bank01", "--currency", "EUR", "--replica", "r0")
    return cluster.run_json(*arguments)["balance"]


def connect_to_adversary(cluster):
    client = cluster.connect_client("bank01")
    prefer_replica(client, "r1")
    return client


def pay_through_every_client(cluster, directory, references):
    """Each payment has a new client, which chooses its replicas itself, and the current time."""

    def format_csv(reference):
        return f"{CSV_HEADER}{reference},{get_current_time()},bank01,bank02,1.00,EUR\n"

    def pay_in_python(reference):
        assert cluster.connect_client("bank01").submit_transfer(create_transfer(reference)).is_settled

    def pay_by_command(reference):
        options = ("--reference", reference, "--created-at", get_current_time().isoformat())
        run_transfer(cluster, "bank01", "bank02", *options, "--receipt", directory / str(uuid4()), check=True)

    def pay_by_file(reference):
        path = directory / f"{uuid4()}.csv"
        path.write_text(format_csv(reference))
        cluster.run_command("submit", path, "--member", "bank01")

    def pay_by_gateway(reference):
        gateway = Gateway(cluster, "bank01", directory / str(uuid4()))
        status, report = gateway.send_request("POST", "/v1/transfers", format_csv(reference), "text/csv")
        assert status == 200, report

    clients = (pay_in_python, pay_by_command, pay_by_file, pay_by_gateway)
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(lambda pay, reference: pay(reference), clients * len(references), references))


def pay_without_normalizing(cluster, references):
    """As a client of release 1.0.0 does."""
    client = RawClient(cluster, "r0", "bank01")
    transfers = [encode_transfer("bank01", create_transfer(text), get_current_time()) for text in references]
    batch = sign_batch(client.configuration.origin, "bank01", client.key, transfers, 1)
    wait_until(
        lambda: list(client.send_requests([SubmitRequest(batch=batch, forward=True)]))[-1].receipts,
        "the batch has receipts",
    )


@pytest.mark.parametrize(
    "attack, leader",
    [
        ("ignore_reference_checks", "r0"),
        ("deny_used_references", "r0"),
        ("deny_used_references", "r1"),
        ("report_false_skips", "r0"),
    ],
)
def test_retry_after_the_window_is_a_replay(start_cluster, tmp_path, attack, leader):
    cluster = start_cluster("--duplicate-window", WINDOW_SECONDS, settings={"election_timeout_ms": 1000})
    references = [str(uuid4()) for _ in range(PAYMENT_COUNT)]
    half_count = PAYMENT_COUNT // 2
    with replace_by_adversary(cluster, attack):
        make_leader(cluster, leader)
        pay_without_normalizing(cluster, [*references[:half_count], *map(str.upper, references[half_count:])])
        wait_for_window_to_pass(cluster)
        pay_through_every_client(cluster, tmp_path, references)
        assert connect_to_adversary(cluster).submit_transfer(create_transfer(references[0])).is_replay
        assert count_events(cluster, ["r1"], f"attempted_{attack}") > 0
        assert get_paid_amount(cluster) == f"-{PAYMENT_COUNT}.00"


def test_false_skips_neither_stop_nor_reorder_new_payments(cluster, tmp_path):
    with replace_by_adversary(cluster, "report_false_skips"):
        pay_through_every_client(cluster, tmp_path, [str(uuid4()) for _ in range(PAYMENT_COUNT)])
        transfers = [create_transfer(str(uuid4())) for _ in range(3000)]
        answers = connect_to_adversary(cluster).submit_transfers(transfers)
        indexes = [answer.receipt.index for answer in answers]
        assert indexes == sorted(indexes) and not any(answer.is_replay for answer in answers)
        assert count_events(cluster, ["r1"], "false_skip_reported") > 0
        assert get_paid_amount(cluster) == f"-{PAYMENT_COUNT + len(transfers)}.00"


def test_leader_cannot_reorder_a_stream(start_cluster):
    """It delays the first batch, which starts with a UUID, and orders the second at once."""
    cluster = start_cluster("--duplicate-window", 10, settings={"election_timeout_ms": 2000})
    with replace_by_adversary(cluster, "delay_checked_batches"):
        make_leader(cluster, "r1")
        references = [str(uuid4()), *(f"later {index}" for index in range(MAX_BATCH_TRANSFER_COUNT))]
        transfers = [Transfer(reference, "bank01", "bank02", 1, "EUR") for reference in references]
        answers = connect_to_adversary(cluster).submit_transfers(transfers)
        assert count_events(cluster, ["r1"], "checked_batch_delayed") > 0
        assert answers[0].receipt.index < answers[-1].receipt.index


def test_leader_that_delays_two_attempts_pays_once(start_cluster):
    """It orders each attempt shortly before it expires, so the second follows the first one's window."""
    cluster = start_cluster("--duplicate-window", 60, settings={"election_timeout_ms": 2000})
    command_reference, python_reference = str(uuid4()), str(uuid4())

    def send_by_command(created_at):
        options = ("--reference", command_reference, "--created-at", created_at.isoformat(), "--timeout", 5)
        run_transfer(cluster, "bank01", "bank02", *options)

    def send_in_python(created_at):
        transfer = Transfer(python_reference, "bank01", "bank02", 1000, "EUR", created_at)
        with suppress(UnavailableError):
            cluster.connect_client("bank01", timeout=5).submit_transfer(transfer)

    def has_expired(created_at):
        run_transfer(cluster, "bank03", "bank04", "--reference", uuid4().hex, "--timeout", 3)
        return get_current_time() > created_at + timedelta(seconds=60)

    with replace_by_adversary(cluster, "delay_checked_batches"), ThreadPoolExecutor(4) as pool:
        make_leader(cluster, "r1")
        times = [get_current_time() - timedelta(seconds=age) for age in (49, 43)]
        calls = [pool.submit(send, time) for send in (send_by_command, send_in_python) for time in times]
        for call in calls:
            call.result()
        assert count_events(cluster, ["r1"], "checked_batch_delayed") > 0
        wait_until(lambda: has_expired(times[1]), "the second attempts have expired")
        assert get_paid_amount(cluster) in ("0.00", "-1.00", "-10.00", "-11.00")
    cluster.stop_all()
    assert run_audit(cluster, cluster.directory / "data/r0")["problems"] == []


def withhold_batches(patch, batches):
    """Keeps each signed batch of the Python client instead of sending it, as a bad origin can."""

    def withhold_batch(connections, replica, request, *arguments):
        batches.append(request.batch)
        raise InterruptedError

    patch.setattr("lemark.submitter.SubmitStream", withhold_batch)


def test_lagging_replica_cannot_repeat_a_uuid_that_has_committed(start_cluster, monkeypatch):
    """The original is unchecked and backdated, so it leaves the window before the retry executes."""
    window = timedelta(seconds=60)
    cluster = start_cluster("--duplicate-window", window.seconds, settings={"election_timeout_ms": 4000})
    batches = []
    with LimitedLink() as link:
        link.limit_input(cluster, "r2")
        link.limit_output(cluster, "r2")
        with replace_by_adversary(cluster, "deny_used_references"):
            make_leader(cluster, "r0")
            client, origin = cluster.connect_client("bank01"), RawClient(cluster, "r0", "bank01")
            run_transfer(cluster, "bank03", "bank04", check=True)
            cluster.wait_until_healthy()
            link.delay_seconds = 8
            created_at = get_current_time() - window + timedelta(seconds=15)
            original = replace(create_transfer(str(uuid4())), created_at=created_at)
            encoded = encode_transfer("bank01", original, created_at)
            batch = sign_batch(origin.configuration.origin, "bank01", origin.key, [encoded])
            assert list(origin.send_requests([SubmitRequest(batch=batch, forward=True)]))[-1].receipts
            time.sleep(1)  # The age of a barrier that a check may use.
            with monkeypatch.context() as patch, suppress(InterruptedError):
                withhold_batches(patch, batches)
                prefer_replica(client, "r2")
                client.submit_transfer(replace(original, created_at=get_current_time()))
            link.delay_seconds = 0
            time.sleep(max(0, (created_at + window - get_current_time()).total_seconds() + 1))
            run_transfer(cluster, "bank03", "bank04", check=True)
            for batch in batches:
                requests = [SubmitRequest(batch=batch, forward=True)]
                list(RawClient(cluster, "r1", "bank01").send_requests(requests))
            assert get_paid_amount(cluster) == "-1.00"
        cluster.stop_all()
