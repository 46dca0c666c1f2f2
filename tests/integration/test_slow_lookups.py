"""The Python client keeps the answers of lookups that together outlast its timeout."""

import uuid

from lemark import Transfer
from support.history import SMALL_HISTORY, wait_until_evicted
from support.payments import get_current_time, wait_for_window_to_pass
from support.s3_mock import start_s3_cluster

SETTINGS = SMALL_HISTORY | {
    "history.segment_entry_count": 512,
    "history.scrub_interval_ms": 10000,
    "segment_bytes": 65536,
    "snapshot_interval_entry_count": 1000,
}


def test_list_of_archived_uuids_gets_its_receipts(s3_mock, start_cluster, monkeypatch):
    """The lookups take about 15 s."""

    def start_with_short_window(*options):
        return start_cluster(*options, "--duplicate-window", 3, settings=SETTINGS)

    cluster = start_s3_cluster(s3_mock, start_with_short_window, monkeypatch)
    client, transfers = cluster.connect_client("bank01"), []
    for _ in range(30):
        now = get_current_time()
        transfers += [Transfer(str(uuid.uuid4()), "bank01", "bank02", 1, "EUR", now) for _ in range(100)]
        client.submit_transfers(transfers[-100:])
    wait_until_evicted(cluster)
    wait_for_window_to_pass(cluster)
    s3_mock.read_delay_seconds = 0.3
    answers = cluster.connect_client("bank01", timeout=10).submit_transfers(transfers[:260])
    assert all(answer.is_settled for answer in answers)
