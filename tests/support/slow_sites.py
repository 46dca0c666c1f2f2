"""Helpers of the tests in which a site's responses to a client are slow."""

import time
import uuid

from lemark import Transfer


def create_transfers(transfer_count):
    """Upper-case UUIDs need lookups even at the first attempt."""
    return [Transfer(str(uuid.uuid4()).upper(), "bank01", "bank02", 1, "EUR") for _ in range(transfer_count)]


def connect_to_nearest_site(cluster):
    client = cluster.connect_client("bank01", timeout=30)
    for _ in range(10):
        client.submit_transfers(create_transfers(1))
        time.sleep(0.2)
    return client
