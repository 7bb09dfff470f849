"""An RTMP camera falls silent without closing its connection, as when its battery dies. Its front
is then drained.

The drain must end 20 s after the last bytes, and is given 120. With --control the camera is at
an ingest without a pool.
"""

import subprocess
import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, main, pool, tags


def case(lab):
    stream = tags(lab.cluster().clip("a.flv", 5))
    ingest = lab.ingest("--catalog catalog") if CONTROL else pool(lab)[0]
    camera = Rtmp(ingest, lab.key("c")).play(stream)
    need(camera.is_open, "the camera stays connected")
    time.sleep(3)
    began = time.monotonic()
    try:
        code = ingest.stop(120)
    except subprocess.TimeoutExpired:
        return (
            True,
            "the drain has not ended after 120 s, although its only camera has sent nothing",
        )
    return code, f"the drain exits with {code} after {time.monotonic() - began:.0f} s"


main(case)
