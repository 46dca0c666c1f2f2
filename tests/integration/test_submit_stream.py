"""Grouped and compressed requests on the Submit stream of a real replica."""

from datetime import datetime, timezone

import pytest

from lemark import Transfer
from lemark.leaf import Outcome, parse_leaf
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import GetStatusResponse, SubmitError, SubmitRequest
from support.raw_client import RawClient
from support.raw_input import encode_zstd_header

pytestmark = pytest.mark.sanitizer

MAX_FURTHER_REQUEST_COUNT = 255
RAW_BLOCK, COMPRESSED_BLOCK = 0, 2


@pytest.fixture
def client(shared_cluster):
    return RawClient(shared_cluster, shared_cluster.wait_for_leader(), "bank01")


def encode_zstd_frame(content, stated_size=None, block_type=RAW_BLOCK):
    header = encode_zstd_header(stated_size or len(content))
    return header + (len(content) << 3 | block_type << 1 | 1).to_bytes(3, "little") + content


def create_group(client, prefix, further_count, **fields):
    first, *further = (
        SubmitRequest(request_id=index, batch=client.sign_transfer(f"{prefix}{index}"))
        for index in range(further_count + 1)
    )
    return SubmitRequest(batch=first.batch, further_requests=further, **fields)


def index_final_responses(messages):
    responses = [part for message in messages for part in (message, *message.further_responses)]
    final_responses = [response for response in responses if response.is_final]
    by_request_id = {response.request_id: response for response in final_responses}
    assert len(by_request_id) == len(final_responses)
    return by_request_id


def is_executed(client, reference):
    call = client.start_call("GetStatus", reference={"member": client.party, "reference": reference})
    return call.result().status != GetStatusResponse.UNKNOWN


@pytest.mark.parametrize("group_responses", [False, True])
def test_largest_group_executes_in_order(client, group_responses):
    group = create_group(
        client, f"{group_responses}-", MAX_FURTHER_REQUEST_COUNT, group_responses=group_responses
    )
    messages = list(client.send_requests([group]))
    assert group_responses or not any(message.further_responses for message in messages)
    responses = index_final_responses(messages)
    indexes = [responses[index].receipts[0].receipts.first_index for index in sorted(responses)]
    assert len(indexes) == MAX_FURTHER_REQUEST_COUNT + 1 and indexes == sorted(set(indexes))


def test_oversized_group_is_refused_and_stream_continues(client):
    group = create_group(client, "oversized", MAX_FURTHER_REQUEST_COUNT + 1)
    successor = SubmitRequest(request_id=1000, batch=client.sign_transfer("successor"))
    responses = index_final_responses(client.send_requests([group, successor]))
    assert responses.keys() == {0, 1000} and responses[1000].receipts
    assert responses[0].error.code == SubmitError.INVALID_ARGUMENT
    assert "more than 255 requests" in responses[0].error.message
    assert not is_executed(client, "oversized0") and not is_executed(client, "oversized1")


def test_nested_group_is_refused_alone(client):
    group = create_group(client, "nested", 2, group_responses=True)
    group.further_requests[0].further_requests.add(request_id=3, batch=client.sign_transfer("nested3"))
    responses = index_final_responses(client.send_requests([group]))
    assert responses.keys() == {0, 1, 2}
    assert responses[1].error.code == SubmitError.INVALID_ARGUMENT and "nested" in responses[1].error.message
    assert [is_executed(client, f"nested{index}") for index in range(4)] == [True, False, True, False]


def test_invalid_compressed_batches_are_refused_and_stream_continues(client):
    batch = client.sign_transfer("refused")
    size = len(batch)
    frame = encode_zstd_frame(batch)
    cases = [
        (frame, size - 1, "zstd frame"),
        (batch, size, "zstd frame"),
        (frame, 0, "version"),
        (frame[:-1], size, "decompress"),
        (frame + b"\0", size, "decompress"),
        (encode_zstd_frame(batch, size - 1), size, "decompress"),
        (encode_zstd_frame(batch, size + 1), size + 1, "decompress"),
        (encode_zstd_frame(bytes([0xFF] * size), block_type=COMPRESSED_BLOCK), size, "decompress"),
        (encode_zstd_frame(batch, 2**32 - 1), 2**32 - 1, "2097152"),
    ]
    inputs = [*cases, (encode_zstd_frame(client.sign_transfer("accepted")), 2 * size, "")]
    responses = index_final_responses(
        client.send_requests(
            SubmitRequest(request_id=index, batch=content, uncompressed_size=stated_size)
            for index, (content, stated_size, _) in enumerate(inputs)
        )
    )
    for index, (_, _, text) in enumerate(cases):
        error = responses[index].error
        assert error.code == SubmitError.INVALID_ARGUMENT and text in error.message, (index, error)
    assert responses[len(cases)].receipts and not is_executed(client, "refused")


def test_only_leaves_of_the_submitted_batch_are_compact(client):
    def submit_batch(*transfers, compact_receipts=True):
        batch = sign_batch(client.configuration.origin, client.party, client.key, transfers)
        request = SubmitRequest(batch=batch, compact_receipts=compact_receipts, omit_pending=True)
        (response,) = client.send_requests([request])
        return sorted(response.receipts, key=lambda run: run.first_offset)

    settled, rejected, later = (
        encode_transfer(
            client.party,
            Transfer(f"compact-{index}", client.party, creditor, 1, "EUR"),
            datetime.now(timezone.utc),
        )
        for index, creditor in enumerate(["bank02", "bank02/unknown", "bank02"])
    )
    (compact_run,) = submit_batch(settled, rejected)
    (full_run,) = submit_batch(settled, rejected, compact_receipts=False)
    assert not compact_run.receipts.leaves and not full_run.HasField("compact_leaves")
    compact = compact_run.compact_leaves
    bodies = [parse_leaf(leaf).body for leaf in full_run.receipts.leaves]
    assert compact.outcomes == [body.outcome for body in bodies] == [Outcome.SETTLED, Outcome.UNKNOWN_ACCOUNT]
    assert compact.debtor_sequences == [body.debtor_sequence for body in bodies]
    assert compact.creditor_sequences == [body.creditor_sequence for body in bodies]

    retry_run, later_run = submit_batch(settled, later)
    assert retry_run.receipts.leaves == full_run.receipts.leaves[:1]
    assert later_run.HasField("compact_leaves")
