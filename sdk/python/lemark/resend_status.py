"""An ISO 20022 resend under another reference has an AM05 entry, but the status of its original.

It follows src/payments/resend_status.cc, and a test compares both.
"""

from dataclasses import replace
from datetime import datetime, timedelta, timezone

from .answers import Answer, Status
from .connections import Connections
from .encoding import ByteReader
from .errors import InvalidArgumentError, LostEntriesError
from .iso20022_keys import read_transaction_keys
from .leaf import Outcome
from .originals import read_payment_status
from .reader import read_reference, read_status
from .receipt import Receipt
from .signed_transfer import SignedTransfer, read_signed_transfer
from .transfer import EMPTY_PAYLOAD_DIGEST, is_uuid, normalize_reference
from .v1.ledger_pb2 import GetStatusRequest
from .verifier import Verifier

_ALIAS_HEADER = b"lemark-alias/1\n"
_ALIAS_KEY_BYTES = 5 * 8
_MARKER_PREFIX = "lemark-message/"
_UTC_OFFSETS = [timedelta(minutes=minutes) for minutes in range(-12 * 60, 14 * 60 + 1, 15)]


def _get_original_index(receipt: Receipt) -> int:
    return receipt.transfer.detail if receipt.transfer.outcome == Outcome.DUPLICATE else 0


def _may_be_resend(receipt: Receipt) -> bool:
    transfer = receipt.transfer
    has_payload = transfer.payload_digest != EMPTY_PAYLOAD_DIGEST
    return has_payload and (_get_original_index(receipt) != 0 or transfer.amount_minor == 0)


def _is_identified(entry: SignedTransfer) -> bool:
    identity = entry.condition.identity if entry.condition else None
    is_marker = entry.receipt.transfer.reference.startswith(_MARKER_PREFIX)
    return identity is not None and not identity.is_ambiguous and not is_marker


def _is_replay(resend: SignedTransfer, original: SignedTransfer) -> bool:
    """In another message, only a TxId shows the same payment. The reissue of a rejected one can keep it."""
    keys, other = (read_transaction_keys(item.receipt.transfer, item.payload) for item in (resend, original))
    if not (keys and other and _is_identified(resend) and _is_identified(original)):
        return False
    if _get_original_index(original.receipt) or not keys.is_certain_resend(other):
        return False
    if keys.message_id and keys.message_id == other.message_id:
        return True
    is_rejected = original.receipt.transfer.outcome not in (Outcome.SETTLED, Outcome.QUEUED)
    return bool(keys.transaction_id) and keys.transaction_id == other.transaction_id and not is_rejected


def _repeats_first_use(entry: SignedTransfer, first_use: SignedTransfer) -> bool:
    keys, other = (read_transaction_keys(item.receipt.transfer, item.payload) for item in (entry, first_use))
    identity = entry.condition.identity if entry.condition else None
    has_any_date = is_uuid(entry.receipt.transfer.reference) or bool(identity and identity.is_flagged)
    if keys is None or other is None:
        return False
    return keys.has_same_values(other) and (has_any_date or keys.dates == other.dates)


def _names_resend(verifier: Verifier, resend: SignedTransfer, created_at: datetime, status: Status) -> bool:
    """Other copies of a resend, and the message of a postdated one, have other times than its entry.

    As for an original, only a time stays EXPIRED that could have had this answer before the entry.
    """
    receipt, transfer = resend.receipt, resend.receipt.transfer
    configuration = verifier.find_entry_configuration(receipt) or receipt.certificate.configuration
    window = timedelta(seconds=configuration.duplicate_window_seconds)
    has_uuid = is_uuid(normalize_reference(transfer.reference))
    if created_at < min(receipt.leaf.ledger_time - window, transfer.created_at):
        return has_uuid and status != Status.EXPIRED
    if has_uuid or created_at <= transfer.created_at + window:
        return True
    keys = read_transaction_keys(transfer, resend.payload)
    try:
        time = datetime.fromisoformat(keys.creation_time if keys else "")
    except ValueError:
        return False
    if time.tzinfo is not None:
        return time == created_at
    # It was in the sender's time zone, which the entry lacks.
    return time.replace(tzinfo=timezone.utc) - created_at in _UTC_OFFSETS


def _read_entry(connections: Connections, index: int, deadline: float) -> SignedTransfer:
    return read_signed_transfer(connections, index, deadline, needs_condition=True)


def _read_alias_reference(entry: SignedTransfer) -> str | None:
    """Returns the original's reference, or None unless the payload is an AliasEntry of src/payments."""
    if entry.receipt.transfer.amount_minor != 0 or not entry.payload.startswith(_ALIAS_HEADER):
        return None
    reader = ByteReader(entry.payload[len(_ALIAS_HEADER) :])
    try:
        _, reference, _ = reader.read_boolean(), reader.read_string(), reader.read_boolean()
        reader.read_raw(_ALIAS_KEY_BYTES)
    except InvalidArgumentError:
        return None
    return reference


def _require_no_alias(entry: SignedTransfer) -> None:
    """The entry's own outcome is not that of its resend, and its keys are hashes that Python lacks."""
    if (reference := _read_alias_reference(entry)) is not None:
        raise InvalidArgumentError(
            f"release 1.2.0 has answered reference {entry.receipt.transfer.reference!r} as a resend of "
            f"{reference!r}, which may have settled; `lemark status` and the gateway resolve it"
        )


def _read_first_use(connections: Connections, member: str, reference: str, deadline: float) -> Receipt | None:
    key = GetStatusRequest.Reference(member=member, reference=reference)
    return read_status(connections, GetStatusRequest(reference=key, first_use=True), deadline).receipt


def resolve_resend_status(
    connections: Connections,
    member: str,
    reference: str,
    created_at: datetime | None,
    answer: Answer,
    deadline: float,
) -> Answer:
    """`answer` is the replicas' status for these arguments."""
    receipt = answer.receipt
    if receipt is None and created_at is not None and answer.pending_id is None:
        try:
            receipt = read_reference(connections, member, reference, None, deadline).receipt
        except LostEntriesError:  # A possible later use hides an intact one.
            receipt = _read_first_use(connections, member, reference, deadline)
    if receipt is None or not _may_be_resend(receipt):
        return answer
    entry = _read_entry(connections, receipt.index, deadline)
    _require_no_alias(entry)
    if not entry.condition or not entry.condition.duplicate_of:
        return answer
    result = _read_first_use(connections, member, receipt.transfer.reference, deadline)
    if result is None:
        return answer
    first_use = entry if result.index == receipt.index else _read_entry(connections, result.index, deadline)
    if created_at is not None:
        if answer.receipt is None:
            is_named = _get_original_index(result) != 0 and _names_resend(
                connections.verifier, first_use, created_at, answer.status
            )
        else:  # A later entry can record another identity of the first use.
            is_named = first_use is entry or _repeats_first_use(entry, first_use)
        if not is_named:
            return answer
    if original_index := _get_original_index(result):
        original = _read_entry(connections, original_index, deadline)
        if _is_replay(first_use, original):
            result = original.receipt
    if result.is_opening_event:
        return read_payment_status(connections, result, deadline)
    return replace(answer, status=Status.COMMITTED, receipt=result, pending_id=None, payment_state=None)
