"""One long Submit stream per replica, with many batches in flight and no deadline."""

import itertools
import queue
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import grpc

from fault.recording_client import RETRYABLE_CODES, RecordingClient, format_request, get_time_ms
from lemark import Transfer
from lemark.v1 import ledger_pb2
from support.programs import wait_until

# No other load uses these members.
STREAM_MEMBERS = ("bank21", "bank22")
MAX_OPEN_CALL_COUNT = 30
SEND_INTERVAL_SECONDS = 0.05
SECOND_CALL_PROBABILITY = 0.15


class SubmitStream:
    """Each call is a batch of one transfer, which the record has as `stream_call` and `stream_answer`."""

    def __init__(self, client, replica, number, recorder):
        self.open_calls = {}  # The Transfer and the time of sending, by request ID.
        self.is_open = True
        self._client = client
        self._replica = replica
        self._number = number
        self._recorder = recorder
        self._request_ids = itertools.count()
        self._requests = queue.SimpleQueue()
        self._responses = client.open_submit_stream(replica, iter(self._requests.get, None))

    def send_batch(self, transfer, batch):
        request_id, at_ms = next(self._request_ids), get_time_ms()
        self._recorder.write_line(format_request(transfer), at_ms=at_ms)
        self._record_call("stream_call", request_id, transfer)
        self.open_calls[request_id] = transfer, at_ms
        self._requests.put(
            ledger_pb2.SubmitRequest(request_id=request_id, batch=batch, forward=True, omit_pending=True)
        )

    def read_responses(self):
        """Returns when the stream has ended."""
        try:
            for response in self._responses:
                transfer, at_ms = self.open_calls[response.request_id]
                self._client.record_answers(self._replica, [transfer], response, at_ms)
                fields = {"is_replay": run.is_replay for run in response.receipts}
                self._record_call("stream_answer", response.request_id, transfer, **fields)
                del self.open_calls[response.request_id]
        except grpc.RpcError as error:
            if error.code().name not in RETRYABLE_CODES:
                raise
        finally:
            self.is_open = False
            self._requests.put(None)

    def cancel_stream(self):
        self._responses.cancel()

    def _record_call(self, line_type, request_id, transfer, **fields):
        line = {"type": line_type, "stream": self._number, "request_id": request_id}
        self._recorder.write_line(line, member=self._client.party, reference=transfer.reference, **fields)


class StreamLoad:
    """Some transfers get a second call at another replica, with the same signed batch or a new one."""

    def __init__(self, cluster, replicas, recorder, seed):
        self._client = RecordingClient(cluster, STREAM_MEMBERS[0], recorder)
        self._replicas = replicas
        self._recorder = recorder
        self._random = random.Random(seed)
        self._streams = {}  # By replica name.
        self._stream_numbers = itertools.count()
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor(2 * len(replicas) + 1)
        self._reader_futures = []
        self._sender_future = self._executor.submit(self._send_transfers)

    def wait_for_answers(self):
        """Requires a final response to every call of a stream that is still open, without a retry."""
        self._is_stopped.set()
        self._sender_future.result()
        wait_until(
            lambda: not any(stream.is_open and stream.open_calls for stream in self._streams.values()),
            "every call of an open stream has a final response",
        )
        self.close_streams()
        for future in self._reader_futures:
            future.result()

    def close_streams(self):
        self._is_stopped.set()
        self._sender_future.exception()
        for stream in self._streams.values():
            stream.cancel_stream()
        self._executor.shutdown()
        self._client.close_channels()

    def _get_stream(self, replica):
        stream = self._streams.get(replica.name)
        if stream is None or not stream.is_open:
            stream = SubmitStream(self._client, replica, next(self._stream_numbers), self._recorder)
            self._streams[replica.name] = stream
            self._reader_futures.append(self._executor.submit(stream.read_responses))
        return stream

    def _send_transfers(self):
        references = (f"stream-{number}" for number in itertools.count())
        while not self._is_stopped.wait(SEND_INTERVAL_SECONDS):
            first, second = map(self._get_stream, self._random.sample(self._replicas, 2))
            for _ in range(min(self._random.randint(1, 5), MAX_OPEN_CALL_COUNT - len(first.open_calls))):
                transfer = Transfer(next(references), *STREAM_MEMBERS, 1, "EUR", datetime.now(timezone.utc))
                batch = self._client.sign_transfers([transfer])
                first.send_batch(transfer, batch)
                if self._random.random() < SECOND_CALL_PROBABILITY:
                    second.send_batch(
                        transfer, self._random.choice((batch, self._client.sign_transfers([transfer])))
                    )
