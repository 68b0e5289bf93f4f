"""No two modules with the same parent import each other, directly or through their siblings."""

import ast
import graphlib
import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import pytest

CRATES = Path(__file__).parent.parent / "crates"
PACKAGE = CRATES.parent / "clients/python/src/pagelayer"
Module = tuple[str, ...]


def list_imported_paths(module: Module, source: str) -> Iterator[Module]:
    code = re.sub(r"//.*", "", source.split("#[cfg(test)]\nmod tests {")[0])
    for prefix, names in re.findall(r"\b((?:crate|super)::(?:\w+::)*)(\{[^;]*|\w+)", code):
        path = module
        for part in prefix.split("::")[:-1]:
            path = {"crate": (), "super": path[:-1]}.get(part, (*path, part))
        yield from ((*path, name) for name in re.findall(r"(?<![:\w])\w+", names))


def find_cycle(directory: Path) -> list[Module] | None:
    files = {
        tuple(
            part for part in path.relative_to(directory).with_suffix("").parts if part != "mod"
        ): path
        for path in directory.rglob("*.rs")
        if path.stem != "tests"
    }
    graph = defaultdict(set)
    for module, file in files.items():
        for path in list_imported_paths(module, file.read_text()):
            lengths = range(1, min(len(module), len(path)) + 1)
            length = next((length for length in lengths if module[:length] != path[:length]), 0)
            if path[:length] in files:
                graph[module[:length]].add(path[:length])
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        return error.args[1]
    return None


@pytest.mark.parametrize("crate", sorted(path.name for path in CRATES.iterdir()))
def test_crate_has_no_import_cycle(crate: str) -> None:
    assert find_cycle(CRATES / crate / "src") is None


def test_python_package_has_no_import_cycle() -> None:
    """Its modules also form no cycle with the subpackage `dbapi` as a whole."""
    graph = defaultdict(set)
    for file in PACKAGE.rglob("*.py"):
        module = file.relative_to(PACKAGE.parent).with_suffix("").parts
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ImportFrom) and node.module.startswith("pagelayer"):
                for alias in node.names:
                    path = (*node.module.split("."), alias.name)
                    length = 3 if module[:2] == path[:2] else 2
                    graph[module[:length]].add(path[:length])
    assert ("pagelayer", "tokens") in graph["pagelayer", "dbapi"]
    graphlib.TopologicalSorter(graph).prepare()


def test_query_stages_import_only_later_ones() -> None:
    stages = ["session", "sharing", "plan", "execute", "cache", "engines", "snapshot"]
    for index, stage in enumerate(stages):
        for file in (CRATES / "query/src" / stage).rglob("*.rs"):
            paths = list_imported_paths((stage, file.stem), file.read_text())
            assert not {path[0] for path in paths} & set(stages[:index]), file


def test_cycle_through_a_submodule_is_found(tmp_path: Path) -> None:
    (tmp_path / "first").mkdir()
    (tmp_path / "first/mod.rs").write_text("mod child;")
    (tmp_path / "first/child.rs").write_text("use crate::{second, third};")
    (tmp_path / "second.rs").write_text("use super::first::Item;")
    assert set(find_cycle(tmp_path) or []) == {("first",), ("second",)}
