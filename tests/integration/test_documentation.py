"""The pages link to existing files and headings, and docs/promises.md names checks that exist."""

import re

from support.programs import SOURCE_DIRECTORY

PAGE_PATTERNS = ("*.md", "docs/*.md", "journal/*.md", "benchmarks/README.md", "sdk/python/README.md")


def read_files(*patterns):
    return "".join(path.read_text() for pattern in patterns for path in SOURCE_DIRECTORY.glob(pattern))


def list_anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)", path.read_text())
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_relative_links_resolve():
    broken_links = []
    for page in (path for pattern in PAGE_PATTERNS for path in SOURCE_DIRECTORY.glob(pattern)):
        for name, anchor in re.findall(r"\]\((?!https:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append((page.name, name, anchor))
    assert broken_links == []


def test_each_promise_names_existing_checks():
    rows = re.findall(r"(?m)^\| \*\*P\d .*", read_files("docs/promises.md"))
    column_sources = [
        read_files("spec/lemark.m"),
        read_files("tests/scenario/scripts/*.cc"),
        read_files("tests/fault/*.py"),
    ]
    missing_names = [
        name
        for row in rows
        for cell, source in zip(row.split(" | ")[1:], column_sources, strict=True)
        for name in re.findall(r"`(\w+)`", cell) + re.findall(r'Invariant "([^"]+)"', cell)
        if name not in source
    ]
    assert (len(rows), missing_names) == (8, [])
