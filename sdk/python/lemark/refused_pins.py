"""The PINs that tokens have refused in this process. A few refusals lock a token."""

import threading
from collections.abc import Callable

from .errors import PermissionDeniedError

_login_locks: dict[bytes, threading.Lock] = {}
_refusal_messages: dict[tuple[bytes, bytes | None], str] = {}


def attempt_login(token_id: bytes, pin: bytes | None, log_in: Callable[[], None]) -> None:
    """Calls `log_in`, which raises PermissionDeniedError if the token refuses `pin`.

    Raises that error without the call if the token has already refused `pin`. None stands for the PIN pad,
    and is always tried.
    """
    with _login_locks.setdefault(token_id, threading.Lock()):
        if message := _refusal_messages.get((token_id, pin)):
            raise PermissionDeniedError(f"{message} (in an earlier login of this process)")
        try:
            log_in()
        except PermissionDeniedError as error:
            if pin is not None:
                _refusal_messages[token_id, pin] = str(error)
            raise
