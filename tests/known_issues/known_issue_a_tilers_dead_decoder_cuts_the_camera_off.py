"""The decoder of a tiler is killed, as for memory, while the call has a warm standby. The camera
must not notice.

With --control the whole tiler is killed instead.
"""

import os
import signal
import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, in_background, live_tiler, main, new_call, pool, runs, tags, until


def case(lab):
    stream = tags(lab.clip("a.flv", 15))
    front, tilers = pool(lab.cluster())
    key = new_call(lab, "c", standby=True)
    time.sleep(1)
    camera = Rtmp(front, key)
    playing = in_background(camera.play, stream)
    tiler = live_tiler(tilers, "c")
    (other,) = set(tilers) - {tiler}
    need(
        until(lambda: any(it["warm"] for it in other.status()["standbys"]), 10),
        "the standby is warm",
    )
    time.sleep(3)
    for pid in (
        [tiler.process.pid] if CONTROL else need(tiler.decoders(), "the tiler has a decoder")
    ):
        os.kill(pid, signal.SIGKILL)
    playing.join()
    refusal = camera.close().refusal()
    until(lambda: not front.spooled("c"), 30)
    missing = lab.export("c").lacks(range(450))
    saw = f"the camera is told: {refusal}, after {camera.pictures} pictures; takeovers: {other.status()['takeovers']}"
    return refusal or missing, f"{saw}; pictures missing: {runs(missing) or 'none'}"


main(case)
