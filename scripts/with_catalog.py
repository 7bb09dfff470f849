#!/usr/bin/env python3
"""Usage: with_catalog.py ARGUMENTS...

Stands in for `panorelay` in test scripts that start bare relays, and does the operator's part for
them. It guesses what an operator would know, so it is not for a real cluster.

- A relay that names neither etcd nor a catalog is given the folder `catalog` beside its member
  list, or else beside its recordings, or else in a temporary folder.
- If the catalog is empty, at the relay's start or later, it runs `catalog restore` if this folder
  or one beside it is of a cluster, and otherwise `catalog init`.
- A folder with recordings and no stamp is named to `catalog restore`.

All else is passed on unchanged. The relay takes over this process, and a child watches the catalog
for as long as that runs. The real program is $REAL_PANORELAY, or else this checkout's release
build.
"""

import contextlib
import hashlib
import json
import os
import select
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

BUILT = Path(__file__).resolve().parent.parent / "target/release/panorelay"
PROGRAM = os.environ.get("REAL_PANORELAY", str(BUILT))
LOCATION = ["catalog", "etcd", "cluster", "etcd-ca", "etcd-certificate", "etcd-certificate-key"]
# The exit status of `catalog id` if the catalog answers, and has no cluster.
EMPTY = 2
LOOK_EVERY_S = 1.0


def setting(arguments: list[str], name: str) -> str | None:
    """The value of a relay's flag, or of its variable, or of its key in the settings file."""
    for argument, following in zip(arguments, [*arguments[1:], None], strict=True):
        flag, equals, value = argument.partition("=")
        if flag == f"--{name}":
            return value if equals else following
    if variable := os.environ.get(f"PANORELAY_{name.upper().replace('-', '_')}"):
        return variable
    if name != "config" and (config := setting(arguments, "config")):
        with contextlib.suppress(OSError, ValueError, KeyError):
            found = tomllib.loads(Path(config).read_text())[name]
            return ",".join(found) if isinstance(found, list) else str(found)
    return None


class Folder:
    """What a folder of recordings says of its past."""

    def __init__(self, path: Path) -> None:
        self.is_used = (path / "disk").exists() or any(path.glob("*.log"))
        self.ids: list[int] = []
        self.catalog: dict[str, object] = {}
        self.relay: str | None = None
        with contextlib.suppress(OSError, ValueError, KeyError):
            stamp = json.loads((path / "cluster.json").read_text())
            self.ids = stamp["ids"]
            self.catalog = stamp["catalog"]
        with contextlib.suppress(OSError, ValueError, IndexError):
            self.relay = (path / "disk").read_text().split()[-1]


class Operator:
    """Looks after the catalog of one relay."""

    def __init__(self, arguments: list[str]) -> None:
        self.relay = setting(arguments, "id") or "0"
        self.place = {name: it for name in LOCATION if (it := setting(arguments, name))}
        recordings = setting(arguments, "recordings")
        self.recordings = Path(recordings).absolute() if recordings else None
        self.known_id = ""

    def run(self, *task: str) -> subprocess.CompletedProcess[str]:
        flags = [f"--{name}={value}" for name, value in self.place.items()]
        command = [PROGRAM, "catalog", *task, *flags]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def could_be_ours(self, folder: Folder) -> bool:
        """Whether a neighbour has used this catalog, or one from which it may move to etcd."""
        if "catalog" in self.place:
            return folder.catalog.get("folder") == str(Path(self.place["catalog"]).resolve())
        etcd = folder.catalog.get("etcd")
        name = self.place.get("cluster", "panorelay")
        return etcd["cluster"] == name if isinstance(etcd, dict) else bool(folder.ids)

    def fill(self) -> None:
        """Founds or restores the cluster in a catalog that is empty."""
        ids, relay = self.known_id, self.relay
        is_new = not ids
        if self.recordings:
            own = Folder(self.recordings)
            others = [Folder(it) for it in self.recordings.parent.iterdir() if os.path.isdir(it)]
            veterans = [it for it in others if it.relay and self.could_be_ours(it)]
            if own.ids:
                ids = ",".join(map(str, own.ids))
            elif veterans and not own.is_used:
                ids = ",".join(map(str, veterans[0].ids))
                relay = veterans[0].relay or relay
            is_new = not ids and not own.is_used
        if not is_new or "earlier release" in self.run("init").stderr:
            self.run("restore", relay, *(["--id", ids] if ids else []))

    def look(self) -> bool:
        """Fills the catalog if it is empty. Returns whether it has answered."""
        answer = self.run("id")
        if answer.returncode == EMPTY:
            with lock(self.place, "fill"):
                if self.run("id").returncode == EMPTY:
                    self.fill()
            answer = self.run("id")
        self.known_id = answer.stdout.strip() or self.known_id
        return answer.returncode == 0

    def prepare(self) -> None:
        """Does what must come before the start. A relay that has used its catalog needs nothing."""
        folder = Folder(self.recordings) if self.recordings else None
        is_unstamped = bool(folder and folder.is_used and not folder.ids)
        used = folder.catalog.get("etcd") if folder else None
        urls = {it.rstrip("/") + "/" for it in self.place.get("etcd", "").split(",")}
        if isinstance(used, dict) and urls & set(used["urls"]):
            return
        has_answered = self.look()
        # A test may have started its etcd just now.
        if folder and folder.is_used and not has_answered:
            self.look()
        if is_unstamped:
            self.run("restore", self.relay)

    def watch(self, relay: int) -> None:
        """Runs until the relay's process has ended. Of those with one catalog, only one looks."""
        turn, seen = None, None
        while not select.select([relay], [], [], LOOK_EVERY_S)[0]:
            turn = turn or try_lock(self.place, "watch")
            # A look would start a folder's process, which a test may have stopped on purpose.
            file = self.database()
            if turn and (file is None or file != seen) and self.look():
                seen = self.database()

    def database(self) -> tuple[int, float] | None:
        """What tells one folder's catalog from the next in the same place."""
        with contextlib.suppress(KeyError, OSError):
            folder = Path(self.place["catalog"])
            served_since = (folder / "catalog.lock").stat().st_mtime
            return (folder / "catalog.redb").stat().st_ino, served_since
        return None


def try_lock(place: dict[str, str], purpose: str) -> socket.socket | None:
    """An abstract socket leaves no file, and belongs to one network namespace as an etcd does."""
    where = str(Path(place["catalog"]).resolve()) if "catalog" in place else str(place)
    name = hashlib.sha256(f"{purpose} {where}".encode()).hexdigest()
    held = socket.socket(socket.AF_UNIX)
    try:
        held.bind(f"\0{name}")
    except OSError:
        held.close()
        return None
    return held


def lock(place: dict[str, str], purpose: str) -> socket.socket:
    while not (held := try_lock(place, purpose)):
        time.sleep(0.02)
    return held


def fork_watcher(operator: Operator, scratch: str | None) -> None:
    """The watcher holds none of the relay's pipes, whose readers may wait for their end."""
    relay = os.pidfd_open(os.getpid())
    if os.fork() == 0:
        nothing = os.open(os.devnull, os.O_RDWR)
        for stream in range(3):
            os.dup2(nothing, stream)
        try:
            operator.watch(relay)
            if scratch:
                shutil.rmtree(scratch)
        finally:
            os._exit(0)


def is_relay(arguments: list[str]) -> bool:
    """Whether the subcommand is `relay`. Only `--set` and its value may come before it."""
    words = [it for it in arguments if not it.startswith("--set") and "=" not in it]
    return words[:1] == ["relay"] and not {"-h", "--help"} & set(arguments)


def main() -> None:
    arguments, scratch = sys.argv[1:], None
    if is_relay(arguments):
        if not setting(arguments, "etcd") and not setting(arguments, "catalog"):
            neighbour = setting(arguments, "members") or setting(arguments, "recordings")
            scratch = None if neighbour else tempfile.mkdtemp(prefix="panorelay-")
            parent = Path(scratch) if scratch else Path(str(neighbour)).absolute().parent
            arguments += ["--catalog", str(parent / "catalog")]
        operator = Operator(arguments)
        operator.prepare()
        fork_watcher(operator, scratch)
    os.execv(PROGRAM, [PROGRAM, *arguments])


if __name__ == "__main__":
    main()
