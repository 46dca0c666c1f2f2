"""The default build omits the mutants of process_checks.toml, so this keeps their patterns current."""

from pathlib import Path

from mutation.apply_mutants import load_edits, mutate_source
from support.programs import SOURCE_DIRECTORY


def test_every_pattern_matches_the_source():
    for file, edits in load_edits(Path(__file__).with_name("process_checks.toml")).items():
        mutated_source = mutate_source((SOURCE_DIRECTORY / file).read_text(), edits)
        assert all(edit.mutant_name in mutated_source for edit in edits)
