"""A camera's link stalls from 5 s to 35 s, and it then sends what it has held back. Its tiler is
killed during the stall. A note on what was filmed at 10 s must be dated within 10 s of that.

With --control nothing is killed.
"""

import json
import subprocess
import threading
import time

from harness.common import CONTROL, need, wait
from harness.pool import Lab, api, main, new_key, pool
from harness.rtmp import Camera

SECONDS = 45


def recorded_s(lab: Lab) -> float:
    return sum(it["seconds"] for it in api(lab, "GET", "/recordings?call=c")["recordings"])


def note_on(lab: Lab, second: float) -> dict:
    """Makes a note on a moment of the stream."""
    listing = lab.client("recording list c --json", "c", stdout=subprocess.PIPE)
    takes = json.loads(listing.communicate(timeout=60)[0])["takes"]
    manifests = [it["account"]["manifest"] for it in takes]
    first_ms = min(it["stream_ms"] for it in manifests)
    starts = [((it["stream_ms"] - first_ms) / 1000, it["take"]["id"]) for it in manifests]
    from_s, take = max(it for it in starts if it[0] <= second)
    return api(lab, "POST", "/calls/c/notes", {"text": "-", "take": take, "at_s": second - from_s})


def case(lab: Lab) -> tuple[bool, str]:
    clip = lab.clip("a.flv", SECONDS, fps=5, video="-bf 0 -g 10")
    front, tilers = pool(lab.cluster())
    key = need(wait(lambda: new_key(lab), 30), "the API makes a call")
    time.sleep(1)
    camera, began = Camera(front.ports["rtmp"], key), time.time()
    playing = threading.Thread(
        target=camera.play, args=(clip, lambda s: s if s < 5 else max(s, 35)), daemon=True
    )
    playing.start()
    tiling = wait(lambda: [it for it in tilers if it.call("c").get("frames")], 25)
    need(tiling, "a tiler has the call")
    time.sleep(max(0, began + 28 - time.time()))
    if not CONTROL:
        tiling[0].kill()
    playing.join()
    need(wait(lambda: recorded_s(lab) > SECONDS - 1, 90, 1), "all is recorded")
    dated_s = note_on(lab, 10)["time_ms"] / 1000 - began
    return abs(dated_s - 10) > 10, f"a note on what was filmed at 10 s is dated {dated_s:.0f} s"


main(case)
