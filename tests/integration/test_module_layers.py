"""The includes under src/ agree with the module table of docs/architecture.md."""

import re

from support.programs import SOURCE_DIRECTORY


def read_module_layers():
    """Maps each module to its row in the table, counted from the top."""
    section = (SOURCE_DIRECTORY / "docs/architecture.md").read_text().split("\n## Modules\n")[1]
    rows = re.findall(r"^\| (`[^|]*) \|", section.split("\n## ")[0], re.MULTILINE)
    return {module: index for index, row in enumerate(rows) for module in re.findall(r"`(\w+)`", row)}


def test_module_includes_only_lower_layers():
    layers = read_module_layers()
    source_root = SOURCE_DIRECTORY / "src"
    assert layers.keys() == {path.name for path in source_root.iterdir()}
    violations = []
    for path in (*source_root.rglob("*.h"), *source_root.rglob("*.cc")):
        module = path.relative_to(source_root).parts[0]
        dependencies = set(re.findall(r'#include "(\w+)/', path.read_text())) & layers.keys() - {module}
        violations += [(path, name) for name in dependencies if layers[name] <= layers[module]]
    assert violations == []
