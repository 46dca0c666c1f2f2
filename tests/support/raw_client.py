"""Unchecked gRPC calls, for requests that the client libraries would refuse to send."""

from datetime import datetime, timezone

import grpc

from lemark import Transfer, Verifier, load_signing_key
from lemark.keys import create_party_certificate, create_trust_anchor, format_signing_key
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1 import ledger_pb2
from support.programs import TIMEOUT_SECONDS

CHANNEL_OPTIONS = (
    ("grpc.ssl_target_name_override", "server.lemark.invalid"),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
)


class RawClient:
    """A connection to the replica `replica_name`, with the key of `party` unless `key` is given."""

    def __init__(self, cluster, replica_name, party, key=None, history_path=None):
        self.party = party
        self.key = key or load_signing_key(cluster.directory / "keys" / f"{party}.pem")
        self.configuration = Verifier.load_files(cluster.genesis_path, history_path).configuration
        replica = next(replica for replica in self.configuration.replicas if replica.name == replica_name)
        credentials = grpc.ssl_channel_credentials(
            create_trust_anchor(replica.public_key),
            format_signing_key(self.key),
            create_party_certificate(self.key),
        )
        self.channel = grpc.secure_channel(replica.client_address, credentials, CHANNEL_OPTIONS)

    def sign_transfer(
        self, reference, creditor="bank02", amount_minor=1, payload=b"", origin=None, format_version=1
    ):
        """Returns a batch of one payment from the party's settlement account."""
        transfer = Transfer(reference, self.party, creditor, amount_minor, "EUR", payload=payload)
        encoded = encode_transfer(self.party, transfer, datetime.now(timezone.utc))
        origin = origin or self.configuration.origin
        return sign_batch(origin, self.party, self.key, [encoded], format_version)

    def send_requests(self, requests):
        """Sends SubmitRequest messages on a new stream, and returns the iterator of responses."""
        method = self.channel.stream_stream(
            "/lemark.v1.Ledger/Submit",
            ledger_pb2.SubmitRequest.SerializeToString,
            ledger_pb2.SubmitResponse.FromString,
        )
        return method(iter(requests), TIMEOUT_SECONDS)

    def open_stream(self, batches):
        """Returns the iterator of responses. The request IDs count from 0."""
        return self.send_requests(
            ledger_pb2.SubmitRequest(request_id=index, batch=batch) for index, batch in enumerate(batches)
        )

    def submit_batches(self, *batches):
        """Sends `batches` on one stream, and returns their final responses in the same order."""
        responses = [response for response in self.open_stream(batches) if response.is_final]
        return sorted(responses, key=lambda response: response.request_id)

    def open_read_stream(self, requests):
        """Sends ReadRequest messages on a new stream, and returns the iterator of responses."""
        method = self.channel.stream_stream(
            "/lemark.v1.Ledger/Read",
            ledger_pb2.ReadRequest.SerializeToString,
            ledger_pb2.ReadResponse.FromString,
        )
        return method(iter(requests), TIMEOUT_SECONDS)

    def open_feed_stream(self, indexes_only=False, **fields):
        """Starts a Follow call, and returns the iterator of responses."""
        method = self.channel.unary_stream(
            "/lemark.v1.Ledger/Follow", None, ledger_pb2.FollowResponse.FromString
        )
        request = ledger_pb2.FollowRequest(feed=ledger_pb2.WatchRequest(**fields), indexes_only=indexes_only)
        return method(request.SerializeToString(), TIMEOUT_SECONDS)

    def read_queries(self, queries):
        """Sends `queries` in one ReadRequest, and returns their answers in the same order."""
        responses = self.open_read_stream([ledger_pb2.ReadRequest(queries=queries)])
        answers = [answer for response in responses for answer in response.answers]
        return sorted(answers, key=lambda answer: answer.query_id)

    def start_call(self, method_name, **fields):
        """Starts a unary call of the Ledger service, and returns its future."""
        request = getattr(ledger_pb2, f"{method_name}Request")(**fields)
        parse_response = getattr(ledger_pb2, f"{method_name}Response").FromString
        method = self.channel.unary_unary(f"/lemark.v1.Ledger/{method_name}", None, parse_response)
        return method.future(request.SerializeToString(), TIMEOUT_SECONDS)
