"""Finds duplicate C++ names that the compiler and the linker accept silently."""

import re
from collections import defaultdict

from support.programs import SOURCE_DIRECTORY

CLASS_DEFINITION = re.compile(r"^(?:class|struct|enum class) (\w+)(?: final)?(?: : .*)? \{", re.MULTILINE)
ANONYMOUS_NAMESPACE = re.compile(r"^namespace \{$.*?^\}  // namespace$", re.MULTILINE | re.DOTALL)
OTHER_DEFINITION = re.compile(r"^(?!namespace|template|using)\w[^(=\n]*? (\w+)(?:\(| =|\{)", re.M)


def list_sources(pattern):
    return [path for name in ("src", "apps", "tests") for path in (SOURCE_DIRECTORY / name).rglob(pattern)]


def find_duplicates(paths, list_names):
    paths_by_name = defaultdict(list)
    for path in paths:
        for name in set(list_names(path)):
            paths_by_name[name].append(str(path.relative_to(SOURCE_DIRECTORY)))
    assert len(paths_by_name) > 500, "the patterns no longer match the sources"
    return {name: paths for name, paths in paths_by_name.items() if len(paths) > 1}


def list_classes(path):
    text = path.read_text()
    namespace = re.search(r"^namespace ([\w:]+)|\Z", text, re.MULTILINE)[1]
    return [(namespace, name) for name in CLASS_DEFINITION.findall(text)]


def list_local_names(path):
    text = "\n".join(ANONYMOUS_NAMESPACE.findall(path.read_text()))
    names = CLASS_DEFINITION.findall(text) + OTHER_DEFINITION.findall(text)
    return [(path.parent, name) for name in names]


def test_each_class_has_one_definition():
    assert not find_duplicates(list_sources("*.h"), list_classes)


def test_local_names_are_unique_in_their_module():
    """In a unity build, a call could otherwise select the overload of another source file."""
    paths = [path for path in list_sources("*.cc") if path.parent != SOURCE_DIRECTORY / "src/crypto"]
    assert not find_duplicates(paths, list_local_names)
