"""Recovery links that start a signed epoch, and drills."""

import struct

from interop.receipt_vectors import (
    GENESIS,
    ORIGIN,
    TERM,
    Vector,
    create_replica,
    format_genesis,
    format_receipt,
    sign_proposal,
)
from lemark.certificate import Checkpoint
from lemark.encoding import encode_list, to_base64
from lemark.governance import format_drill_origin

FIRST_TERM = 1_800_000_000_000
RESUME_INDEX = 10
NEW_IDS = (10, 11, 12)
DRILL_ORIGIN = format_drill_origin(ORIGIN, FIRST_TERM)
DRILL_GENESIS = "drill = true\n" + format_genesis(GENESIS)


def format_epoch_link(first_term=FIRST_TERM, certified_index=9, lost=(), drill=0, ids=NEW_IDS, **changes):
    ranges = encode_list(lost, lambda indexes: struct.pack("<QQQI6s", *indexes, indexes[0], 6, b"anchor"))
    proposal = sign_proposal(
        GENESIS,
        ("governor1", "governor2"),
        Checkpoint(RESUME_INDEX + 1, bytes(32), TERM, 0),
        certified_index,
        epoch=struct.pack("<Q", first_term) + ranges + bytes([drill]),
        replicas=tuple(map(create_replica, ids)),
        **changes,
    )
    return f"lemark/recovery/v1\n{to_base64(proposal)}\n"


def format_epoch_history(**options):
    return "lemark/history/v1\n" + format_epoch_link(**options)


def list_epoch_vectors():
    history, drill_history = format_epoch_history(), format_epoch_history(drill=1, origin=DRILL_ORIGIN)
    kept_receipt, discarded_receipt = format_receipt(tree_size=9), format_receipt()
    receipt = format_receipt(signers=NEW_IDS, configuration_number=1)
    drill_receipt = format_receipt(signers=NEW_IDS, configuration_number=1, origin=DRILL_ORIGIN)
    invalid_options = {
        "first_term_of_resume_checkpoint": {"first_term": TERM},
        "certified_index_of_resume_checkpoint": {"certified_index": RESUME_INDEX},
        "lost_genesis": {"lost": [(0, 1)]},
        "lost_range_reversed": {"lost": [(3, 2)]},
        "lost_ranges_overlap": {"lost": [(1, 3), (3, 4)]},
        "lost_resume_checkpoint": {"lost": [(1, RESUME_INDEX)]},
        "drill_flag_is_2": {"drill": 2},
        "other_origin_without_drill": {"origin": DRILL_ORIGIN},
    }
    drill_cases = {
        "drill": (drill_receipt, "settled", drill_history),
        "before_drill": (kept_receipt, "settled", drill_history),
        "production_after_drill": (discarded_receipt, "invalid", drill_history),
        "drill_signs_production_origin": (receipt, "invalid", drill_history),
        "production_signs_drill_origin": (
            format_receipt(tree_size=9, origin=DRILL_ORIGIN),
            "invalid",
            drill_history,
        ),
        "drill_keeps_origin": (receipt, "invalid", format_epoch_history(drill=1)),
        "drill_genesis_with_real_recovery": (receipt, "invalid", history),
        "drill_genesis_without_history": (kept_receipt, "invalid", None),
    }
    return [
        Vector("in_epoch", receipt, "settled", history),
        Vector("before_epoch", kept_receipt, "settled", history),
        Vector("discarded_by_epoch", discarded_receipt, "invalid", history),
        Vector("epoch_with_lost_ranges", receipt, "settled", format_epoch_history(lost=[(1, 1), (2, 9)])),
        Vector("drill_with_production_genesis", drill_receipt, "invalid", drill_history),
        Vector("drill_without_history", drill_receipt, "invalid"),
        *(Vector(name, *case, genesis=DRILL_GENESIS) for name, case in drill_cases.items()),
        *(
            Vector(name, kept_receipt, "invalid", format_epoch_history(**options))
            for name, options in invalid_options.items()
        ),
    ]


EPOCH_VECTORS = {vector.name: vector for vector in list_epoch_vectors()}
