"""Once the history and every `spellings` file are lost, only the duplicate window shows a spelling."""

import shutil
from datetime import datetime, timezone

import pytest

from adversary.attack_support import count_events
from lemark import Transfer, UnavailableError
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.ledger_stages import LEDGER_STAGES, create_stage_factory, finish_upgrade
from support.programs import wait_until
from support.raw_client import RawClient

pytestmark = pytest.mark.parametrize("stage", LEDGER_STAGES)


@pytest.fixture
def start_cluster(stage, start_cluster, tmp_path):
    with create_stage_factory(stage, start_cluster, tmp_path / "cluster") as factory:
        yield factory


@pytest.fixture
def cluster_without_history(start_cluster, stage, archives):
    """Its first payment has the reference "rent "."""
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    raw_client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    assert raw_client.submit_batches(raw_client.sign_transfer("rent "))[0].receipts
    finish_upgrade(cluster, stage)
    submit_history(cluster.connect_client("bank01"), "later")
    wait_until_evicted(cluster)
    wait_until(lambda: not [*cluster.directory.glob(f"data/*/log/{1:020}.log")], "the first logs are removed")
    cluster.stop_all()
    for directory in [*cluster.directory.glob("data/*/history"), *archives]:
        shutil.rmtree(directory)
    for name in ("validator", *cluster.get_replica_names()):
        cluster.start_replica(name)
    return cluster


def submit_payment(cluster, reference, **client_options):
    transfer = Transfer(reference, "bank01", "bank02", 1, "EUR", datetime.now(timezone.utc))
    return cluster.connect_client("bank01", **client_options).submit_transfer(transfer)


def test_ledger_takes_new_payments(cluster_without_history):
    assert submit_payment(cluster_without_history, "new").is_settled


def test_normalized_retry_does_not_settle(cluster_without_history, stage):
    cluster = cluster_without_history
    assert submit_payment(cluster, "new").is_settled
    balance_options = ("balance", "--account=bank02", "--currency=EUR")
    expected_balance = cluster.run_json(*balance_options)["balance_minor"]
    names = cluster.get_replica_names()
    initial_count = count_events(cluster, names, "batch_refused_for_used_reference")
    if stage == "new":  # The duplicate window has the normalised reference, so the retry gets AM05.
        assert not submit_payment(cluster, "rent").is_settled
    else:  # No replica has the original's receipt, so the retry gets no answer.
        with pytest.raises(UnavailableError):
            submit_payment(cluster, "rent", timeout=5)
    if stage == "mixed":
        wait_until(
            lambda: count_events(cluster, names, "batch_refused_for_used_reference") > initial_count,
            "the retry is refused",
        )
    assert submit_payment(cluster, "after the retry").is_settled
    assert cluster.run_json(*balance_options)["balance_minor"] == expected_balance + 1
