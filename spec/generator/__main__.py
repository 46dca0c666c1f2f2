"""Writes the C++ that checks traces, or the header for a search with the constants in lemark.m."""

import argparse
import sys
from pathlib import Path

from generator.configuration import SPEC_DIRECTORY, load_specification, load_toml
from generator.parser import parse_specification
from generator.search_output import emit_search_header
from generator.syntax import SpecificationError
from generator.trace_output import TraceOutput


def generate_files(mode: str) -> dict[str, list[str]]:
    if mode == "search":
        return {"search_model.h": emit_search_header(parse_specification(load_specification({})))}
    text = load_specification(load_toml("configurations.toml")["traces"])
    output = TraceOutput(parse_specification(text + (SPEC_DIRECTORY / "gaps.m").read_text()))
    return {"state.h": output.emit_header(), "rules.cc": output.emit_source()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="generator", description=__doc__)
    parser.add_argument("mode", choices=["traces", "search"])
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    try:
        files = generate_files(arguments.mode)
    except SpecificationError as error:
        sys.exit(f"spec/lemark.m (followed by spec/gaps.m): {error}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, lines in files.items():
        text = "\n".join(["// Generated from spec/lemark.m. Do not edit.", *lines, ""])
        path = arguments.output_directory / name
        # An unchanged file keeps its time, so that its users are not recompiled.
        if not path.exists() or path.read_text() != text:
            path.write_text(text)


main()
