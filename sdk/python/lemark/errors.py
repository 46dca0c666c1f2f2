"""One exception type per caller reaction."""


class LemarkError(Exception):
    """The base of all errors of this package."""


class InvalidArgumentError(LemarkError, ValueError):
    """The input is malformed or exceeds a limit. A retry fails in the same way."""


class VerificationError(LemarkError):
    """A signature, certificate or proof does not verify."""


class UnknownConfigurationError(VerificationError):
    """A certificate names a configuration that the history does not reach."""


class PermissionDeniedError(LemarkError):
    """The key is not authorised for the operation."""


class NotFoundError(LemarkError):
    """The account or entry does not exist."""


class UnavailableError(LemarkError):
    """The request timed out. A submitted transfer may still commit: submit it again unchanged."""
