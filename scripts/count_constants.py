#!/usr/bin/env python3
"""Counts the constants of the crates that do no I/O: every `const`, and every field of a `Params`.

Usage: count_constants.py [--files] [COMMIT]. Tests are left out. Without a commit it reads the working tree.
"""

import collections
import pathlib
import re
import subprocess
import sys

# `core` is what these crates were split from.
SOURCE = re.compile(r"crates/(core|proto|cc|client|relay|recorder)/src/(?!.*\btests\b).*\.rs$")
CONST = re.compile(r"^\s*(?:pub(?:\(\w+\))? )?const [A-Z_0-9]+:", re.M)
PARAMS = re.compile(r"^(?:\w+::)*params! \{$(.*?)^\}", re.M | re.S)
FIELD = re.compile(r"^        [a-z_0-9]+: .* =", re.M)


def git(*args):
    return subprocess.check_output(["git", *args], text=True)


def count(text):
    text = re.split(r"^#\[cfg\(test\)\]\nmod \w+ \{", text, flags=re.M)[0]
    return len(CONST.findall(text)) + sum(len(FIELD.findall(it)) for it in PARAMS.findall(text))


def main():
    commit = next((arg for arg in sys.argv[1:] if arg != "--files"), None)
    paths = git("ls-tree", "-r", "--name-only", commit) if commit else git("ls-files")
    counts = collections.Counter()
    for path in filter(SOURCE.match, paths.split()):
        text = git("show", f"{commit}:{path}") if commit else pathlib.Path(path).read_text()
        part = path if "--files" in sys.argv else path.rsplit("/", 1)[0]
        counts[part] += count(text)
    for part, constants in sorted((+counts).items()):
        print(f"{constants:4} {part}")
    print(f"{counts.total():4} in all")


main()
