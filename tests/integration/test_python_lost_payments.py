"""A payment in a lost range fails alone in the Python client."""

import pytest

from lemark import LostEntriesError, Transfer, submission_queue
from support import lost_segment
from support.history import submit_history
from support.lost_segment import NAMES, reconcile_without_references, recover_without_segment
from support.payments import create_transfers


def test_lost_payment_fails_alone_in_its_list(start_cluster, tmp_path, monkeypatch):
    history = []

    def record_history(*arguments, **options):
        history.extend(submit_history(*arguments, **options))

    monkeypatch.setattr(lost_segment, "submit_history", record_history)
    archives = [tmp_path / "first", tmp_path / "second"]
    for archive in archives:
        archive.mkdir()
    cluster = recover_without_segment(start_cluster, archives, keeps_catalog=False)
    cluster.wait_until_healthy(*NAMES)
    reconcile_without_references(cluster)
    lost = next(transfer for transfer, receipt in history if receipt.index >= 100)
    lost_without_time = Transfer(lost.reference, "bank01", "bank02", 1, "EUR")
    intact = [transfer for transfer, _ in history[-10:]]
    monkeypatch.setattr(submission_queue, "MAX_BATCH_TRANSFER_COUNT", 8)
    client = cluster.connect_client("bank01")
    with pytest.raises(LostEntriesError) as caught:
        client.submit_transfers([lost, lost_without_time, *intact, *create_transfers("new", 20)])
    results = caught.value.results
    assert all(isinstance(result, LostEntriesError) for result in results[:2])
    assert [(answer.is_settled, answer.is_replay) for answer in results[2:]] == [
        (True, index < len(intact)) for index in range(len(intact) + 20)
    ]
    with pytest.raises(LostEntriesError):
        client.get_status(lost.reference, lost.created_at)
