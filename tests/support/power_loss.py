"""Edits the trace files of a killed replica as a power loss would."""

import os
import struct

ANCHOR_SLOTS_OFFSET = 512
ANCHOR_SLOTS_BYTES = 48
SYNCED_POSITION_OFFSET = 4096
POSITION_OFFSET_BITS = 28


def read_synced_position(cluster, name):
    """Returns the segment number and the offset."""
    anchor = (cluster.directory / "signers" / name / "trace-anchor").read_bytes()
    return divmod(*struct.unpack_from("<Q", anchor, SYNCED_POSITION_OFFSET), 1 << POSITION_OFFSET_BITS)


def reset_anchor_slots(cluster, name):
    """Erases the anchor's record of the unsynced events."""
    with (cluster.directory / "signers" / name / "trace-anchor").open("r+b") as anchor:
        os.pwrite(anchor.fileno(), bytes(ANCHOR_SLOTS_BYTES), ANCHOR_SLOTS_OFFSET)


def drop_unsynced_trace(cluster, name, extra_bytes=0):
    """With `extra_bytes`, also removes that much of the synced trace, which no power loss does."""
    synced_number, synced_offset = read_synced_position(cluster, name)
    reset_anchor_slots(cluster, name)
    for path in (cluster.directory / "traces" / name).glob("*.trace"):
        if int(path.stem) >= synced_number:
            size = path.stat().st_size
            os.truncate(path, synced_offset - extra_bytes if int(path.stem) == synced_number else 0)
            os.truncate(path, size)
