"""Vectors for evidence that omits configurations, and for histories that reuse a replica ID."""

import base64
import struct
from dataclasses import replace

from interop.receipt_vectors import (
    GENESIS,
    MAJORITY,
    Vector,
    create_key,
    create_replica,
    encode_leaf,
    format_evidence,
    format_receipt,
    sign_proposal,
)
from lemark import EntryKind
from lemark.certificate import Checkpoint
from lemark.encoding import encode_integer, encode_string, to_base64
from lemark.keys import get_public_key

GOVERNORS = ("governor1", "governor2")
HISTORY_HEADER = "lemark/history/v1\n"


def encode_bytes(content):
    return encode_integer(len(content), 4) + content


def format_link(base, signer_names=GOVERNORS, voters=MAJORITY, **changes):
    leaf = encode_leaf(EntryKind.GOVERNANCE, encode_bytes(sign_proposal(base, signer_names, **changes)))
    return format_receipt(leaf, signers=voters, configuration_number=base.number)


def format_shortcut(number, link=None, base_number=0, copy_offset=0, **options):
    """The delta copies the origin, with which the base configuration starts."""
    link = link or format_link(replace(GENESIS, number=number - 1), **options)
    prefix, encoded_leaf, suffix = link.partition(link.split()[2])
    before, origin, after = base64.b64decode(encoded_leaf).partition(encode_string(GENESIS.origin))
    parts = encode_bytes(before) + struct.pack("<II", copy_offset, len(origin))
    parts += encode_bytes(after) + bytes(8)
    value = struct.pack("<QQ", number, base_number) + encode_bytes(prefix.encode()) + encode_integer(2, 4)
    return f"shortcut {to_base64(value + parts + encode_bytes(suffix.encode()))}\n"


def format_short_evidence(shortcuts, version=2, signer="bank01"):
    return format_evidence(signer, configuration_number=9).replace("/v1\n", f"/v{version}\n{shortcuts}", 1)


def list_shortcut_vectors():
    frozen_members = (replace(GENESIS.members[0], is_suspended=True), GENESIS.members[1])
    freeze = format_shortcut(9, signer_names=["bank01"], members=frozen_members)
    raised_threshold = format_shortcut(4, governor_threshold=3)
    cases = {
        "settled": {
            "direct": format_shortcut(9),
            "later_first": format_shortcut(20) + format_shortcut(9),
            "repeated": format_shortcut(9) * 2,
            "freeze_after_its_base": format_shortcut(8) + freeze,
            "new_threshold": raised_threshold + format_shortcut(9, signer_names=(*GOVERNORS, "governor3")),
        },
        "invalid": {
            "missing": "",
            "only_later": format_shortcut(20),
            "one_governor": format_shortcut(9, signer_names=GOVERNORS[:1]),
            "minority": format_shortcut(9, voters=MAJORITY[:3]),
            "old_threshold": raised_threshold + format_shortcut(9),
            "freeze_without_its_base": freeze,
            "other_number": format_shortcut(9, format_link(replace(GENESIS, number=7))),
            "other_origin": format_shortcut(9, origin="other.example/ledger"),
            "invalid_configuration": format_shortcut(9, governor_threshold=0),
            "resume_checkpoint": format_shortcut(9, resume_checkpoint=Checkpoint(99, bytes(32), 2, 8)),
            "unknown_base": format_shortcut(9, base_number=3),
            "copy_outside_base": format_shortcut(9, copy_offset=2**32 - 1),
        },
    }
    evidence = format_short_evidence(format_shortcut(9))
    return [
        *(
            Vector(name, format_short_evidence(shortcuts), verdict)
            for verdict, texts in cases.items()
            for name, shortcuts in texts.items()
        ),
        Vector("in_version_1", format_short_evidence(format_shortcut(9), version=1), "invalid"),
        Vector("unknown_member_key", format_short_evidence(format_shortcut(9), signer="other"), "invalid"),
        Vector("after_own_history", evidence, "settled", HISTORY_HEADER + format_link(GENESIS)),
        Vector(
            "of_governors_that_own_history_removed",
            evidence,
            "invalid",
            HISTORY_HEADER + format_link(GENESIS, governors=GENESIS.governors[1:]),
        ),
    ]


def create_reuse_vector(name, verdict, used_id_count, key_name):
    first = replace(GENESIS, number=1, replicas=GENESIS.replicas[:7])
    successor = replace(GENESIS.replicas[7], public_key=get_public_key(create_key(key_name)))
    learners = (create_replica(replica_id, is_voter=False) for replica_id in range(8, used_id_count))
    links = format_link(GENESIS, replicas=first.replicas)
    links += format_link(first, replicas=(*first.replicas, successor, *learners))
    return Vector(name, format_receipt(configuration_number=2), verdict, HISTORY_HEADER + links)


SHORTCUT_VECTORS = {
    vector.name: vector
    for vector in (
        *(replace(vector, name=f"shortcut_{vector.name}") for vector in list_shortcut_vectors()),
        create_reuse_vector("id_reused_after_all_others", "settled", 64, "successor"),
        create_reuse_vector("id_reused_before_all_others", "invalid", 63, "successor"),
        create_reuse_vector("key_reused_with_its_id", "invalid", 64, "r7"),
    )
}
