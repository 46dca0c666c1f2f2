"""The includes under src/ agree with the module table of docs/architecture.md."""

import re
from graphlib import TopologicalSorter

from support.programs import SOURCE_DIRECTORY

SOURCE_ROOT = SOURCE_DIRECTORY / "src"


def read_module_layers():
    """Maps each module to its row in the table, counted from the top."""
    section = (SOURCE_DIRECTORY / "docs/architecture.md").read_text().split("\n## Modules\n")[1]
    rows = re.findall(r"^\| (`[^|]*) \|", section.split("\n## ")[0], re.MULTILINE)
    return {module: index for index, row in enumerate(rows) for module in re.findall(r"`(\w+)`", row)}


def read_dependencies(root):
    """Maps each directory in `root` to the other directories there that its files include."""
    names = {path.name for path in root.iterdir() if path.is_dir()}
    prefix = "".join(f"{part}/" for part in root.relative_to(SOURCE_ROOT).parts)
    dependencies = {}
    for name in names:
        text = "".join(path.read_text() for path in (root / name).rglob("*") if path.suffix in (".h", ".cc"))
        dependencies[name] = set(re.findall(rf'#include "{prefix}(\w+)/', text)) & names - {name}
    return dependencies


def test_module_includes_only_lower_layers():
    layers, dependencies = read_module_layers(), read_dependencies(SOURCE_ROOT)
    assert layers.keys() == dependencies.keys()
    pairs = [(module, name) for module, names in dependencies.items() for name in names]
    assert [(module, name) for module, name in pairs if layers[name] <= layers[module]] == []


def test_checkers_and_checked_code_are_independent():
    dependencies = read_dependencies(SOURCE_ROOT)
    replica_modules = {"replica", "consensus", "replication", "ledger", "storage", "snapshot", "history"}
    assert (dependencies["client"] | dependencies["validator"]) & replica_modules == set()
    assert [name for name in replica_modules if "model" in dependencies[name]] == []


def test_command_directories_have_no_cycle():
    dependencies = read_dependencies(SOURCE_ROOT / "tools")
    assert dependencies["common"] == set() and "common" in dependencies["transfer"]
    TopologicalSorter(dependencies).prepare()
