"""Seven replicas are lost twice under load, while gateways, payment files and feeds keep running."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

import lemark
from fault.bank_systems import (
    PAYEE,
    REQUEST_TIMEOUT_SECONDS,
    CommandLineConsumer,
    FilePayer,
    GatewayConsumer,
    GatewayPayer,
    PythonConsumer,
)
from support.gateway import Gateway
from support.programs import run_lemark_json, wait_until
from support.recovery import recover_ledger


@contextmanager
def run_repeatedly(actions):
    """Runs each action in a loop. Yields a function that waits until each has succeeded three more times."""
    is_stopped, success_counts = threading.Event(), [0] * len(actions)

    def run_loop(index):
        while not is_stopped.wait(0.1):
            success_counts[index] += actions[index]()

    def has_reached(expected_counts):
        for future in futures:
            if future.done():
                future.result()
        return all(count >= expected for count, expected in zip(success_counts, expected_counts))

    def wait_for_progress():
        expected_counts = [count + 3 for count in success_counts]
        wait_until(lambda: has_reached(expected_counts), "every bank system has made progress")

    with ThreadPoolExecutor(len(actions)) as executor:
        futures = [executor.submit(run_loop, index) for index in range(len(actions))]
        try:
            yield wait_for_progress
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def wait_for_valid_verdict(cluster):
    def is_valid():
        report = cluster.run_json("validator", "status", check=False)
        assert report["verdict"] != "invalid", report
        return report["verdict"] == "valid"

    wait_until(is_valid, "the live validator reports `valid`")


def list_lost_ids(cluster, receipt_texts, verifiers):
    """Returns the IDs that had a receipt but are not in the ledger. The last verifier must refuse those."""
    client, lost_ids = cluster.connect_client("bank01"), set()
    for text in receipt_texts:
        receipts = [try_verify_receipt(verifier, text) for verifier in verifiers]
        receipt = next(filter(None, receipts))
        answer = client.get_transaction_status(receipt.leaf.transaction_id)
        if answer.status == lemark.Status.COMMITTED:
            assert answer.receipt.leaf_bytes == receipt.leaf_bytes
        else:
            assert answer.status == lemark.Status.INVALID and receipts[-1] is None
            lost_ids.add(str(receipt.leaf.transaction_id))
    return lost_ids


def try_verify_receipt(verifier, text):
    try:
        return verifier.verify_receipt(text)
    except lemark.VerificationError:
        return None


@pytest.mark.parametrize("are_survivors_stale", [True, False])
def test_banks_book_each_payment_once_across_two_disasters(start_cluster, tmp_path, are_survivors_stale):
    settings = {"history.segment_entry_count": 128, "snapshot_interval_entry_count": 400}
    cluster = start_cluster(replicas=7, settings={**settings, "segment_bytes": 1 << 18})
    data_directory = cluster.directory / "data"
    payer_gateway, payee_gateway = (
        Gateway(cluster, member, tmp_path / f"{member}.token", "--timeout", REQUEST_TIMEOUT_SECONDS)
        for member in ("bank01", PAYEE)
    )
    payers = [GatewayPayer(payer_gateway), FilePayer(cluster, tmp_path)]
    consumers = [
        CommandLineConsumer(cluster, tmp_path / "cursor"),
        GatewayConsumer(payee_gateway),
        PythonConsumer(cluster.connect_client(PAYEE, REQUEST_TIMEOUT_SECONDS)),
    ]
    actions = [payer.pay_new_transfers for payer in payers] + [consumer.read_feed for consumer in consumers]
    names, verifiers = cluster.get_replica_names(), [lemark.Verifier.load_files(cluster.genesis_path)]
    with run_repeatedly(actions) as wait_for_progress:
        wait_for_progress()
        for new_names in (["r7", "r8", "r9", "r10", "r11"], ["r12", "r13", "r14"]):
            # A majority of the disks holds every receipted entry.
            survivors = names[:2] if are_survivors_stale else names[: len(names) // 2 + 1]
            if are_survivors_stale:
                for name in survivors:
                    cluster.run_command("balance", "--account", PAYEE, "--currency", "EUR", "--replica", name)
                cluster.kill_replicas(*survivors)
                wait_for_progress()
                wait_for_progress()
            cluster.kill_replicas(*(set(names) - cluster.stopped_names))
            cluster.stop_all()
            recover_ledger(cluster, [data_directory / name for name in survivors], new_names)
            names = new_names
            verifiers.append(lemark.Verifier.load_files(cluster.genesis_path))
            wait_for_progress()
            wait_for_valid_verdict(cluster)

    lost_ids = list_lost_ids(cluster, payers[0].receipts, verifiers)
    assert bool(lost_ids) == are_survivors_stale
    for payer in payers:
        wait_until(payer.resubmit_transfers, "every transfer is resubmitted")
    references = sorted(payers[0].references + payers[1].references)
    assert cluster.connect_client(PAYEE).get_balance(PAYEE, "EUR").balance_minor == len(references)
    for consumer in consumers:
        wait_until(consumer.read_feed, "the feed is read to its end")
        assert sorted(reference for _, reference in consumer.bookings) == references
        assert consumer.bookings == consumers[0].bookings
        assert consumer.revocation_count == 2 or not are_survivors_stale

    cluster.stop_all()
    report = run_lemark_json("audit", "--genesis", cluster.genesis_path, data_directory)
    assert report["valid"] and not report["culprits"]
    assert lost_ids <= {transfer["transaction_id"] for transfer in report["lost_transfers"]}
