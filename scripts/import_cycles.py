#!/usr/bin/env python3
"""Fails if source files import each other in a circle, in Rust or in TypeScript.

A Rust file imports another if it names, by `use` or by a path, an item that the other defines.
Declaring a module or re-exporting from it is not an import, and tests are left out.
"""

import os
import re
import sys
from pathlib import Path

USE = re.compile(r"^(pub(?:\([\w: ]+\))? )?\s*use ([^;]+);", re.M)


def code_of(path):
    text = re.split(r"^#\[cfg\(test\)\]\nmod \w+ \{", path.read_text(), flags=re.M)[0]
    return re.sub(r'"(?:\\.|[^"\\\n])*"|//.*', "", text)


def flatten(tree):
    """Expands `a::{b, c::{d, e as f}}` into (name, path) pairs."""
    tree = re.sub(r"\s+", " ", tree)
    while group := re.search(r"([\w:]*)\{([^{}]*)\}", tree):
        items = [group[1] + item.strip() for item in group[2].split(",") if item.strip()]
        tree = tree[: group.start()] + ",".join(items) + tree[group.end() :]
    for item in tree.split(","):
        path, _, alias = item.strip().partition(" as ")
        path = path.removesuffix("::self").split("::")
        yield alias or path[-1], path


class Crate:
    def __init__(self, source):
        self.files = {}
        for path in source.rglob("*.rs"):
            parts = path.relative_to(source).with_suffix("").parts
            if not any(part.endswith("tests") for part in parts):
                self.files[parts[:-1] if parts[-1] in ("mod", "lib", "main") else parts] = path
        self.code = {module: code_of(path) for module, path in self.files.items()}
        self.names = {
            module: dict(pair for _, tree in USE.findall(code) for pair in flatten(tree))
            for module, code in self.code.items()
        }

    def resolve(self, module, path, is_first=True):
        """The module that defines what `path` names in `module`; None for another crate's item."""
        if not path:
            return module
        head, *rest = path
        relative = {"crate": (), "self": module, "super": module[:-1]}
        if head in relative:
            return self.resolve(relative[head], rest, False)
        if (*module, head) in self.files:
            return self.resolve((*module, head), rest, False)
        imported = self.names[module].get(head)
        if imported:
            return None if imported[0] == head else self.resolve(module, imported + rest)
        return None if is_first else module

    def imports(self, module):
        """Maps each file that `module` imports to the names by which it does."""
        body = re.sub(r"^\s*(pub\S* )?mod \w+;", "", USE.sub("", self.code[module]), flags=re.M)
        found = {}
        for name in set(re.findall(r"(?<![\w.:])\w+(?:::\w+)*", body)):
            path = name.split("::")
            is_import = len(path) > 1 or name in self.names[module]
            is_module = len(path) == 1 and (*module, name) in self.files
            target = self.resolve(module, path) if is_import and not is_module else None
            if target is not None and target != module:
                found.setdefault(self.files[target], set()).add(name)
        return found


def typescript_imports(path):
    found = {}
    for names, target in re.findall(r'^import ([^;]*?) from "(\.[^"?]*)"', path.read_text(), re.M):
        target = Path(os.path.normpath(path.parent / target)).with_suffix(".ts")
        found[target] = set(re.findall(r"\w+", names)) - {"type"}
    return found


def reachable(graph, start):
    seen, stack = set(), list(graph[start])
    while stack:
        if (path := stack.pop()) not in seen:
            seen.add(path)
            stack.extend(graph.get(path, ()))
    return seen


def main():
    os.chdir(Path(__file__).parent.parent)
    graph = {path: typescript_imports(path) for path in Path("web/src").rglob("*.ts")}
    for crate in map(Crate, Path("crates").glob("*/src")):
        graph |= {path: crate.imports(module) for module, path in crate.files.items()}
    reach = {path: reachable(graph, path) for path in graph}
    circles = {
        frozenset(other for other in reach[path] if path in reach.get(other, ())) for path in graph
    }
    for circle in sorted(map(sorted, filter(None, circles))):
        print("These files import each other in a circle:")
        for path in circle:
            for target in sorted(graph[path].keys() & circle):
                names = ", ".join(sorted(graph[path][target]))
                print(f"  {path} -> {os.path.relpath(target, path.parent)}: {names[:80]}")
    sys.exit(any(circles))


main()
