"""A tiler that has saved nothing for 10 s is lost, and its RTMP camera has fallen silent without
closing its connection.

The front has those 10 s, and another tiler is idle, so they must be recorded. With --control
the camera closes its connection. It needs root.
"""

import time

from harness.common import CONTROL
from harness.pool import Rtmp, in_background, live_tiler, main, pool, runs, tags, until


def case(lab):
    stream, lab.has_groups = tags(lab.clip("a.flv", 14)), True
    front, tilers = pool(lab.cluster())
    camera = Rtmp(front, lab.key("c"))
    playing = in_background(camera.play, stream)
    tiler = live_tiler(tilers, "c")
    time.sleep(3)
    tiler.cut(True)
    playing.join()
    time.sleep(2)
    tiler.kill()
    if CONTROL:
        camera.close()
    until(lambda: not front.spooled("c"), 120)
    missing = lab.export("c").lacks(range(400))
    return (
        missing,
        f"pictures missing: {runs(missing) or 'none'}; the front's spool has {len(front.spooled('c'))} folders",
    )


main(case)
