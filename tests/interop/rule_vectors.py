"""Vectors on both sides of each rule for signatures, notes, configurations and white space."""

import struct
from dataclasses import replace

from interop import edwards_curve as curve
from interop.receipt_vectors import (
    GENESIS,
    LEARNER_ID,
    MAJORITY,
    TERM,
    TIME,
    Vector,
    create_member,
    create_replica,
    edit_line,
    encode_transfer_leaf,
    format_evidence,
    format_genesis,
    format_history,
    format_receipt,
    sign_proposal,
)
from lemark.certificate import Checkpoint
from lemark.configuration import Currency, Party
from lemark.encoding import to_base64, to_microseconds

GOVERNORS = ("governor1", "governor2")
RECEIPT = format_receipt()
SIGNED_TEXT = (RECEIPT.split("\n\n")[1] + "\n").encode()


def change_replica(replica_id, **changes):
    return {
        "replicas": tuple(
            replace(replica, **changes) if replica.id == replica_id else replica
            for replica in GENESIS.replicas
        )
    }


def change_member(**changes):
    return {"members": (GENESIS.members[0], replace(GENESIS.members[1], **changes))}


def create_signature_vector(name, verdict, public_key, *signatures):
    """r6 has `public_key`, and one line per signature completes the majority."""
    genesis = replace(GENESIS, **change_replica(6, public_key=public_key))
    replica = genesis.replicas[6]
    lines = "".join(
        f"\u2014 {replica.key_name} {to_base64(replica.key_id + value)}\n" for value in signatures
    )
    return Vector(
        name, format_receipt(signers=MAJORITY[:3]) + lines, verdict, genesis=format_genesis(genesis)
    )


def list_signature_vectors():
    key, mixed_key = curve.encode_point(curve.BASE_POINT), curve.MIXED_ORDER_ENCODING
    valid = curve.sign_message(1, key, SIGNED_TEXT, 5)
    unreduced = valid[:32] + curve.encode_scalar(int.from_bytes(valid[32:], "little") + curve.GROUP_ORDER)
    cases = [
        ("chosen_nonce", "settled", key, valid),
        ("two_valid_signatures", "settled", key, valid, curve.sign_message(1, key, SIGNED_TEXT, 6)),
        ("second_line_invalid", "invalid", key, valid, bytes(64)),
        ("first_line_invalid", "invalid", key, bytes(64), valid),
        ("second_line_short", "invalid", key, valid, valid[:10]),
        ("second_line_empty", "invalid", key, valid, b""),
        ("signature_long", "invalid", key, valid + b"\0"),
        ("scalar_not_reduced", "invalid", key, unreduced),
        ("r_is_identity", "invalid", key, curve.sign_message(1, key, SIGNED_TEXT, 0)),
        (
            "r_has_mixed_order",
            "invalid",
            key,
            curve.sign_message(1, key, SIGNED_TEXT, 5, curve.ORDER_8_POINT),
        ),
        ("key_off_curve", "invalid", curve.OFF_CURVE_ENCODING, valid),
        (
            "mixed_order_key",
            "settled",
            mixed_key,
            curve.sign_with_challenge_residue(1, mixed_key, SIGNED_TEXT, 0),
        ),
        (
            "valid_only_with_cofactor",
            "invalid",
            mixed_key,
            curve.sign_with_challenge_residue(1, mixed_key, SIGNED_TEXT, 1),
        ),
        *(
            (
                f"small_order_key_{index}",
                "invalid",
                weak_key,
                curve.sign_with_challenge_residue(0, weak_key, SIGNED_TEXT, 0),
            )
            for index, weak_key in enumerate(curve.SMALL_ORDER_ENCODINGS)
        ),
    ]
    return [create_signature_vector(*case) for case in cases]


def list_text_vectors():
    witness_line = f"\u2014 witness.example {to_base64(bytes(68))}\n"
    evidence, leaf, created_at = format_evidence(), encode_transfer_leaf(), to_microseconds(TIME)

    def replace_time(old_time, new_time):
        return format_receipt(leaf.replace(struct.pack("<Q", old_time), struct.pack("<Q", new_time)))

    year_10000 = 253402300800 * 10**6
    cases = {
        "settled": {
            "surrounding_white_space": f"\ufeff\r\n \t\u00a0{RECEIPT} \n\t\n",
            "line_ends_converted_twice": RECEIPT.replace("\n", "\r\r\n"),
            "evidence_indented": "\n  " + evidence.replace("\n", " \n  "),
            "hundred_signature_lines": RECEIPT + 96 * witness_line,
            "created_in_year_9999": replace_time(created_at, year_10000 - 1),
        },
        "invalid": {
            "carriage_returns_only": RECEIPT.replace("\n", "\r"),
            "space_in_signed_text": RECEIPT.replace("term 2\n", "term 2 \n"),
            "too_many_signature_lines": RECEIPT + 97 * witness_line,
            "base64_padding_missing": RECEIPT + witness_line.replace("=", ""),
            "base64_padding_bits_set": RECEIPT + witness_line.replace("A=", "B="),
            "index_has_sign": RECEIPT.replace("index 5", "index +5"),
            "index_has_arabic_digit": RECEIPT.replace("index 5", "index \u0665"),
            "created_in_year_10000": replace_time(created_at, year_10000),
            "executed_in_year_10000": replace_time(created_at + 8000, year_10000),
        },
    }
    history = format_history(sign_proposal(GENESIS, GOVERNORS))
    return [
        *(Vector(name, text, verdict) for verdict, texts in cases.items() for name, text in texts.items()),
        Vector(
            "evidence_known_link_ignored",
            edit_line(evidence, 0, lambda line: line + "link !\n"),
            "settled",
            history,
        ),
        Vector("evidence_link_without_value", evidence + "link\n", "invalid", history),
    ]


def list_genesis_syntax_vectors():
    cases = {
        "settled": {
            "hexadecimal_integer": ("threshold = 2", "threshold = 0x2"),
            "unicode_escape": ('"paris"', '"p\\u0061ris"'),
            "comment_with_syntax": ('"paris"', "'''paris''' # {\"\\x,}"),
            "array_on_several_lines": (" }]", " },\n]"),
        },
        "invalid": {
            "float": ("threshold = 2", "threshold = 2.0"),
            "negative_integer": ("minor_digits = 2", "minor_digits = -254"),
            "integer_overflow": ("version = 1", f"version = 1\nrules_version = {2**32 + 1}"),
            "byte_escape": ('"paris"', '"p\\x61ris"'),
            "inline_table_with_trailing_comma": (" }]", ", }]"),
            "inline_table_on_two_lines": (" }]", "\n}]"),
            "carriage_return": ("version = 1\n", "version = 1\r"),
            "date_as_table": ("version = 1", "version = 1\nauditors = [2027-01-01]"),
        },
    }
    return [
        Vector(f"genesis_{name}", RECEIPT, verdict, genesis=format_genesis(GENESIS).replace(*edit))
        for verdict, edits in cases.items()
        for name, edit in edits.items()
    ]


def list_configuration_vectors():
    """Each change is applied to genesis, and also by a link that the governors have signed."""
    cases = {
        "settled": {
            "unused_small_order_key": change_member(public_key=bytes(32)),
            "longest_site": change_replica(1, site="s" * 32),
            "highest_port": change_replica(1, peer_address="[::1]:65535"),
            "no_bic": change_member(bic=""),
        },
        "invalid": {
            "long_site": change_replica(1, site="s" * 33),
            "site_with_space": change_replica(1, site="new york"),
            "address_without_port": change_replica(1, peer_address="host"),
            "address_without_host": change_replica(1, peer_address=":1"),
            "port_too_high": change_replica(1, client_address="host:65536"),
            "port_with_leading_zero": change_replica(1, client_address="host:01"),
            "repeated_address": change_replica(1, client_address=GENESIS.replicas[0].peer_address),
            "short_bic": change_member(bic="BBBB"),
            "repeated_bic": change_member(bic=GENESIS.members[0].bic),
            "debit_cap_too_high": change_member(debit_caps=(("EUR", 10**18),)),
            "member_named_as_replica": {
                "members": (*GENESIS.members, replace(create_member("x", ""), name="r1"))
            },
            "member_name_with_slash": {"members": (*GENESIS.members, create_member("bank01/a", ""))},
            "lower_case_currency": {"currencies": (*GENESIS.currencies, Currency("usd", 2))},
            "repeated_currency": {"currencies": (Currency("EUR", 0), *GENESIS.currencies)},
            "nine_minor_digits": {"currencies": (*GENESIS.currencies, Currency("USD", 9))},
            "replica_id_too_high": {"replicas": (*GENESIS.replicas, create_replica(255, is_voter=False))},
        },
    }
    return [
        vector
        for verdict, changes_by_name in cases.items()
        for name, changes in changes_by_name.items()
        for vector in (
            Vector(f"genesis_{name}", RECEIPT, verdict, genesis=format_genesis(replace(GENESIS, **changes))),
            Vector(
                f"link_{name}", RECEIPT, verdict, format_history(sign_proposal(GENESIS, GOVERNORS, **changes))
            ),
        )
    ]


def list_transition_vectors():
    new_replica = create_replica(10)
    changes_by_name = {
        "joins_as_voter": {"replicas": (*GENESIS.replicas, new_replica)},
        "removes_voter": {"replicas": GENESIS.replicas[1:]},
        "changes_replica_key": change_replica(1, public_key=new_replica.public_key),
        "reuses_replica_key": change_replica(LEARNER_ID, id=10),
        "removes_member": {"members": GENESIS.members[:1]},
        "changes_minor_digits": {"currencies": (Currency("EUR", 0), Currency("JPY", 0))},
        "has_rules_version_0": {"rules_version": 0},
        "has_no_duplicate_window": {"duplicate_window_seconds": 0},
        "has_unnamed_auditor": {"auditors": (Party("", new_replica.public_key),)},
    }
    histories = {
        f"link_{name}": format_history(sign_proposal(GENESIS, GOVERNORS, **changes))
        for name, changes in changes_by_name.items()
    }
    recovery = sign_proposal(
        GENESIS, GOVERNORS, Checkpoint(20, bytes(32), TERM, 0), replicas=(GENESIS.replicas[0], new_replica)
    )
    histories["recovery_keeps_replica"] = f"lemark/history/v1\nlemark/recovery/v1\n{to_base64(recovery)}\n"
    return [Vector(name, RECEIPT, "invalid", history) for name, history in histories.items()]


RULE_VECTORS = {
    vector.name: vector
    for vector in list_signature_vectors()
    + list_text_vectors()
    + list_genesis_syntax_vectors()
    + list_configuration_vectors()
    + list_transition_vectors()
}
