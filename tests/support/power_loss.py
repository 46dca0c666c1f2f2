"""Edits the trace files of a killed replica as a power loss would."""

import os
import struct

ANCHOR_SLOTS_OFFSET = 512
ANCHOR_SLOTS_BYTES = 48
SYNCED_POSITION_OFFSET = 4096
POSITION_OFFSET_BITS = 28


def reset_anchor_slots(cluster, name):
    """Erases the anchor's record of the unsynced events. Returns the synced segment number and offset."""
    with (cluster.directory / "signers" / name / "trace-anchor").open("r+b") as anchor:
        (position,) = struct.unpack_from("<Q", anchor.read(), SYNCED_POSITION_OFFSET)
        os.pwrite(anchor.fileno(), bytes(ANCHOR_SLOTS_BYTES), ANCHOR_SLOTS_OFFSET)
    return divmod(position, 1 << POSITION_OFFSET_BITS)


def drop_unsynced_trace(cluster, name, extra_bytes=0):
    """With `extra_bytes`, also removes that much of the synced trace, which no power loss does."""
    synced_number, synced_offset = reset_anchor_slots(cluster, name)
    for path in (cluster.directory / "traces" / name).glob("*.trace"):
        if int(path.stem) >= synced_number:
            size = path.stat().st_size
            os.truncate(path, synced_offset - extra_bytes if int(path.stem) == synced_number else 0)
            os.truncate(path, size)
