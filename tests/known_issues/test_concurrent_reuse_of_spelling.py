"""Concurrent calls with one reference and one created_at must pay once."""

import time

import pytest

from lemark import Transfer, references
from lemark.transfer import encode_transfer, sign_batch
from support.payments import get_current_time
from support.raw_client import RawClient

pytestmark = pytest.mark.own_assertion

DUPLICATE_WINDOW_SECONDS = 10


def create_transfer(reference):
    return Transfer(reference, "bank01", "bank03", 100, "EUR", get_current_time())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a second attempt has no condition")
def test_concurrent_reuse_of_a_padded_reference_pays_once(start_cluster, monkeypatch):
    """The other call runs between the first call's lookup and its second attempt."""
    cluster = start_cluster("--duplicate-window", DUPLICATE_WINDOW_SECONDS)
    raw_client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    client, other_client = (cluster.connect_client("bank01") for _ in range(2))
    encoded = encode_transfer("bank01", create_transfer("rent "), get_current_time())
    batch = sign_batch(raw_client.configuration.origin, "bank01", raw_client.key, [encoded])
    raw_client.submit_batches(batch)
    time.sleep(DUPLICATE_WINDOW_SECONDS + 0.3)
    transfer, answers = create_transfer("rent "), []
    resolve_used_reference = references._resolve_used_reference

    def resolve_after_other_call(*arguments):
        monkeypatch.setattr(references, "_resolve_used_reference", resolve_used_reference)
        other_client.submit_transfer(create_transfer("advances-ledger-time"))
        answers.append(other_client.submit_transfer(transfer))
        return resolve_used_reference(*arguments)

    monkeypatch.setattr(references, "_resolve_used_reference", resolve_after_other_call)
    answers.append(client.submit_transfer(transfer))
    assert len({answer.receipt.index for answer in answers if answer.receipt.is_settled}) == 1
