"""A pool's only tiler is away from 5 s to 14 s. Its camera sends nothing of what it films from 8 s
to 40 s. A note that is made at 52 s must be dated within 12 s of that.

With --control the tiler stays.
"""

import threading
import time

from harness.common import CONTROL, need, wait
from harness.pool import Lab, api, main, new_key, pool
from harness.rtmp import Camera, tags


def case(lab: Lab) -> tuple[bool, str]:
    clip = lab.clip("a.flv", 54, fps=5, video="-bf 0 -g 10")
    front, [tiler] = pool(lab.cluster(), 1)
    key = need(wait(lambda: new_key(lab), 30), "the API makes a call")
    time.sleep(1)
    camera, began = Camera(front.ports["rtmp"], key), time.time()

    def sleep_until(second: float) -> None:
        time.sleep(max(0, began + second - time.time()))

    def play() -> None:
        for kind, ms, body in tags(clip):
            if not 8000 <= ms < 40_000:
                sleep_until(ms / 1000)
                camera.send(kind, ms, body)

    playing = threading.Thread(target=play, daemon=True)
    playing.start()
    need(wait(lambda: tiler.call("c").get("frames"), 25), "the tiler has the call")
    if not CONTROL:
        sleep_until(5)
        tiler.kill()
        sleep_until(14)
        tiler.start()
    sleep_until(52)
    dated_s = api(lab, "POST", "/calls/c/notes", {"text": "-"})["time_ms"] / 1000 - began
    playing.join()
    return abs(dated_s - 52) > 12, f"a note that was made at 52 s is dated {dated_s:.0f} s"


main(case)
