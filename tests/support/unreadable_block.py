"""Makes one block of a file fail with EIO in a replica."""

import os

from support.programs import BIN_DIRECTORY


def make_block_unreadable(directory, path, offset):
    """Returns the environment in which the block fails, until `directory`/marker is removed."""
    # The link keeps the inode number from being reused.
    (directory / "link").hardlink_to(path)
    (directory / "marker").write_text(f"{path.stat().st_ino} {offset}")
    return {
        **os.environ,
        "LD_PRELOAD": str(BIN_DIRECTORY / "libunreadable_block.so"),
        "LEMARK_UNREADABLE_BLOCK": str(directory / "marker"),
    }
