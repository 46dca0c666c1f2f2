"""One exception type per caller reaction."""

from collections.abc import Sequence
from typing import Any


class LemarkError(Exception):
    """The base of all errors of this package."""

    # Of submit_transfers: each transfer's own Answer or Exception. Empty if the call has sent nothing.
    results: Sequence[Any] = ()


class InvalidArgumentError(LemarkError, ValueError):
    """The input is malformed or exceeds a limit. A retry fails in the same way."""


class ReusedReferenceError(InvalidArgumentError):
    """A transfer without created_at has the reference of one from before the duplicate window."""


class RevokedCursorError(InvalidArgumentError):
    """A disaster recovery revoked entries at or before a feed cursor.

    Reverse the effects of the receipts whose index is in `revoked_indexes`, and read from `resume_cursor`.
    """

    def __init__(self, message: str, revoked_indexes: range, resume_cursor: int) -> None:
        super().__init__(message)
        self.revoked_indexes = revoked_indexes
        self.resume_cursor = resume_cursor


class VerificationError(LemarkError):
    """A signature, certificate or proof does not verify."""


class UnknownConfigurationError(VerificationError):
    """A certificate names a configuration that the history does not reach."""


class PayloadMismatchError(VerificationError):
    """The member has signed a payment message that contradicts its transfer."""


class UnknownRecoveryWarning(UserWarning):
    """A file proves a disaster recovery that the verifier's history lacks."""


class PermissionDeniedError(LemarkError):
    """The key is not authorised for the operation."""


class NotFoundError(LemarkError):
    """The account or entry does not exist."""


class UnavailableError(LemarkError):
    """The request timed out. A submitted transfer may still commit: submit it again unchanged."""


class LostEntriesError(UnavailableError):
    """The answer is in a lost range of a disaster recovery, so a retry fails too."""


class PayloadLostError(LostEntriesError):
    """The payload is in a lost range. The receipt is valid."""
