"""The line format that evidence files and statements share."""

import re
import warnings
from contextlib import suppress
from itertools import islice

from .encoding import parse_base64, strip_white_space
from .errors import InvalidArgumentError, LemarkError, UnknownRecoveryWarning
from .governance import Proposal
from .shortcut import apply_shortcut
from .verifier import RECOVERY_HEADER, Verifier


def get_header_line(text: str) -> str:
    """Returns the first line that is not blank, which names the format of a file."""
    return strip_white_space(strip_white_space(text).partition("\n")[0])


class ProofFileReader:
    """Reads lines of the form `name base64`, and adds each new link that it passes to `verifier`."""

    def __init__(self, verifier: Verifier, text: str, headers: tuple[str, str]) -> None:
        """`headers` are those of version 1, which has links, and of version 2, which has shortcuts."""
        if (first_line := get_header_line(text)) not in headers:
            raise InvalidArgumentError(f"the first line is {first_line[:80]!r}, expected {headers[0]} or v2")
        self._uses_shortcuts = first_line == headers[1]
        lines = (strip_white_space(match[0]) for match in re.finditer("[^\n]+", text))
        self._lines = islice(filter(None, lines), 1, None)
        self._next_line = next(self._lines, "")
        self._verifier = verifier
        self._initial_verifier = verifier.copy_history()
        self._link_count = 0
        self._has_discarded_links = False

    def _take_encoded_value(self) -> str:
        line, self._next_line = self._next_line, next(self._lines, "")
        return line.partition(" ")[2]

    def _apply_link(self, encoded: str) -> None:
        self._link_count += 1
        if self._link_count > self._verifier.configuration.number:
            self._verifier.add_link(parse_base64("link", encoded).decode(errors="replace"))
        elif not self._verifier.find_configuration(self._link_count):
            link = parse_base64("link", encoded).decode(errors="replace")
            self._verifier.add_shortcut(self._link_count, link)
        elif self._verifier.is_created_by_recovery(self._link_count):
            self._has_discarded_links = not parse_base64("link", encoded).startswith(RECOVERY_HEADER.encode())

    def _peek_line(self) -> str:
        while self._uses_shortcuts and self._next_line.startswith("shortcut "):
            apply_shortcut(self._verifier, parse_base64("shortcut", self._take_encoded_value()))
        while not self._uses_shortcuts and self._next_line.startswith("link "):
            encoded = self._take_encoded_value()
            if not self._has_discarded_links:
                self._apply_link(encoded)
        return self._next_line

    def read_optional_value(self, name: str) -> bytes | None:
        if not self._peek_line().startswith(name + " "):
            return None
        return parse_base64(name, self._take_encoded_value())

    def read_value(self, name: str) -> bytes:
        if (value := self.read_optional_value(name)) is None:
            raise InvalidArgumentError(f"expected a line named {name}, found {self._peek_line()[:80]!r}")
        return value

    def skip_values(self) -> None:
        while self._peek_line():
            self._take_encoded_value()

    def report_added_recoveries(self) -> tuple[int, ...]:
        """Warns of each recovery that the file has added, and returns their configuration numbers."""
        recoveries = self._verifier.list_unknown_recoveries(self._initial_verifier)
        for recovery in recoveries:
            warnings.warn(describe_unknown_recovery(recovery), UnknownRecoveryWarning, stacklevel=3)
        return tuple(recovery.configuration.number for recovery in recoveries)

    def expect_end(self) -> None:
        if line := self._peek_line():
            raise InvalidArgumentError(f"unexpected line {line[:80]!r}")


def describe_unknown_recovery(recovery: Proposal) -> str:
    resumed = recovery.resume_checkpoint
    assert resumed
    return (
        f"the history lacks the disaster recovery to configuration {recovery.configuration.number}, "
        f"which resumed from {resumed.term}.{resumed.tree_size - 1}; "
        "confirm it with the governors, and get the current history file"
    )


def apply_proved_recoveries(verifier: Verifier, text: str) -> Verifier:
    """Returns the verifier of a later epoch that an evidence file or statement proves, or else `verifier`.

    Verify other files with the result, since that recovery may have revoked them.
    """
    # `verifier` may have other configurations with the same numbers, which the recovery has discarded.
    proved = Verifier(verifier.configurations[0])
    for name in ("lemark/evidence", "lemark/statement"):
        with suppress(LemarkError):
            ProofFileReader(proved, text, (f"{name}/v1", f"{name}/v2")).skip_values()
    return verifier.select_later_epoch(proved)
