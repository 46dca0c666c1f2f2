"""Writes the installed manual and the man pages.

Usage: generate_documentation.py DOC_DIRECTORY MAN_DIRECTORY PROGRAM...
"""

import gzip
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
MANUAL_DIRECTORY = SOURCE_DIRECTORY / "docs"
LINK_PATH = re.compile(r"(?<=\]\()[^():#\s]+(?=[)#])")


def get_installed_path(path: Path) -> Path:
    """Relative to the documentation directory."""
    if path.is_relative_to(MANUAL_DIRECTORY):
        return path.relative_to(MANUAL_DIRECTORY)
    return "source" / path.relative_to(SOURCE_DIRECTORY)


def write_file(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)


def install_manual(output_directory: Path) -> None:
    """Copies docs/ and every file that it links to, directly or not, and adjusts the links."""
    pending_paths, visited_paths = [MANUAL_DIRECTORY], set()

    def follow_link(match: re.Match[str]) -> str:
        pending_paths.append((path.parent / match[0]).resolve())
        return os.path.relpath(get_installed_path(pending_paths[-1]), get_installed_path(path).parent)

    while pending_paths:
        if (path := pending_paths.pop()) in visited_paths:
            continue
        visited_paths.add(path)
        if path.is_dir():
            pending_paths.extend(path.iterdir())
            continue
        content = path.read_bytes()
        if path.suffix == ".md":
            content = LINK_PATH.sub(follow_link, content.decode()).encode()
        write_file(output_directory / get_installed_path(path), content)


def read_help_texts(program: Path, *subcommands: str) -> Iterator[tuple[str, str]]:
    text = subprocess.check_output([program, *subcommands, "--help"], text=True)
    yield " ".join([program.name, *subcommands]), text.strip()
    listing = text.partition("\nSubcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"(?m)^  ([a-z][a-z-]*)", listing):
        yield from read_help_texts(program, *subcommands, name)


def escape_roff(text: str) -> str:
    return re.sub(r"(?m)^(?=[.'])", r"\\&", text.replace("\\", r"\e").replace("-", r"\-"))


def format_man_page(program: Path) -> str:
    sections = list(read_help_texts(program))
    summary = escape_roff(sections[0][1].partition("\n")[0])
    lines = [f".TH {program.name.upper()} 1", ".SH NAME", rf"{program.name} \- {summary}", ".SH COMMANDS"]
    for command, text in sections:
        lines += [f".SS {escape_roff(command)}", ".nf", escape_roff(text), ".fi"]
    return "\n".join([*lines, ".SH SEE ALSO", "The manual is in /usr/share/doc/lemark.", ""])


def main() -> None:
    doc_directory, man_directory, *programs = map(Path, sys.argv[1:])
    os.umask(0o022)
    install_manual(doc_directory)
    for program in programs:
        page = gzip.compress(format_man_page(program).encode(), mtime=0)
        write_file(man_directory / "man1" / f"{program.name}.1.gz", page)


if __name__ == "__main__":
    main()
