"""The Python client resends the batches of a failed stream in their order."""

import math
import time
from collections import Counter

from lemark import submitter
from lemark.submit_stream import Exchange, SubmitStream
from support.payments import create_transfers
from support.programs import TIMEOUT_SECONDS, wait_until


class LossyStream(SubmitStream):
    """Never finishes its first request, and loses the others."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._join_deadline = math.inf

    def _add_request(self, request):
        if not self._exchanges:
            return super()._add_request(request)
        self._request_count += 1
        return self._exchanges.setdefault(self._request_count, Exchange(self._call.cancel))

    def _dispatch_response(self, response):
        response.is_final = False
        super()._dispatch_response(response)


def test_batch_does_not_pass_an_earlier_one_whose_resend_is_slow(shared_cluster, monkeypatch):
    client = shared_cluster.connect_client("bank01")
    warm_up, *transfers = create_transfers("resend-order", 4)
    client.submit_transfer(warm_up)
    send_batch, send_counts, streams = submitter.Submitter._send_batch, Counter(), []

    def create_stream(*arguments):
        streams.append((SubmitStream if streams else LossyStream)(*arguments))
        return streams[-1]

    def delay_second_batch(self, replica, batch, *arguments):
        reference = batch.submissions[0].reference
        send_counts[reference] += 1
        if reference == transfers[1].reference and send_counts[reference] == 2:
            time.sleep(0.5)
        return send_batch(self, replica, batch, *arguments)

    monkeypatch.setattr(submitter, "SubmitStream", create_stream)
    monkeypatch.setattr(submitter.Submitter, "_send_batch", delay_second_batch)
    futures = []
    for transfer in transfers:
        futures.append(client.submit_transfer_async(transfer))
        wait_until(lambda: send_counts[transfer.reference], "the transfer has a batch of its own")
    indexes = [future.result(TIMEOUT_SECONDS).receipt.index for future in futures]
    assert indexes == sorted(indexes)
