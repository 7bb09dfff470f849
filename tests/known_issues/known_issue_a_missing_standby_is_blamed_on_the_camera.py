"""A pool that has no room for a standby is told as the camera's broken connection, in an event and
on the visit's page (P489, P346).

A camera pushes 40 s over a perfect link, to a call with `standby` true in a pool of a front and
one tiler. With --control `standby` is false.
"""

import time

from harness import zones
from harness.common import NoCase


def case(folder, is_control):
    c = zones.Cluster(folder, ingests=["front", "t0"])
    c.make_clip(40)
    key = c.must("POST", "/api/calls", {"name": "hall", "standby": not is_control})["stream_key"]
    time.sleep(3)
    if zones.finish(c.push("camera", f"rtmp://{zones.address('front')}/live/{key}", 40), 70) != 0:
        raise NoCase("the camera failed")
    c.must("POST", "/api/calls/hall/end")
    visit = zones.wait_for(
        "the visit's end",
        lambda: [each for each in c.must("GET", "/api/visits/hall")["visits"] if each["end_ms"]],
        60,
        1,
    )[0]
    findings = [
        (each["cause"], each["problem"])
        for each in c.must("GET", f"/api/visits/hall/{visit['began_ms']}")["findings"]
    ]
    problems = [
        (each["problem"], each["detail"])
        for each in c.events("hall")
        if each["type"] == "camera.problem"
    ]
    return (
        any(kind == "connection" and "standby" in detail for kind, detail in problems),
        f"the camera never lost its connection; its problems: {problems}; the page's findings: {findings}",
    )


zones.main(case)
