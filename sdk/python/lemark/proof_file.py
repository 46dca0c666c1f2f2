"""The line format that evidence files and statements share."""

from .encoding import normalize_text_file, parse_base64, strip_white_space
from .errors import InvalidArgumentError
from .verifier import Verifier

_LINK_PREFIX = "link "


def get_header_line(text: str) -> str:
    """Returns the first line that is not blank, which names the format of a file."""
    return strip_white_space(strip_white_space(text).partition("\n")[0])


class ProofFileReader:
    """Reads lines of the form `name base64`, and adds each new link that it passes to `verifier`."""

    def __init__(self, verifier: Verifier, text: str, header: str) -> None:
        if (first_line := get_header_line(text)) != header:
            raise InvalidArgumentError(f"the first line is {first_line[:80]!r}, expected {header}")
        lines = map(strip_white_space, normalize_text_file(text).split("\n")[:0:-1])
        self._reversed_lines = [line for line in lines if line]
        self._verifier = verifier
        self._link_count = 0

    def _peek_line(self) -> str:
        while self._reversed_lines and self._reversed_lines[-1].startswith(_LINK_PREFIX):
            encoded = self._reversed_lines.pop().removeprefix(_LINK_PREFIX)
            self._link_count += 1
            if self._link_count > self._verifier.configuration.number:
                self._verifier.add_link(parse_base64("link", encoded).decode(errors="replace"))
        return self._reversed_lines[-1] if self._reversed_lines else ""

    def read_optional_value(self, name: str) -> bytes | None:
        if not self._peek_line().startswith(name + " "):
            return None
        return parse_base64(name, self._reversed_lines.pop()[len(name) + 1 :])

    def read_value(self, name: str) -> bytes:
        if (value := self.read_optional_value(name)) is None:
            raise InvalidArgumentError(f"expected a line named {name}, found {self._peek_line()[:80]!r}")
        return value

    def expect_end(self) -> None:
        if line := self._peek_line():
            raise InvalidArgumentError(f"unexpected line {line[:80]!r}")
