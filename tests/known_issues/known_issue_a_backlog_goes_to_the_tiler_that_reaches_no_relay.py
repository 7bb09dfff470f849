"""The roomiest tiler is cut off from its relays for good, and its standby takes over. Its seconds
must still be recorded.

With --control that tiler is killed after the takeover. It needs root.
"""

import sys
import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, in_background, live_tiler, main, new_call, notes, runs, tags, until


def case(lab):
    stream, lab.has_groups = tags(lab.clip("a.flv", 25)), True
    tilers = [
        lab.cluster().ingest("--catalog catalog --cores 16", 1),
        lab.ingest("--catalog catalog", 2),
    ]
    front = lab.ingest("--catalog catalog --cores 0")
    need(until(lambda: front.status()["peers_free_cores"] > 23, 20), "the pool forms")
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
    time.sleep(2)
    tiler.cut(True)
    need(until(lambda: other.status()["takeovers"], 15), "the standby takes over")
    if CONTROL:
        time.sleep(2)
        tiler.kill()
    playing.join()
    camera.close()
    until(lambda: not front.spooled("c"), 30 if "--short" in sys.argv else 100)
    movie = lab.export("c")
    print(*notes(movie), sep="\n")
    missing = movie.lacks(range(750))
    return (
        missing,
        f"pictures missing: {runs(missing) or 'none'}; the front's spool has {len(front.spooled('c'))} folders",
    )


main(case)
