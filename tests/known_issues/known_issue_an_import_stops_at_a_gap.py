"""The archive has lost one object of a call's first take. The call is fetched and imported with
--partial, as the guide says.

The import fails at that take, however often it is run, and never reaches the second take or its
note, which are whole. With --renewed nothing is lost: the first take has expired while its
camera was paused, and its rest is imported without --partial. The control has neither.
"""

import json
import os
import pathlib
import signal
import sys
import time

from harness.common import CONTROL, PROGRAM, need
from harness.procedures import CAMERA, Cluster, main, show, spawn, until


def case():
    os.mkdir("archive")
    old = Cluster(
        [1, 2],
        name="old",
        flags=lambda n: "--archive archive --trust-archive-disk --set catalog.seal_after=5000ms",
    )
    new = Cluster([1, 2], name="new", base=5000)
    old.await_safe()
    new.await_safe()
    is_renewed = "--renewed" in sys.argv
    camera = spawn(
        [
            PROGRAM,
            *f"publish --call hall {CAMERA} --record --duration-s {30 if is_renewed else 14}".split(),
        ],
        env=old.variables(),
    )
    if is_renewed:
        time.sleep(5.5)
        camera.send_signal(signal.SIGSTOP)
        until(
            "the take has expired",
            lambda: "Deleted" in old.run("recording expire --keep 1s")[1],
            60,
        )
        camera.send_signal(signal.SIGCONT)
    need(camera.wait(60) == 0, "the camera failed")
    take, saved = old.record("hall")
    old.note("hall", take, "words")
    if not is_renewed and not CONTROL:
        until(
            "only the archive has it",
            lambda: (
                not any(
                    it["held"] for it in json.loads(old.run("recording list --json")[1])["takes"]
                )
            ),
            60,
        )
        sorted(pathlib.Path("archive/frames/hall").glob("*/*"))[1].unlink()
    partial = "" if is_renewed else "--partial"
    need(old.run(f"recording fetch hall {partial}")[0] == 0, "the fetch failed")

    tries = [
        new.run(f"recording import hall.panorec {partial} --save-timeout-s 10") for _ in range(3)
    ]
    show(tries)
    got = len(new.fetch("hall", f"--take {take}")[1])
    return got != saved, (
        f"three imports exited with {[it[0] for it in tries]}, and the last said {tries[-1][2][-160:]!r}. "
        f"The second take has {got} of {saved} frames, and the notes are {new.notes('hall')[1]}"
    )


main(case)
