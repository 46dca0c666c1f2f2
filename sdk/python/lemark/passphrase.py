"""Passphrases and PINs, which come from a file or from the terminal."""

import getpass
import stat
import warnings
from pathlib import Path

from .errors import InvalidArgumentError

_MAX_PASSPHRASE_BYTES = 1023


def warn_if_world_readable(path: Path, description: str) -> None:
    """Warns if the file and each directory above it permit that to other users."""
    target = path.resolve()
    if not target.is_file() or not target.stat().st_mode & stat.S_IROTH:
        return
    if all(directory.stat().st_mode & stat.S_IXOTH for directory in target.parents):
        warnings.warn(f"every user can read the {description} in {path}; run chmod o-r on it", stacklevel=3)


def read_passphrase(path: str | Path | None, description: str) -> bytes:
    """Returns the first line of `path`, or asks on the terminal if `path` is None."""
    if path is None:
        try:
            open("/dev/tty").close()  # Without a terminal, getpass would consume the standard input.
        except OSError:
            raise InvalidArgumentError(
                f"there is no terminal to ask for the {description}; name a file that holds it with "
                "passphrase_path, or with passphrase_file in the config file"
            ) from None
        content = getpass.getpass(f"Enter the {description}: ").encode()
    else:
        with open(path, "rb") as passphrase_file:
            content = passphrase_file.read(_MAX_PASSPHRASE_BYTES + 1)
        if len(content) > _MAX_PASSPHRASE_BYTES:
            raise InvalidArgumentError(f"{path} has more than {_MAX_PASSPHRASE_BYTES} bytes")
        warn_if_world_readable(Path(path), description)
    lines = content.removeprefix(b"\xef\xbb\xbf").splitlines()
    if not lines or not lines[0]:
        raise InvalidArgumentError(f"the {description} is empty")
    if b"\0" in lines[0]:
        raise InvalidArgumentError(f"the {description} in {path} has a zero byte; expected UTF-8 text")
    return lines[0]
