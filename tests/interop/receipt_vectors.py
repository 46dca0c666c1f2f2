"""The shared set of valid and invalid receipts, on which all four verifiers must agree."""

import base64
import struct
from dataclasses import dataclass, replace
from datetime import datetime, timezone
from hashlib import sha256

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lemark import EntryKind, Outcome, Transfer
from lemark.certificate import Checkpoint
from lemark.configuration import Configuration, Currency, Member, Party, Replica, encode_configuration
from lemark.encoding import encode_integer, encode_list, encode_string, to_base64, to_microseconds
from lemark.keys import get_public_key
from lemark.leaf import LEAF_TAG
from lemark.merkle import RangeTree, compute_root, hash_leaf
from lemark.transfer import compute_transfer_digest, encode_batch_statement, encode_transfer

ORIGIN = "settlement.example/ledger"
TIME = datetime(2027, 1, 5, 9, 30, tzinfo=timezone.utc)
TERM = 2
MAJORITY = (0, 2, 3, 6)
LEARNER_ID = 7
MARKUP_REFERENCE = '<img src=x onerror="document.title=1"><b>&amp;'


MARKUP_PAYLOAD = b"<Document><script>document.title=1</script><b>Invoice 42</b></Document>"


def create_key(name):
    return Ed25519PrivateKey.from_private_bytes(sha256(name.encode()).digest())


def create_replica(replica_id, is_voter=True):
    return Replica(
        replica_id,
        ("frankfurt", "paris", "milan")[replica_id % 3],
        f"{ORIGIN}/r{replica_id}",
        get_public_key(create_key(f"r{replica_id}")),
        f"127.0.0.1:{7100 + replica_id}",
        f"127.0.0.1:{7200 + replica_id}",
        is_voter,
    )


def create_member(name, bic):
    return Member(name, bic, get_public_key(create_key(name)), False, (("EUR", 10**18 - 1),))


GENESIS = Configuration(
    ORIGIN,
    0,
    1,
    432000,
    (Currency("EUR", 2), Currency("JPY", 0)),
    (*map(create_replica, range(7)), create_replica(LEARNER_ID, is_voter=False)),
    (create_member("bank01", "AAAADEFFXXX"), create_member("bank02", "BBBBFRPPXXX")),
    2,
    tuple(Party(name, get_public_key(create_key(name))) for name in ("governor1", "governor2", "governor3")),
    (),
    (),
    (),
)


def format_verifier_key(replica):
    return f"{replica.key_name}+{replica.key_id.hex()}+{to_base64(bytes([1]) + replica.public_key)}"


def format_genesis(genesis):
    tables = [f'version = 1\norigin = "{genesis.origin}"\ngovernor_threshold = {genesis.governor_threshold}']
    for currency in genesis.currencies:
        tables.append(f'[[currencies]]\ncode = "{currency.code}"\nminor_digits = {currency.minor_digits}')
    for replica in genesis.replicas:
        tables.append(
            f'[[replicas]]\nid = "{replica.name}"\nsite = "{replica.site}"\n'
            f'verifier_key = "{format_verifier_key(replica)}"\npeer_address = "{replica.peer_address}"\n'
            f'client_address = "{replica.client_address}"\nis_voter = {str(replica.is_voter).lower()}'
        )
    for governor in genesis.governors:
        tables.append(
            f'[[governors]]\nname = "{governor.name}"\npublic_key = "{to_base64(governor.public_key)}"'
        )
    for member in genesis.members:
        tables.append(
            f'[[members]]\nname = "{member.name}"\nbic = "{member.bic}"\n'
            f'public_key = "{to_base64(member.public_key)}"\n'
            f'debit_caps = [{{ currency = "EUR", amount_minor = {member.debit_caps[0][1]} }}]'
        )
    return "\n\n".join(tables) + "\n"


def encode_leaf(kind, body, index=5, term=TERM):
    return LEAF_TAG + struct.pack("<BQQQ", kind, term, index, to_microseconds(TIME) + 8000) + body


def encode_transfer_leaf(
    outcome=Outcome.SETTLED, reference="INV-2027-0042", amount_minor=1250050, **position
):
    fields = encode_transfer("bank01", Transfer(reference, "bank01", "bank02", amount_minor, "EUR"), TIME)[1]
    return encode_leaf(
        EntryKind.TRANSFER, fields + bytes(32) + struct.pack("<BQQq", outcome, 1, 1, 0), **position
    )


def format_signature_line(replica_id, text, key_name=None):
    replica = create_replica(replica_id)
    signature = create_key(key_name or replica.name).sign(text.encode())
    return f"\u2014 {replica.key_name} {to_base64(replica.key_id + signature)}\n"


def list_leaf_hashes(leaf, index, tree_size):
    return [hash_leaf(leaf if other == index else bytes([other])) for other in range(tree_size)]


def build_tree(leaf, index, tree_size):
    return RangeTree(list_leaf_hashes(leaf, index, tree_size), 0, tree_size, [])


def format_receipt(leaf=None, index=5, tree_size=13, signers=MAJORITY, configuration_number=0, origin=ORIGIN):
    leaf = encode_transfer_leaf(index=index) if leaf is None else leaf
    tree = build_tree(leaf, index, tree_size)
    text = Checkpoint(tree_size, tree.root, TERM, configuration_number).format_text(origin)
    proof = "".join(to_base64(node) + "\n" for node in tree.build_inclusion_proof(index))
    signatures = "".join(format_signature_line(replica_id, text) for replica_id in signers)
    return f"c2sp.org/tlog-proof@v1\nextra {to_base64(leaf)}\nindex {index}\n{proof}\n{text}\n{signatures}"


def sign_proposal(
    base, signer_names, resume_checkpoint=None, certified_index=None, reset_time=None, epoch=b"", **changes
):
    proposal = base.compute_digest() + encode_configuration(replace(base, number=base.number + 1, **changes))
    if resume_checkpoint:
        term, index = resume_checkpoint.term, resume_checkpoint.tree_size - 1
        checkpoint = struct.pack("<QQ32sQ", term, index, resume_checkpoint.root, base.number)
        if certified_index is None:
            proposal += b"\x01" + checkpoint
        else:
            proposal += (b"\x04" if epoch else b"\x02") + checkpoint + struct.pack("<Q", certified_index)
            proposal += epoch
    elif reset_time:
        proposal += b"\x03" + struct.pack("<Q", to_microseconds(reset_time))
    else:
        proposal += b"\x00"
    message = encode_string("lemark/governance/v1") + proposal
    return proposal + encode_list(
        signer_names, lambda name: encode_string(name) + create_key(name).sign(message)
    )


def format_history(signed_proposal, kind=EntryKind.GOVERNANCE, signers=MAJORITY):
    leaf = encode_leaf(kind, encode_integer(len(signed_proposal), 4) + signed_proposal)
    return "lemark/history/v1\n" + format_receipt(leaf, signers=signers)


@dataclass
class Vector:
    name: str
    receipt: str  # Or an evidence file.
    verdict: str  # "settled", "rejected", "open", "applied", "committed" (not a transfer) or "invalid".
    history: str | None = None
    genesis: str = format_genesis(GENESIS)
    # Go's packages check the proof and the note in canonical form, and know nothing of Lemark's own formats.
    is_checked_by_go: bool = False


def edit_line(text, line_index, edit_text):
    lines = text.splitlines(keepends=True)
    lines[line_index] = edit_text(lines[line_index])
    return "".join(lines)


def flip_last_bit(line):
    prefix, separator, encoded = line.rpartition(" ")
    data = base64.b64decode(encoded)
    return prefix + separator + to_base64(data[:-1] + bytes([data[-1] ^ 1])) + "\n"


def list_proof_vectors():
    receipt = format_receipt()
    signed_text = receipt.split("\n\n")[1] + "\n"
    three_signers = format_receipt(signers=MAJORITY[:3])
    cases = {
        "settled": {
            "majority": receipt,
            "all_signers": format_receipt(signers=range(8)),
            "unknown_signer_added": format_receipt(signers=(*MAJORITY, 9)),
            "signer_repeated": format_receipt(signers=(*MAJORITY, 0)),
            "first_leaf": format_receipt(index=0),
            "last_leaf": format_receipt(index=12),
            "only_leaf": format_receipt(index=0, tree_size=1),
            "maximum_amount": format_receipt(encode_transfer_leaf(amount_minor=10**18 - 1)),
            "markup_reference": format_receipt(encode_transfer_leaf(reference=MARKUP_REFERENCE)),
        },
        "rejected": {
            "insufficient_funds": format_receipt(encode_transfer_leaf(Outcome.INSUFFICIENT_FUNDS)),
            "account_limit_reached": format_receipt(encode_transfer_leaf(Outcome.ACCOUNT_LIMIT_REACHED)),
            "deadline_passed": format_receipt(encode_transfer_leaf(Outcome.DEADLINE_PASSED)),
        },
        "committed": {"checkpoint_entry": format_receipt(encode_leaf(EntryKind.CHECKPOINT, bytes(4)))},
        "invalid": {
            "minority": three_signers,
            "minority_with_repeated_signer": format_receipt(signers=(0, 2, 3, 0)),
            "minority_with_learner": format_receipt(signers=(0, 2, 3, LEARNER_ID)),
            "minority_with_unknown_signer": format_receipt(signers=(0, 2, 3, 9)),
            "no_signers": format_receipt(signers=()),
            "signature_of_another_key": three_signers + format_signature_line(6, signed_text, "r0"),
            "signature_altered": edit_line(receipt, -1, flip_last_bit),
            "fifth_signature_altered": edit_line(format_receipt(signers=range(5)), -1, flip_last_bit),
            "signature_truncated": receipt[:-9] + "\n",
            "dash_replaced": receipt.replace("\u2014", "-"),
            "other_origin": format_receipt(origin="other.example/ledger"),
            "amount_altered": edit_line(
                receipt, 1, lambda _: f"extra {to_base64(encode_transfer_leaf(amount_minor=1))}\n"
            ),
            "leaf_not_base64": edit_line(receipt, 1, lambda line: line.replace("extra ", "extra !")),
            "leaf_missing": edit_line(receipt, 1, lambda _: ""),
            "index_altered": receipt.replace("index 5", "index 4"),
            "index_outside_tree": receipt.replace("index 5", "index 13"),
            "index_above_64_bits": receipt.replace("index 5", f"index {2**64 + 5}"),
            "proof_altered": edit_line(receipt, 4, flip_last_bit),
            "proof_shortened": edit_line(receipt, 4, lambda _: ""),
            "proof_extended": edit_line(receipt, 4, lambda line: line + line),
            "tree_size_altered": receipt.replace("\n13\n", "\n14\n"),
            "root_altered": edit_line(receipt, 10, flip_last_bit),
            "term_altered": receipt.replace("term 2", "term 3"),
            "other_header": receipt.replace("@v1", "@v2"),
            "note_missing": receipt.split("\n\n")[0] + "\n",
            "trailing_text": receipt + "paid\n",
            "blank": "\n",
        },
    }
    return [
        Vector(name, text, verdict, is_checked_by_go=True)
        for verdict, texts in cases.items()
        for name, text in texts.items()
    ]


def list_format_vectors():
    receipt, leaf, genesis = format_receipt(), encode_transfer_leaf(), format_genesis(GENESIS)
    invalid_leaves = {
        "leaf_names_other_index": encode_transfer_leaf(index=6),
        "leaf_names_later_term": encode_transfer_leaf(term=TERM + 1),
        "leaf_has_other_tag": leaf.replace(b"/v1", b"/v2"),
        "leaf_has_unknown_kind": encode_leaf(max(EntryKind) + 1, bytes(4)),
        "leaf_has_unknown_outcome": encode_transfer_leaf(outcome=max(Outcome) + 1),
        "leaf_has_trailing_byte": leaf + b"\x00",
        "leaf_is_truncated": leaf[:-1],
    }
    invalid_genesis_files = {
        "genesis_repeats_a_key": format_genesis(
            replace(
                GENESIS,
                replicas=(
                    *GENESIS.replicas,
                    replace(create_replica(8), public_key=GENESIS.replicas[0].public_key),
                ),
            )
        ),
        "genesis_has_wrong_key_id": genesis.replace(GENESIS.replicas[1].key_id.hex(), "00000000"),
        "genesis_has_unknown_key": genesis.replace("is_voter = true", "is_votr = true"),
        "genesis_has_other_version": genesis.replace("version = 1", "version = 2"),
        "genesis_is_truncated": genesis[:-5],
    }
    return [
        Vector(
            "saved_on_windows",
            "\ufeff" + receipt.replace("\n", "\r\n") + "\r\n",
            "settled",
            genesis="\ufeff" + genesis.replace("\n", "\r\n"),
        ),
        Vector("final_newline_missing", receipt[:-1], "settled"),
        Vector("index_has_leading_zero", receipt.replace("index 5", "index 05"), "invalid"),
        *(Vector(name, format_receipt(encoded), "invalid") for name, encoded in invalid_leaves.items()),
        *(Vector(name, receipt, "invalid", genesis=text) for name, text in invalid_genesis_files.items()),
    ]


def list_history_vectors():
    governors = ("governor1", "governor3")
    promoted_replicas = tuple(replace(replica, is_voter=replica.id != 0) for replica in GENESIS.replicas)
    promotion = sign_proposal(GENESIS, governors, replicas=promoted_replicas)
    receipt = format_receipt(signers=(2, 3, 6, LEARNER_ID), configuration_number=1)
    old_voters_receipt = format_receipt(configuration_number=1)
    frozen_members = (replace(GENESIS.members[0], is_suspended=True), GENESIS.members[1])
    resume_checkpoint = Checkpoint(13, build_tree(encode_transfer_leaf(), 5, 13).root, TERM, 0)
    recovery = sign_proposal(
        GENESIS, governors, resume_checkpoint, replicas=tuple(map(create_replica, (10, 11, 12)))
    )
    recovery_history = f"lemark/history/v1\nlemark/recovery/v1\n{to_base64(recovery)}\n"
    # The salvaged tail is longer than the receipt's tree, but belongs to an earlier term.
    stale_tail_recovery = sign_proposal(
        GENESIS, governors, Checkpoint(20, bytes(32), TERM - 1, 0), 3, replicas=(create_replica(10),)
    )
    stale_tail_history = recovery_history.replace(to_base64(recovery), to_base64(stale_tail_recovery))
    invalid_histories = {
        "one_governor": format_history(sign_proposal(GENESIS, governors[:1])),
        "governor_repeated": format_history(sign_proposal(GENESIS, governors[:1] * 2)),
        "member_as_governor": format_history(sign_proposal(GENESIS, ("governor1", "bank01"))),
        "governor_signature_altered": format_history(sign_proposal(GENESIS, governors)[:-1] + b"\x10"),
        "proposal_of_other_base": format_history(sign_proposal(replace(GENESIS, rules_version=2), governors)),
        "link_signed_by_minority": format_history(sign_proposal(GENESIS, governors), signers=MAJORITY[:3]),
        "link_is_not_governance": format_history(sign_proposal(GENESIS, governors), kind=EntryKind.SNAPSHOT),
        "freeze_of_another_member": format_history(
            sign_proposal(GENESIS, ["bank02"], members=frozen_members)
        ),
        "freeze_with_other_change": format_history(
            sign_proposal(GENESIS, ["bank01"], members=frozen_members, governor_threshold=1)
        ),
        "recovery_without_checkpoint": recovery_history.replace(
            to_base64(recovery), to_base64(sign_proposal(GENESIS, governors))
        ),
    }
    return [
        Vector("new_voters", receipt, "settled", format_history(promotion)),
        Vector("old_receipt_with_history", format_receipt(), "settled", format_history(promotion)),
        Vector("history_missing", receipt, "invalid"),
        Vector("history_is_empty", receipt, "invalid", "lemark/history/v1\n"),
        Vector("old_voters_in_new_configuration", old_voters_receipt, "invalid", format_history(promotion)),
        Vector(
            "freeze",
            old_voters_receipt,
            "settled",
            format_history(sign_proposal(GENESIS, ["bank01"], members=frozen_members)),
        ),
        Vector(
            "after_recovery",
            format_receipt(signers=(10, 12), configuration_number=1),
            "settled",
            recovery_history,
        ),
        Vector("at_resume_checkpoint", format_receipt(), "settled", recovery_history),
        Vector("before_resume_checkpoint", format_receipt(tree_size=9), "settled", recovery_history),
        Vector("beyond_resume_checkpoint", format_receipt(tree_size=14), "invalid", recovery_history),
        Vector("later_term_than_resume_checkpoint", format_receipt(), "invalid", stale_tail_history),
        Vector(
            "after_recovery_with_certified_index",
            format_receipt(signers=(10,), configuration_number=1),
            "settled",
            stale_tail_history,
        ),
        Vector("fork_of_resume_checkpoint", format_receipt(index=4), "invalid", recovery_history),
        *(Vector(name, old_voters_receipt, "invalid", text) for name, text in invalid_histories.items()),
    ]


def build_consistency_proof(hashes, old_size, is_whole_tree=True):
    """SUBPROOF of RFC 6962, section 2.1.2."""
    if old_size == len(hashes):
        return [] if is_whole_tree else [compute_root(hashes)]
    split = 1 << (len(hashes) - 1).bit_length() - 1
    if old_size <= split:
        return build_consistency_proof(hashes[:split], old_size, is_whole_tree) + [
            compute_root(hashes[split:])
        ]
    return build_consistency_proof(hashes[split:], old_size - split, False) + [compute_root(hashes[:split])]


def format_evidence(
    signer="bank01",
    linked_size=None,
    links=(),
    configuration_number=0,
    sent_payload=MARKUP_PAYLOAD,
    kind=EntryKind.TRANSFER,
    outcome=Outcome.SETTLED,
    **changes,
):
    """The transfer is at offset 1 of a batch of 3. `changes` replaces parts of the file after the signing."""
    fields = encode_transfer(
        "bank01", Transfer("INV-2027-0042", "bank01", "bank02", 1250050, "EUR", payload=sent_payload), TIME
    )[1]
    batch = RangeTree([bytes(32), compute_transfer_digest(fields), bytes(32)], 0, 3, [])
    key = get_public_key(create_key(signer))
    signature = create_key(signer).sign(encode_batch_statement(ORIGIN, "bank01", 3, batch.root))
    commitment = sha256(
        encode_string("lemark/signature/v1") + key + encode_integer(3, 4) + batch.root + signature
    ).digest()
    parts = {
        "payload": sent_payload,
        "signature": signature,
        "offset": 1,
        "commitment": commitment,
        "trailing_bytes": b"",
        **changes,
    }
    leaf = encode_leaf(kind, fields + parts["commitment"] + struct.pack("<BQQq", outcome, 1, 1, 0))
    authorization = b"".join(
        [
            encode_integer(len(parts["payload"]), 4),
            parts["payload"],
            key,
            parts["signature"],
            struct.pack("<II", 3, parts["offset"]),
            batch.root,
            encode_list(batch.build_inclusion_proof(1), bytes),
            parts["trailing_bytes"],
        ]
    )
    lines = [("link", link.encode()) for link in links]
    lines += [
        ("receipt", format_receipt(leaf, configuration_number=configuration_number).encode()),
        ("authorization", authorization),
    ]
    if linked_size:
        linked_receipt = format_receipt(
            changes.get("linked_leaf", leaf),
            tree_size=linked_size,
            signers=changes.get("linked_signers", MAJORITY),
        )
        note = linked_receipt.split("\n\n", 1)[1].encode()
        proof = build_consistency_proof(list_leaf_hashes(leaf, 5, max(13, linked_size)), min(13, linked_size))
        lines.append(("consistency", encode_integer(len(note), 4) + note + encode_list(proof, bytes)))
    return "lemark/evidence/v1\n" + "".join(f"{name} {to_base64(value)}\n" for name, value in lines)


def list_evidence_vectors():
    rotated_members = (
        replace(GENESIS.members[0], public_key=get_public_key(create_key("new key"))),
        GENESIS.members[1],
    )
    link = format_history(sign_proposal(GENESIS, ("governor1", "governor2"), members=rotated_members)).split(
        "\n", 1
    )[1]
    evidence = format_evidence()
    cases = {
        "settled": {
            "plain": evidence,
            "saved_on_windows": "\ufeff" + evidence.replace("\n", "\r\n") + "\r\n",
            **{f"linked_to_size_{size}": format_evidence(linked_size=size) for size in (8, 11, 13, 21)},
            "new_key": format_evidence("new key", links=[link], configuration_number=1),
            "old_key": format_evidence(links=[link], configuration_number=1),
        },
        "invalid": {
            "payload_altered": format_evidence(payload=b"other"),
            "key_of_another_member": format_evidence("bank02"),
            "signature_altered": format_evidence(signature=create_key("bank01").sign(b"other")),
            "signature_not_in_leaf": format_evidence(commitment=bytes(32)),
            "offset_altered": format_evidence(offset=0),
            "trailing_bytes": format_evidence(trailing_bytes=b"\x00"),
            "link_missing": format_evidence("new key", configuration_number=1),
            "authorization_missing": edit_line(evidence, 2, lambda _: ""),
            "receipt_repeated": edit_line(evidence, 1, lambda line: line + line),
            "linked_to_minority": format_evidence(linked_size=21, linked_signers=MAJORITY[:3]),
            **{
                f"linked_to_fork_of_size_{size}": format_evidence(linked_size=size, linked_leaf=b"other")
                for size in (8, 13, 21)
            },
        },
    }
    return [
        Vector(f"evidence_{name}", text, verdict)
        for verdict, texts in cases.items()
        for name, text in texts.items()
    ]


VECTORS = {
    vector.name: vector
    for vector in list_proof_vectors()
    + list_format_vectors()
    + list_history_vectors()
    + list_evidence_vectors()
}


def write_vector_files(vector, directory):
    """Returns the paths of the genesis, receipt and history files. The last is None without a history."""
    directory.mkdir(exist_ok=True)
    texts = {
        "genesis.toml": vector.genesis,
        "transfer.tlog-proof": vector.receipt,
        "chain.txt": vector.history,
    }
    for name, text in texts.items():
        if text is not None:
            (directory / name).write_bytes(text.encode())
    return [None if text is None else directory / name for name, text in texts.items()]
