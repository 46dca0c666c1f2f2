"""Raw submissions whose reference is used after their `lookup_index`."""

from datetime import timedelta
from uuid import uuid4

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import SubmitRequest
from support.payments import get_current_time
from support.raw_client import RawClient


def create_batch_request(client, references, created_at, **fields):
    transfers = (Transfer(reference, client.party, "bank02", 1, "EUR") for reference in references)
    records = [encode_transfer(client.party, transfer, created_at) for transfer in transfers]
    batch = sign_batch(client.configuration.origin, client.party, client.key, records)
    return SubmitRequest(batch=batch, forward=True, **fields)


def get_status(client, reference):
    return client.start_call("GetStatus", reference={"member": client.party, "reference": reference}).result()


def send_stale_batch_and_duplicate(cluster, name):
    """Returns the final responses by request ID: 0 for the stale batch, and 1 for the later duplicate."""
    client, reference, now = RawClient(cluster, name, "bank01"), str(uuid4()), get_current_time()
    lookup_index = get_status(client, reference).commit_index
    original = create_batch_request(client, [reference], now - timedelta(seconds=10))
    assert list(client.send_requests([original]))[-1].receipts
    request = create_batch_request(client, [reference, f"funding-{name}"], now, lookup_index=lookup_index)
    duplicate = create_batch_request(client, [reference], now + timedelta(milliseconds=1), request_id=1)
    request.further_requests.append(duplicate)
    return {item.request_id: item for item in client.send_requests([request]) if item.is_final}
