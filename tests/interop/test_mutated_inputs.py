"""The C++, Python and browser verifiers agree on randomly mutated files."""

import base64
import os
import random
import re

import pytest

from interop.receipt_vectors import (
    GENESIS,
    VECTORS,
    create_key,
    encode_transfer_leaf,
    format_history,
    format_receipt,
    sign_proposal,
    write_vector_files,
)
from interop.statement_vectors import STATEMENT_VECTORS
from interop.verifiers import get_browser_verdicts, get_cpp_verdicts, get_python_verdict
from lemark.encoding import encode_list, encode_string

MUTATION_COUNT = int(os.environ.get("LEMARK_MUTATION_COUNT", "100"))
GENESIS_INDEX, PROOF_INDEX, HISTORY_INDEX = range(3)
INSERTIONS = [
    *(
        character.encode()
        for character in " \t\r\n\0\v\f\x1c\x7f\x85\u00a0\u2028\u3000\ufeff\u0661=+-_0A#\"'\\,.[]{}"
    ),
    *(b"\xff", b"\xc2", b"\xed\xa0\x80", b"\r\n", b""),
]


def mutate_bytes(data, generator):
    offset = generator.randrange(len(data))
    value = generator.choice([0, 1, 2, 0xFF, data[offset] ^ 1 << generator.randrange(8)])
    return data[:offset] + bytes([value]) + data[offset + generator.choice([0, 1, 1, 1, 1, 2]) :]


def mutate_text(data, generator):
    lines = data.splitlines(keepends=True)
    index = generator.randrange(len(lines))
    line, choice = lines[index], generator.random()
    if choice < 0.2:
        lines.insert(generator.randrange(len(lines) + 1), line if choice < 0.1 else lines.pop(index))
    elif choice < 0.3:
        del lines[index]
    elif choice < 0.7 and (match := re.fullmatch(rb"([a-z]+ )(\S{100,})\n", line)):
        value = base64.b64decode(match[2])
        mutate_value = mutate_bytes if b"\0" in value else mutate_text
        lines[index] = match[1] + base64.b64encode(mutate_value(value, generator)) + b"\n"
    else:
        offset = generator.choice([0, len(line) - 1, line.rfind(b" ") + 1, generator.randrange(len(line))])
        lines[index] = line[:offset] + generator.choice(INSERTIONS) + line[offset + generator.randrange(2) :]
    return b"".join(lines)


def sign_mutated_leaf(_data, generator):
    return format_receipt(mutate_bytes(encode_transfer_leaf(), generator)).encode()


def sign_mutated_proposal(_data, generator):
    proposal = mutate_bytes(sign_proposal(GENESIS, [])[:-4], generator)
    message = encode_string("lemark/governance/v1") + proposal
    signatures = encode_list(
        ["governor1", "governor2"], lambda name: encode_string(name) + create_key(name).sign(message)
    )
    return format_history(proposal + signatures).encode()


@pytest.mark.parametrize(
    "vector_name, file_index, mutate_file",
    [
        ("unknown_signer_added", PROOF_INDEX, mutate_text),
        ("majority", PROOF_INDEX, sign_mutated_leaf),
        ("evidence_new_key", PROOF_INDEX, mutate_text),
        ("evidence_linked_to_size_21", PROOF_INDEX, mutate_text),
        ("statement_with_link", PROOF_INDEX, mutate_text),
        ("majority", GENESIS_INDEX, mutate_text),
        ("new_voters", HISTORY_INDEX, mutate_text),
        ("after_recovery", HISTORY_INDEX, mutate_text),
        ("old_receipt_with_history", HISTORY_INDEX, sign_mutated_proposal),
    ],
)
def test_verifiers_agree(browser, tmp_path, vector_name, file_index, mutate_file):
    original_paths = write_vector_files((VECTORS | STATEMENT_VECTORS)[vector_name], tmp_path)
    source_path, generator = original_paths[file_index], random.Random(1)
    groups = [original_paths]
    for number in range(MUTATION_COUNT):
        path = source_path.with_stem(f"mutation{number}")
        path.write_bytes(mutate_file(source_path.read_bytes(), generator))
        groups.append([path if other == source_path else other for other in original_paths])

    if file_index == PROOF_INDEX:
        cpp_verdicts = get_cpp_verdicts(
            original_paths[GENESIS_INDEX], [paths[PROOF_INDEX] for paths in groups], None
        )
    else:
        cpp_verdicts = [get_cpp_verdicts(genesis, [path], history)[0] for genesis, path, history in groups]
    python_verdicts = [get_python_verdict(*paths) for paths in groups]
    rows = zip(groups, cpp_verdicts, python_verdicts, get_browser_verdicts(browser, groups), strict=True)
    assert [(str(paths[file_index]), *verdicts) for paths, *verdicts in rows if len(set(verdicts)) > 1] == []
    assert cpp_verdicts[0] != "invalid" and "invalid" in cpp_verdicts
