"""Seeded histories in which one member reuses, respells and holds a few references."""

import random
import time
from datetime import timedelta

import grpc

from lemark import Operation, Transfer
from lemark.encoding import to_microseconds
from lemark.identity import (
    UNCHECKED_CONDITION,
    Fingerprint,
    FingerprintKind,
    PaymentIdentity,
    TransferCondition,
    encode_condition,
)
from lemark.transfer import StreamCondition, encode_transfer, sign_batch
from lemark.v1 import ledger_pb2
from support.payments import get_current_time
from support.raw_client import RawClient

WINDOW = timedelta(seconds=600)
SHORT_RETENTION = timedelta(seconds=1)
REFERENCES = [f"R{number}" for number in range(40)]
SPELLINGS = ("{}", "{}", "{} ", " {}")


class ReferenceHistory:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.transfers = []
        self.last_id = None

    def connect_client(self, name):
        return RawClient(self.cluster, name, "bank01")

    def draw_transfer(self):
        """Most transfers leave the duplicate window after SHORT_RETENTION."""
        reference = self.random.choice(REFERENCES)
        age = WINDOW - SHORT_RETENTION if self.random.random() < 0.93 else timedelta()
        spelling = self.random.choice(SPELLINGS).format(reference)
        created_at = get_current_time() - age
        transfer = Transfer(spelling, "bank01", "bank02", self.random.randint(1, 3), "EUR", created_at)
        if self.random.random() > 0.2:
            return transfer
        hold_reference = f"lemark-message/held/{self.random.randrange(2)}/{reference}"
        return Transfer(hold_reference, "bank01", "", 0, "EUR", created_at, operation=Operation.OPEN_ACCOUNT)

    def draw_condition(self):
        kind = self.random.choice(("none", "none", "checked", "identity", "identity", "duplicate"))
        if kind == "none":
            return UNCHECKED_CONDITION
        if kind == "checked" or self.last_id is None:
            return encode_condition(TransferCondition())
        fingerprint = Fingerprint(FingerprintKind.VALUES, self.random.getrandbits(63) + 1)
        identity = PaymentIdentity(0, 1, (fingerprint,))
        duplicate_of = self.random.randint(1, self.last_id[1]) if kind == "duplicate" else None
        return encode_condition(TransferCondition(identity, self.last_id, duplicate_of))

    def submit_round(self, has_conditions):
        """Returns once the transfers with the short retention have left the duplicate window."""
        client = self.connect_client(self.cluster.wait_for_leader())
        transfers = [self.draw_transfer() for _ in REFERENCES]
        conditions = [self.draw_condition() for _ in transfers] if has_conditions else None
        self.submit_transfers(client, transfers, conditions)
        self.transfers += transfers
        time.sleep(SHORT_RETENTION.total_seconds())
        probe = Transfer(f"probe{len(self.transfers)}", "bank01", "bank02", 1, "EUR", get_current_time())
        self.submit_transfers(client, [probe], None)

    def submit_transfers(self, client, transfers, conditions):
        encoded = [encode_transfer("bank01", transfer, transfer.created_at) for transfer in transfers]
        condition = conditions and StreamCondition(conditions)
        batch = sign_batch(client.configuration.origin, "bank01", client.key, encoded, condition=condition)
        responses = list(client.send_requests([ledger_pb2.SubmitRequest(batch=batch, forward=True)]))
        for run in (run for response in responses for run in response.pending):
            self.last_id = max(self.last_id or (0, 0), (run.first_id.term, run.first_id.index))

    def query_statuses(self, name):
        """Sends each form of a status query, and returns the messages of those that fail."""
        keys = [dict(reference=spelling.format(text)) for text in REFERENCES for spelling in SPELLINGS[1:]]
        for transfer in self.random.sample(self.transfers, len(REFERENCES)):
            created_at = to_microseconds(transfer.created_at)
            keys.append(dict(reference=transfer.reference, created_at=created_at))
            keys.append(dict(reference=transfer.reference, created_day=created_at // 86_400_000_000))
        client, messages = self.connect_client(name), []
        for first_offset in range(0, len(keys), 20):
            calls = [
                client.start_call(
                    "GetStatus", reference=dict(key, member="bank01"), any_spelling=True, include_receipt=True
                )
                for key in keys[first_offset : first_offset + 20]
            ]
            messages += [call.details() for call in calls if call.code() != grpc.StatusCode.OK]
        return messages
