#!/usr/bin/env python3
"""Usage: with_catalog.py ARGUMENTS...

Stands in for `panorelay` in scripts that start recording relays from a static list. A relay that
names neither etcd nor a catalog is given the folder `catalog` beside its member list, or else
beside its recordings. All else is passed on unchanged.

The real program is $REAL_PANORELAY, or else this checkout's release build.
"""

import os
import sys
from pathlib import Path


def setting(arguments: list[str], name: str) -> str | None:
    """The value of a relay's flag, or of its variable in the environment."""
    for argument, following in zip(arguments, [*arguments[1:], None], strict=True):
        flag, equals, value = argument.partition("=")
        if flag == f"--{name}":
            return value if equals else following
    return os.environ.get(f"PANORELAY_{name.upper()}")


def with_catalog(arguments: list[str]) -> list[str]:
    if "relay" not in arguments or setting(arguments, "etcd") or setting(arguments, "catalog"):
        return arguments
    neighbour = setting(arguments, "members") or setting(arguments, "recordings")
    if neighbour is None:
        return arguments
    return [*arguments, "--catalog", str(Path(neighbour).absolute().parent / "catalog")]


def main() -> None:
    built = Path(__file__).resolve().parent.parent / "target/release/panorelay"
    program = os.environ.get("REAL_PANORELAY", str(built))
    os.execv(program, [program, *with_catalog(sys.argv[1:])])


if __name__ == "__main__":
    main()
