"""The includes under src/ agree with the module table of docs/architecture.md."""

import ast
import re
from graphlib import TopologicalSorter
from importlib.util import resolve_name

from support.programs import SOURCE_DIRECTORY

SOURCE_ROOT = SOURCE_DIRECTORY / "src"
COMPONENT_MODULES = {"service", "maintenance", "pipeline", "liveness", "protocol", "runtime"}
COMPONENT_MODULES |= {"history_replication", "snapshot_replication"}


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
    replica_modules = {"replica", "consensus", "ledger", "storage", "snapshot", "history"}
    replica_modules |= COMPONENT_MODULES
    assert (dependencies["client"] | dependencies["validator"]) & replica_modules == set()
    assert [name for name in replica_modules if "model" in dependencies[name]] == []
    assert dependencies["execution_model"] & (replica_modules | {"operations"}) == set()
    assert [name for name in dependencies if "execution_model" in dependencies[name]] == ["audit"]


def test_command_directories_have_no_cycle():
    dependencies = read_dependencies(SOURCE_ROOT / "tools")
    assert dependencies["common"] == set() and "common" in dependencies["transfer"]
    TopologicalSorter(dependencies).prepare()


def test_only_commands_parse_arguments():
    paths = (path for path in SOURCE_ROOT.rglob("*") if path.suffix in (".h", ".cc"))
    modules = {path.relative_to(SOURCE_ROOT).parts[0] for path in paths if "<CLI/" in path.read_text()}
    assert modules == {"tools"}


def list_imported_names(path, package):
    """Yields the absolute name of everything that the file imports, also inside a function."""
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            module = resolve_name("." * node.level + (node.module or ""), package)
            yield from (module, *(f"{module}.{alias.name}" for alias in node.names))


def test_python_modules_have_no_cycle():
    root = SOURCE_DIRECTORY / "sdk/python"
    dependencies = {}
    for path in (root / "lemark").rglob("*.py"):
        package = ".".join(path.parent.relative_to(root).parts)
        module = package if path.stem == "__init__" else f"{package}.{path.stem}"
        dependencies[module] = set(list_imported_names(path, package)) - {module}
    assert {"lemark.submitter", "lemark.v1.ledger_pb2"} <= dependencies["lemark.client"]
    TopologicalSorter(dependencies).prepare()


def list_component_files():
    paths = (path for module in COMPONENT_MODULES for path in (SOURCE_ROOT / module).iterdir())
    return [path for path in paths if path.suffix in (".h", ".cc")]


def test_components_have_no_cycle():
    """A source file belongs to the first header of its own module that it includes."""
    dependencies = {}
    for path in list_component_files():
        includes = re.findall(r'#include "(\w+/\w+\.h)"', path.read_text())
        header = str(path.relative_to(SOURCE_ROOT))
        if path.suffix == ".cc":
            header = next(name for name in includes if name.startswith(f"{path.parent.name}/"))
        dependencies.setdefault(header, set()).update(set(includes) - {header})
    assert "protocol/leadership.h" in dependencies["protocol/election.h"]
    TopologicalSorter(dependencies).prepare()


def test_only_the_protocol_can_take_steps():
    pattern = re.compile(r"(?<!const )\bConsensus[&*]")
    modules = {path.parent.name for path in list_component_files() if pattern.search(path.read_text())}
    assert modules == {"protocol"}
