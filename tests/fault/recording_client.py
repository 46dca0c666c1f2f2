"""Single gRPC calls to a chosen replica, recorded in the format of history.py.

No call sets min_commit_index or retries, so the record shows the server's own guarantees.
"""

import base64
import json
import threading
import time

import grpc

from fault.history import format_answer, format_time, parse_transaction_id
from lemark import LemarkError, UnknownConfigurationError, Verifier, load_signing_key
from lemark.certificate import Certificate, Checkpoint
from lemark.connections import Connections
from lemark.encoding import DIGEST_SIZE, to_base64, to_microseconds
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1 import ledger_pb2

RETRYABLE_CODES = {"UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED", "CANCELLED"}
RETRYABLE_SUBMIT_CODES = {"CODE_UNSPECIFIED", "NOT_LEADER", "UNAVAILABLE", "OVERLOADED"}


def load_verifier(cluster):
    history_path = cluster.directory / "history.txt"
    return Verifier.load_files(cluster.genesis_path, history_path if history_path.exists() else None)


def get_time_ms():
    return time.monotonic() * 1000


def get_owner(transfer):
    return transfer.debtor_account.split("/")[0]


def format_request(transfer):
    return {
        "type": transfer.operation.name.lower(),
        "member": get_owner(transfer),
        "reference": transfer.reference,
        "created_at": format_time(transfer.created_at),
        "debtor_account": transfer.debtor_account,
        "creditor_account": transfer.creditor_account,
        "amount_minor": transfer.amount_minor,
        "currency": transfer.currency,
        "payload_base64": to_base64(transfer.payload),
    }


class Recorder:
    def __init__(self, path):
        self.path = path
        self._file = open(path, "w")
        self._lock = threading.Lock()

    def write_line(self, line, **fields):
        text = json.dumps(line | fields) + "\n"
        with self._lock:
            self._file.write(text)

    def close_file(self):
        self._file.close()


class RecordingClient:
    """A call returns None after a retryable failure, and raises after any other."""

    def __init__(self, cluster, party, recorder):
        self.party = party
        self._key = load_signing_key(cluster.directory / "keys" / f"{party}.pem")
        self._connections = Connections(load_verifier(cluster), self._key)
        self._recorder = recorder

    def close_channels(self):
        self._connections.close_channels()

    def sign_transfers(self, transfers):
        encoded = [encode_transfer(self.party, transfer, transfer.created_at) for transfer in transfers]
        return sign_batch(self._connections.verifier.configuration.origin, self.party, self._key, encoded)

    def open_submit_stream(self, replica, requests, timeout=None):
        """Returns the iterator of responses."""
        method = self._connections.get_method(replica, "stream_stream", "Submit", ledger_pb2.SubmitResponse)
        return method(requests, timeout, None, None, True)

    def record_answers(self, replica, transfers, response, at_ms):
        """Returns the final answers of the SubmitResponse by offset."""
        times = {"at_ms": at_ms, "answered_at_ms": get_time_ms()}
        code_name = ledger_pb2.SubmitError.Code.Name(response.error.code)
        assert code_name in RETRYABLE_SUBMIT_CODES, f"{replica.name}: {response.error}"
        answers = self._parse_answers(replica, response)
        for offset, answer in answers.items():
            request = format_request(transfers[offset])
            self._recorder.write_line(request, replica=replica.name, answer=answer, **times)
        return answers

    def submit_batch(self, replica, transfers, timeout):
        """Returns the final answers by offset, and the transaction IDs that were reported pending."""
        request = ledger_pb2.SubmitRequest(batch=self.sign_transfers(transfers))
        at_ms, answers, pending_ids = get_time_ms(), {}, []
        try:
            for response in self.open_submit_stream(replica, iter([request]), timeout):
                answers |= self.record_answers(replica, transfers, response, at_ms)
                pending_ids += self._record_pending_ids(transfers, response)
        except grpc.RpcError as error:
            if error.code().name not in RETRYABLE_CODES:
                raise
        return answers, pending_ids

    def read_balance(self, replica, account, currency, timeout, is_audit=False):
        line = {"type": "balance", "account": account, "currency": currency, "at_ms": get_time_ms()}
        try:
            response = self._call_method(replica, "GetBalance", timeout, account=account, currency=currency)
        except grpc.RpcError as error:
            if error.code().name != "NOT_FOUND":
                raise
            answer = {"error": "NOT_FOUND"}
        else:
            if response is None:
                return None
            answer = {name: getattr(response, name) for name in ("balance_minor", "sequence", "commit_index")}
        return self._record_read(line, replica, answer, is_audit)

    def read_status(self, replica, key, timeout, include_receipt, is_audit=False):
        """`key` is a Transfer, or a transaction ID as text."""
        if isinstance(key, str):
            line = {"transaction_id": key}
            fields = {"transaction_id": dict(zip(("term", "index"), parse_transaction_id(key)))}
        else:
            reference = {"member": get_owner(key), "reference": key.reference}
            line = reference | {"created_at": format_time(key.created_at)}
            fields = {"reference": reference | {"created_at": to_microseconds(key.created_at)}}
        line |= {"type": "status", "at_ms": get_time_ms()}
        response = self._call_method(replica, "GetStatus", timeout, include_receipt=include_receipt, **fields)
        if response is None:
            return None
        answer = {
            "status": response.Status.Name(response.status).lower(),
            "transaction_id": f"{response.transaction_id.term}.{response.transaction_id.index}",
            "commit_index": response.commit_index,
        }
        if include_receipt and answer["status"] == "committed":
            if not (proven_answers := self._verify_range(replica, response.receipt)):
                return None
            answer |= proven_answers[0]
        return self._record_read(line, replica, answer, is_audit)

    def read_feed_page(self, replica, member, cursor, timeout):
        response = self._call_method(replica, "Watch", timeout, member=member, cursor=cursor)
        if response is None:
            return None
        for receipts in response.receipts:
            if not (answers := self._verify_range(replica, receipts, include_text=False)):
                return None
            for answer in answers:
                self._recorder.write_line({"type": "entry", "replica": replica.name, "answer": answer})
        return response

    def read_checkpoint(self, replica, timeout):
        """Returns the replica's latest Certificate."""
        if response := self._call_method(replica, "GetConsistencyProof", timeout):
            message = response.certificate
            checkpoint = Checkpoint(
                message.tree_size, message.root, message.term, message.configuration_number
            )
            configuration = self._connections.verifier.get_signing_configuration(checkpoint)
            signers = {signer.id: signer for signer in configuration.replicas}
            signatures = {signers[entry.replica_id]: entry.signature for entry in message.signatures}
            return Certificate(configuration, checkpoint, signatures)

    def read_consistency_proof(self, replica, old_tree_size, old_root, certificate, timeout):
        sizes = {"old_tree_size": old_tree_size, "new_tree_size": certificate.checkpoint.tree_size}
        if response := self._call_method(replica, "GetConsistencyProof", timeout, **sizes):
            offsets = range(0, len(response.proof), DIGEST_SIZE)
            proof = [base64.b64encode(response.proof[at : at + DIGEST_SIZE]).decode() for at in offsets]
            line = {"type": "consistency", "replica": replica.name, "note": certificate.format_note()}
            self._recorder.write_line(line, old_root=old_root, proof=proof, **sizes)
        return response

    def _call_method(self, replica, method_name, timeout, **fields):
        response_type = getattr(ledger_pb2, f"{method_name}Response")
        method = self._connections.get_method(replica, "unary_unary", method_name, response_type)
        try:
            return method(
                getattr(ledger_pb2, f"{method_name}Request")(**fields), timeout, wait_for_ready=True
            )
        except grpc.RpcError as error:
            if error.code().name not in RETRYABLE_CODES:
                raise
            return None

    def _record_read(self, line, replica, answer, is_audit):
        self._recorder.write_line(
            line, answered_at_ms=get_time_ms(), replica=replica.name, is_audit=is_audit, answer=answer
        )
        return answer

    def _record_pending_ids(self, transfers, response):
        transaction_ids = []
        for run in response.pending:
            for position in range(run.count):
                transaction_ids.append(f"{run.first_id.term}.{run.first_id.index + position}")
                reference = transfers[run.first_offset + position].reference
                line = {"type": "pending", "member": self.party, "reference": reference}
                self._recorder.write_line(line, transaction_id=transaction_ids[-1], at_ms=get_time_ms())
        return transaction_ids

    def _parse_answers(self, replica, response):
        answers = {offset: {"status": "expired"} for offset in response.expired_offsets}
        for run in response.receipts:
            answers.update(enumerate(self._verify_range(replica, run.receipts), run.first_offset))
        return answers

    def _verify_range(self, replica, receipt_range, include_text=True):
        """Returns no answer if the range does not verify. The first answer holds its receipt's text."""
        try:
            receipts = self._connections.verify_range(replica, receipt_range)
        except UnknownConfigurationError:
            return []
        except LemarkError as error:
            answer = {"verification_error": str(error)}
            self._recorder.write_line({"type": "entry", "replica": replica.name, "answer": answer})
            return []
        answers = [format_answer(receipt.leaf, receipt.certificate.checkpoint) for receipt in receipts]
        if include_text:
            answers[0]["receipt"] = receipts[0].format_text()
        return answers
