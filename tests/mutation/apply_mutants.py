"""Writes copies of C++ sources that contain every mutant of a table, each behind a run-time selector.

A table is a TOML file with one entry per mutant:

    [forget_vote]
    description = "Stepping down erases the vote."
    [[forget_vote.edits]]
    file = "src/consensus/election_steps.cc"
    after = "Consensus::step_down("       # Optional. The search starts at this text.
    statement = "role_ = Role::follower;"  # Or `expression`.
    replacement = "role_ = Role::follower; signer_.vote = no_replica;"

An edit with `insertion` instead of `replacement` puts that code before the statement, without a selector.
Whitespace in a pattern matches any whitespace. A pattern without `after` must match exactly once.
"""

import argparse
import re
import sys
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path


class PatternError(Exception):
    pass


@dataclass
class Edit:
    mutant_name: str
    fields: dict[str, str]


def load_edits(table_path: Path) -> dict[str, list[Edit]]:
    """Returns the edits by source file."""
    edits_by_file = defaultdict(list)
    for name, mutant in tomllib.loads(table_path.read_text()).items():
        for fields in mutant["edits"]:
            edits_by_file[fields["file"]].append(Edit(name, fields))
    return edits_by_file


def find_pattern(source: str, pattern: str, start: int | None = None) -> re.Match[str]:
    """Returns the first match from offset `start`, or without `start` the only match."""
    expression = re.compile(r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", pattern)))
    matches = list(expression.finditer(source, start or 0))
    if not matches or (start is None and len(matches) > 1):
        raise PatternError(f"pattern {pattern!r} matches {len(matches)} times, expected once")
    return matches[0]


def locate_edit(source: str, edit: Edit) -> tuple[int, int]:
    try:
        start = find_pattern(source, edit.fields["after"]).end() if "after" in edit.fields else None
        return find_pattern(source, edit.fields.get("expression") or edit.fields["statement"], start).span()
    except PatternError as error:
        raise PatternError(f"mutant {edit.mutant_name}: {edit.fields['file']}: {error}") from error


def mutate_source(source: str, edits: list[Edit]) -> str:
    """Wraps each pattern in a conditional. Line numbers stay the same, and edits may nest."""
    insertions = []
    for number, edit in enumerate(edits):
        start, end = locate_edit(source, edit)
        if "insertion" in edit.fields:
            insertions.append(((start, 1, -end, number), edit.fields["insertion"] + " "))
            continue
        condition = f'::lemark::mutation::is_mutant_active("{edit.mutant_name}")'
        replacement = " ".join(edit.fields["replacement"].split())
        if "expression" in edit.fields:
            prefix, suffix = f"({condition} ? ({replacement}) : (", "))"
        else:
            prefix, suffix = f"{{ if ({condition}) {{ {replacement} }} else {{ ", " } }"
        insertions += [((start, 1, -end, number), prefix), ((end, 0, -start, -number), suffix)]
    for (offset, *_), text in sorted(insertions, reverse=True):
        source = source[:offset] + text + source[offset:]
    return source


def write_mutated_source(source_root: Path, file: str, edits: list[Edit], output_path: Path) -> None:
    mutated = mutate_source((source_root / file).read_text(), edits)
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_text(f'#include "mutation/mutant_selector.h"\n#line 1 "{file}"\n{mutated}')


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("table", type=Path)
    parser.add_argument("--source-root", type=Path, default=Path())
    parser.add_argument("--file", help="the source to mutate; without it, the table's sources are listed")
    parser.add_argument("--output", type=Path)
    arguments = parser.parse_args()
    edits_by_file = load_edits(arguments.table)
    if arguments.file is None:
        print(";".join(edits_by_file), end="")
        return
    try:
        edits = edits_by_file[arguments.file]
        write_mutated_source(arguments.source_root, arguments.file, edits, arguments.output)
    except PatternError as error:
        sys.exit(f"{arguments.table}: {error}. Update the table to match the source.")


if __name__ == "__main__":
    main()
