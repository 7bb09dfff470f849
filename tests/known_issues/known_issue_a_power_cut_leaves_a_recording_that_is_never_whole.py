"""An ingest loses power in the second after a camera has connected. That call's recording then
ends five minutes late and is never whole, and every drain fails (P262, P272, P238, P156).

Six cameras connect 0.3 s apart, the last just before the cut. The ingest restarts, each camera
sends 3 s more, and the calls are closed. With --control the cameras have all been connected for
4 s when the power goes.

It shows only now and then.
"""

import os
import time

from harness import regions, zones
from harness.common import NoCase

CALLS = list("abcdef")


def case(folder, is_control):
    c = regions.World(folder, 3, ingests=["t0"], disks=["t0"])
    c.make_clip(20)
    urls = [
        f"rtmp://{zones.address('t0')}/live/"
        + c.must("POST", "/api/calls", {"name": call, "record": True})["stream_key"]
        for call in CALLS
    ]
    time.sleep(2)
    cameras = [time.sleep(0.3) or c.push("camera", url, 20) for url in urls]
    zones.wait_for(
        "the last connection",
        lambda: zones.text(c.running["t0"]).count("camera connected") == len(CALLS),
        20,
        0.01,
    )
    time.sleep(4 if is_control else 0.3)
    c.cut_power("t0")
    [camera.kill() for camera in cameras]
    c.power_on("t0")
    zones.wait_for(
        "the ingest's start", lambda: c.api("GET", "/ready", at="t0", port=8081)[0] == 200, 20
    )
    if any(zones.finish(camera, 30) != 0 for camera in [c.push("camera", url, 3) for url in urls]):
        raise NoCase("a camera was not taken after the restart")
    time.sleep(3)
    for call in CALLS:
        c.must("POST", f"/api/calls/{call}/close")

    def unended():
        return [
            call
            for call in CALLS
            if not all(
                each["ended"] and each["whole"]
                for each in c.must("GET", f"/api/recordings?call={call}")["recordings"]
            )
        ]

    def untold():
        return [
            call
            for call in CALLS
            if all(event["type"] != "recording.finished" for event in c.events(call))
        ]

    seconds = int(os.environ.get("WAIT_S", 45))
    zones.wait_for(None, lambda: not unended() and not untold(), seconds, 2)
    states = {
        call: [
            (each["ended"], each["whole"])
            for each in c.must("GET", f"/api/recordings?call={call}")["recordings"]
        ]
        for call in CALLS
    }
    stuck, silent, code = unended(), untold(), c.drain("t0", 60)
    return stuck or silent or code != 0, (
        f"up to {seconds} s after the close, (ended, whole) was {states}, and {silent} had no recording.finished; "
        f"the drain exited with {code}: {zones.text(c.running['t0']).splitlines()[-1][:160]}"
    )


zones.main(case)
