"""Every relay is gone, and the archive has a take with two notes. It has lost the manifest of one
note.

`fetch --archive` fails aloud. With `--take N`, or with `--partial`, it succeeds without that
note, and says nothing of it. The control loses nothing.
"""

import os
import pathlib

from harness.common import CONTROL
from harness.procedures import Cluster, main, run, show, until


def case():
    os.mkdir("archive")
    c = Cluster([1, 2], flags=lambda n: "--archive archive --trust-archive-disk")
    c.await_safe()
    take, _ = c.record("hall")
    for text in "one", "two":
        c.note("hall", take, text)
    until(
        "the archive has both notes",
        lambda: "2 notes" in run("recording fetch hall --archive archive")[1],
    )
    c.stop(1, 2)
    for path in (
        [] if CONTROL else min(pathlib.Path("archive/manifests/hall@notes").iterdir()).iterdir()
    ):
        path.unlink()
    show(run("recording fetch hall --archive archive"))
    answers = {
        flags: run(f"recording fetch hall --archive archive {flags}")
        for flags in (f"--take {take}", "--partial")
    }
    is_bug = any(
        status == 0 and "2 notes" not in out and not err for status, out, err in answers.values()
    )
    return is_bug, f"of 2 notes: {answers}"


main(case)
