"""A power cut while a backlog is being encoded loses pictures from its middle, which had long been
on the disk (P156, P85, P155).

A camera sends an ingest 120 s that it had held back. The ingest is killed, and its disk is
synced: all of the stream is now safe in the spool. The next process encodes that backlog, and
loses power meanwhile, twice. With --control it is only killed at those moments.

It shows only now and then.
"""

import os
import time

from harness import regions, zones
from harness.common import NoCase

SECONDS, FPS = 120, 15


def case(folder, is_control):
    c = regions.World(folder, 3, ingests=["t0"], disks=["t0"])
    c.make_clip(SECONDS, FPS)
    key = c.must("POST", "/api/calls", {"name": "hall", "record": True})["stream_key"]
    time.sleep(2)
    if (
        zones.finish(
            c.spawn(
                "camera",
                f"ffmpeg -v error -nostdin -i clip.flv -c copy -f flv rtmp://{zones.address('t0')}/live/{key}",
            ),
            60,
        )
        != 0
    ):
        raise NoCase("the camera failed")
    time.sleep(2)
    c.cut_power("t0", loses_writes=False)
    c.shell("sync -f disk-t0")
    for after_s in 1.8, 2.3:
        c.power_on("t0")
        zones.wait_for(
            "the backlog's encoding",
            lambda: "Encoding the backlog" in zones.text(c.running["t0"]),
            30,
            0.02,
        )
        time.sleep(after_s)
        c.cut_power("t0", loses_writes=not is_control)
    c.power_on("t0")
    c.must("POST", "/api/calls/hall/close")
    zones.wait_for("an empty spool", lambda: not os.path.exists(c.folder / "disk-t0/hall"), 200, 1)
    time.sleep(3)
    code, said = c.command("recording export hall -o tmp/hall.mp4")
    numbers = c.numbers_in("tmp/hall.mp4")
    missing = sorted(set(range((SECONDS - 2) * FPS)) - set(numbers))
    states = [
        (each["ended"], each["whole"])
        for each in c.must("GET", "/api/recordings?call=hall")["recordings"]
    ]
    print(said)
    return (
        missing or code,
        f"the export exited with {code}, and lacks {len(missing) / FPS:.1f} s of {SECONDS}: pictures {zones.ranges(missing)}; (ended, whole) is {states}",
    )


zones.main(case)
