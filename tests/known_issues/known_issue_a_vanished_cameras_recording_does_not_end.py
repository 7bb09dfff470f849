"""Under `serve`, an RTMP camera vanishes without closing its connection, as when its battery dies.
Its recording must end 75 s later, and is given 150. With --control the camera's connection is
closed.
"""

import time

from harness.common import CONTROL, until
from harness.notes import Serve, cut, kill, run


def case(world):
    serve = Serve(world)
    camera = serve.push(serve.ask("POST", "calls", {"name": "hall", "record": True}))
    until(
        "the camera records", lambda: sum(it["seconds"] for it in serve.recordings("hall")) > 4, 40
    )
    if not CONTROL:
        cut("tcp dport 1935", "tcp sport 1935")
    kill(camera)
    gone = time.monotonic()
    until("", lambda: serve.recordings("hall")[0]["ended"], 150, 2, must=False)
    (recording,), state = (
        serve.recordings("hall"),
        serve.ask("GET", "calls/hall")["camera"]["state"],
    )
    export = serve.request("POST", f"recordings/hall/{recording['id']}/export")
    return not recording["ended"], (
        f"{time.monotonic() - gone:.0f} s after the camera has gone, its state is '{state}', the recording's "
        f"`ended` is {recording['ended']}, and an export gets {export}"
    )


run(case)
