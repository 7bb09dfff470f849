"""A camera with under one picture a second is live and recorded, and its time is not billed (P274,
P483, P343).

A file of 30 s is published with --fps 0.5. With --control it is published with --fps 2.
"""

import subprocess

from harness import bills
from harness.common import CONTROL, need


def case():
    c = bills.Cluster([1, 2, 3], bills.Etcd())
    c.await_safe()
    subprocess.run(
        [
            "ffmpeg",
            "-v",
            "error",
            "-f",
            "lavfi",
            "-i",
            "testsrc2=size=768x384:rate=10",
            "-t",
            "30",
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-g",
            "10",
            "-pix_fmt",
            "yuv420p",
            "clip.mp4",
        ],
        check=True,
    )
    status, _, err = c.run(f"publish --call hall --record --fps {2 if CONTROL else 0.5} clip.mp4")
    if status != 0:
        need("fps" in err, f"the camera failed: {err}")
        return False, f"the rate is refused: {err}"
    bills.until("the recording's event", lambda: "recording.finished" in c.kinds("hall"))
    events = c.events("hall")[0]
    billed = sum(it.get("usage", it).get("live_seconds", 0) for it in events)
    seconds = c.recordings("hall")[0]["seconds"]
    return (
        abs(billed - 30) > 4,
        f"a call of 30 s, whose recording has {seconds} s, is billed {billed} s; its events are {c.kinds('hall')}",
    )


bills.main(case)
