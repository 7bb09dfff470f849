"""A tiler is lost with its spool, and another records every picture. The call is closed, and every
spool is empty. The API must come to call the recording ended and whole. It is given six
minutes, since it waits five for a spool.

With --control the tiler returns with its spool.
"""

import time

from harness.common import CONTROL, need
from harness.pool import (
    Rtmp,
    api,
    in_background,
    is_spool_empty,
    live_tiler,
    main,
    new_call,
    pool,
    recordings,
    tags,
    until,
)


def case(lab):
    stream = tags(lab.clip("a.flv", 10, size="384x192"))
    front, tilers = pool(lab.cluster())
    key = new_call(lab, "c")
    time.sleep(1)
    camera = Rtmp(front, key)
    playing = in_background(camera.play, stream)
    tiler = live_tiler(tilers, "c")
    time.sleep(4)
    tiler.kill()
    if not CONTROL:
        tiler.wipe()
    tiler.start()
    playing.join()
    camera.close()
    time.sleep(1)
    api(lab, "POST", "/calls/c/close")
    closed, ended_s = time.monotonic(), None
    need(until(lambda: is_spool_empty([front, *tilers], "c"), 60), "every spool empties")
    need(not lab.export("c").lacks(range(300)), "the export has every picture")
    while time.monotonic() - closed < 360:
        (recording,) = recordings(lab, "c")
        if recording["ended"]:
            ended_s = ended_s or round(time.monotonic() - closed)
            if recording["whole"]:
                break
        time.sleep(3)
    told = [
        it["recording"]["whole"]
        for it in api(lab, "GET", "/events")["events"]
        if it["type"] == "recording.finished"
    ]
    return not (recording["ended"] and recording["whole"]), (
        f"every picture is saved; the recording ended {ended_s} s after the close, `whole` is {recording['whole']}, "
        f"and recording.finished has said {told}"
    )


main(case, 560)
