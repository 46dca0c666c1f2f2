"""Reads what a member has signed with a committed transfer: its payload and its condition."""

from dataclasses import dataclass

from .authorization import Authorization, verify_authorization
from .configuration import Replica
from .connections import Connections
from .errors import LostEntriesError, PayloadLostError, VerificationError
from .identity import TransferCondition, decode_condition_proof
from .reader import read_with_confirmation
from .receipt import Receipt
from .transfer import compute_condition_salt
from .v1.ledger_pb2 import GetSignedTransferRequest, GetSignedTransferResponse


@dataclass(frozen=True)
class SignedTransfer:
    receipt: Receipt
    payload: bytes
    condition: TransferCondition | None  # Set for a batch of version 4.


def read_signed_transfer(
    connections: Connections, index: int, deadline: float, needs_condition: bool = False
) -> SignedTransfer:
    """Nothing proves the absence of a condition, so with `needs_condition` a second replica confirms it.

    Raises PayloadLostError for a payload in a lost range.
    """
    sources: set[Replica] = set()

    def read_replica(replica: Replica, timeout: float) -> SignedTransfer:
        request = GetSignedTransferRequest(index=index, min_commit_index=connections.commit_index)
        response = connections.call_replica(
            replica, "GetSignedTransfer", request, GetSignedTransferResponse, timeout
        )
        receipt = connections.verify_range(replica, response.receipt)[0]
        if receipt.index != index:
            raise VerificationError(f"the receipt is that of entry {receipt.index}, expected {index}")
        authorization = Authorization(
            response.public_key,
            response.signature,
            response.transfer_count,
            response.offset,
            response.batch_root,
            response.proof,
        )
        verify_authorization(connections.verifier.configurations, receipt, response.payload, authorization)
        if not needs_condition or not response.condition:
            return SignedTransfer(receipt, response.payload, None)
        if response.proof[:1] != [compute_condition_salt(response.condition)]:
            raise VerificationError(f"the condition of entry {index} is not the signed one")
        return SignedTransfer(receipt, response.payload, decode_condition_proof(response.condition))

    def confirm_transfer(replica: Replica, transfer: SignedTransfer) -> SignedTransfer | None:
        sources.add(replica)
        return transfer if not needs_condition or transfer.condition or len(sources) > 1 else None

    try:
        return read_with_confirmation(connections, deadline, read_replica, confirm_transfer, max_index=index)
    except LostEntriesError:
        raise PayloadLostError(f"the payload of entry {index} was lost in a disaster recovery") from None


def read_payload(connections: Connections, expected_receipt: Receipt, deadline: float) -> bytes:
    transfer = read_signed_transfer(connections, expected_receipt.index, deadline)
    if transfer.receipt.leaf_bytes != expected_receipt.leaf_bytes:
        raise VerificationError(
            f"index {expected_receipt.index} holds transaction {transfer.receipt.leaf.transaction_id}, not "
            f"the receipt's {expected_receipt.leaf.transaction_id}; a disaster recovery has revoked the "
            "receipt, or it is from another ledger"
        )
    return transfer.payload
