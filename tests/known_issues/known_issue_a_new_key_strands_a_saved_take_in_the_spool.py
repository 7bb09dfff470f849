"""A call ends while etcd is down, so `publish` exits with 3, for which "nothing needs doing". etcd
returns, and the take is whole and archived.

The cluster's key is then replaced. From then on every `publish` of that call waits out its
--save-timeout-s and exits with 3, saying that the catalog has yet to confirm those frames, and
the take's video stays in the spool. With --steps the key is replaced in the guide's three
steps. The control keeps the key.
"""

import json
import os
import pathlib
import sys
import time

from harness.common import CONTROL, PROGRAM, need
from harness.procedures import CAMERA, Cluster, Etcd, main, run, spawn, until


def case():
    os.mkdir("archive")
    c = Cluster([1, 2, 3], Etcd(), flags=lambda n: "--archive archive --trust-archive-disk")
    c.await_safe()
    camera = spawn(
        [
            PROGRAM,
            *f"publish --call hall {CAMERA} --record --duration-s 6 --save-timeout-s 4".split(),
        ],
        env=c.variables(),
    )
    until("a frame is saved", lambda: c.recordings("hall"))
    c.etcd.stop()
    need(camera.wait(40) == 3, "the camera did not exit with 3")
    c.etcd.start()

    def rows():
        return json.loads(c.run("recording list --json")[1] or "{}").get("takes", [])

    until("only the archive has it", lambda: [it["held"] for it in rows()] == [{}], 60)
    need(
        len(c.fetch("hall")[1]) == 180 and c.recordings("hall")[0]["whole"], "the take is not whole"
    )

    keys = pathlib.Path("main/keys")
    old, new = keys.read_text(), run("key")[1] + "\n"
    steps = [(old + new, 2), (new + old, 182), (new, 2)] if "--steps" in sys.argv else [(new, 2)]
    for text, seconds in [] if CONTROL else steps:
        keys.write_text(text)
        time.sleep(seconds)
    c.new_token()
    ends = [
        c.run(f"publish --call hall {flags} --save-timeout-s 15")[::2]
        for flags in [f"{CAMERA} --record --duration-s 1"] * 2 + ["--spool-only"]
    ]
    left = [it.name for it in pathlib.Path("state/panorelay/spool").rglob("*.frames")]
    return any(
        status for status, _ in ends
    ), f"two later calls and --spool-only ended with {ends}, and the spool has {left}"


main(case, 360)
