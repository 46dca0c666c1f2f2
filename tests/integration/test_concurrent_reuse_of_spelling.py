"""Concurrent calls with one reference and one created_at must pay once."""

import time
from concurrent.futures import ThreadPoolExecutor

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.payments import get_current_time
from support.raw_client import RawClient

DUPLICATE_WINDOW_SECONDS = 10


def create_transfer(reference):
    return Transfer(reference, "bank01", "bank03", 100, "EUR", get_current_time())


def test_concurrent_reuse_of_a_padded_reference_pays_once(start_cluster):
    """The first use has left the window by the clients' clocks, but not yet by ledger time."""
    cluster = start_cluster("--duplicate-window", DUPLICATE_WINDOW_SECONDS)
    raw_client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    clients = [cluster.connect_client("bank01") for _ in range(4)]
    encoded = encode_transfer("bank01", create_transfer("rent "), get_current_time())
    batch = sign_batch(raw_client.configuration.origin, "bank01", raw_client.key, [encoded])
    raw_client.submit_batches(batch)
    time.sleep(DUPLICATE_WINDOW_SECONDS + 0.3)
    transfer = create_transfer("rent ")
    with ThreadPoolExecutor(len(clients)) as pool:
        answers = list(pool.map(lambda client: client.submit_transfer(transfer), clients))
    assert sum(not answer.is_replay for answer in answers) == 1
    assert len({answer.receipt.index for answer in answers if answer.receipt.is_settled}) == 1
