"""Valid and invalid statements of bank01, with three transfers between two balances."""

import struct

from interop.receipt_vectors import (
    GENESIS,
    MAJORITY,
    ORIGIN,
    TERM,
    TIME,
    Vector,
    edit_line,
    encode_leaf,
    flip_last_bit,
    format_history,
    format_signature_line,
    sign_proposal,
)
from lemark import EntryKind, Operation, Outcome, Transfer
from lemark.certificate import Checkpoint
from lemark.encoding import encode_integer, encode_list, encode_string, to_base64
from lemark.merkle import RangeTree, compute_root, hash_leaf
from lemark.transfer import encode_transfer

UETR = "eb6305c9-1f7f-49de-aed0-16487c27b42d"


def encode_entry(index, transfer, debtor_sequence, creditor_sequence=0, detail=0, outcome=Outcome.SETTLED):
    result = struct.pack("<BQQq", outcome, debtor_sequence, creditor_sequence, detail)
    return encode_leaf(
        EntryKind.TRANSFER, encode_transfer("bank01", transfer, TIME)[1] + bytes(32) + result, index
    )


def encode_balance(index, sequence, balance_minor, account="bank01", operation=Operation.CLOSE_STATEMENT):
    return encode_entry(
        index, Transfer("balance", account, "", 0, "EUR", operation=operation), sequence, detail=balance_minor
    )


def encode_credit(sequence=3, creditor="bank01", currency="EUR", **result):
    return encode_entry(3, Transfer("<b>Rent-1", "bank02", creditor, 700, currency), 9, sequence, **result)


def format_statement(changed_leaves=None, signers=MAJORITY, configuration_number=0, closing=None):
    """`closing` is the index of a closing transfer, the account and its balance."""
    leaves_by_index = {
        0: b"genesis",
        1: encode_balance(1, 1, -100),
        2: encode_entry(2, Transfer(UETR, "bank01", "bank02", 250, "EUR"), 2, 8),
        3: encode_credit(),
        4: encode_entry(4, Transfer("INV-1 ", "bank01", "bank02", 50, "EUR"), 4, 10),
        5: encode_balance(5, 4, 300),
    }
    leaves = list((leaves_by_index | (changed_leaves or {})).values())
    last_index = len(leaves) - 1
    hashes = list(map(hash_leaf, leaves))
    tree = RangeTree(hashes, 0, len(hashes), [])
    text = Checkpoint(len(hashes), tree.root, TERM, configuration_number).format_text(ORIGIN)
    note = text + "\n" + "".join(format_signature_line(signer, text) for signer in signers)

    def encode_receipt(index):
        proof = "".join(to_base64(node) + "\n" for node in tree.build_inclusion_proof(index))
        extra = to_base64(leaves[index])
        return f"c2sp.org/tlog-proof@v1\nextra {extra}\nindex {index}\n{proof}\n{note}".encode()

    encoded_leaves = encode_list(leaves[2:last_index], lambda leaf: encode_integer(len(leaf), 4) + leaf)
    lines = {
        "opening": encode_receipt(1),
        "closing": encode_receipt(closing[0] if closing else last_index),
        **({"balance": encode_string(closing[1]) + struct.pack("<q", closing[2])} if closing else {}),
        "checkpoint": note.encode(),
        "entries": encode_integer(2, 8)
        + encoded_leaves
        + encode_list([compute_root(hashes[:2]), hashes[last_index]], bytes),
    }
    header = f"lemark/statement/v{2 if closing else 1}\n"
    return header + "".join(f"{name} {to_base64(value)}\n" for name, value in lines.items())


def list_statement_vectors():
    statement = format_statement()
    link = format_history(sign_proposal(GENESIS, ("governor1", "governor2"))).split("\n", 1)[1]
    link_line = f"link {to_base64(link.encode())}\n"
    cases = {
        "complete": {
            "plain": statement,
            "closed_by_debit": format_statement(closing=(4, "bank01", 300)),
            "closed_by_credit_inside_a_range": format_statement(closing=(3, "bank01", 350)),
            "saved_on_windows": "\ufeff\r\n" + statement.replace("\n", "\r\n") + " ",
            "with_link": edit_line(
                format_statement(configuration_number=1), 0, lambda line: line + link_line
            ),
        },
        "invalid": {
            "other_balance_after_transfer": format_statement(closing=(3, "bank01", 300)),
            "closed_for_the_counterparty": format_statement(closing=(4, "bank02", 300)),
            "closing_is_no_transfer": format_statement(closing=(5, "bank01", 300)),
            "closed_after_a_gap": format_statement({3: encode_credit(4)}, closing=(3, "bank01", 350)),
            "closing_transfer_in_version_1": edit_line(
                format_statement(closing=(4, "bank01", 300)), 0, lambda line: line.replace("v2", "v1")
            ),
            "link_after_its_use": format_statement(configuration_number=1) + link_line,
            "minority": format_statement(signers=MAJORITY[:3]),
            **{f"line_{index}_missing": edit_line(statement, index, lambda _: "") for index in range(1, 5)},
            "entries_repeated": edit_line(statement, 4, lambda line: line + line),
            "proof_altered": edit_line(statement, 4, flip_last_bit),
            "sequence_gap": format_statement({3: encode_credit(sequence=4)}),
            "entry_of_other_account": format_statement({3: encode_credit(creditor="bank01/other")}),
            "entry_of_other_currency": format_statement({3: encode_credit(currency="JPY")}),
            "rejected_entry": format_statement({3: encode_credit(outcome=Outcome.INSUFFICIENT_FUNDS)}),
            "last_entry_missing": format_statement({5: encode_balance(5, 5, 300)}),
            "other_balance": format_statement({5: encode_balance(5, 4, 301)}),
            "opening_of_other_account": format_statement({1: encode_balance(1, 1, -100, "bank02")}),
            "closing_is_no_balance": format_statement(
                {5: encode_balance(5, 4, 300, operation=Operation.OPEN_ACCOUNT)}
            ),
        },
    }
    return [
        Vector(f"statement_{name}", text, verdict)
        for verdict, texts in cases.items()
        for name, text in texts.items()
    ]


STATEMENT_VECTORS = {vector.name: vector for vector in list_statement_vectors()}
