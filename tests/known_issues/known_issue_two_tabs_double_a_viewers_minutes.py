"""A named viewer with two tabs has watched 120 s of each minute, on its visit's page, at half the
bitrate that it was sent (P348).

Ann watches 40 s in two tabs, and Bob in one. Nothing fails. With --control Ann has one tab too.
"""

import time

from harness import zones
from harness.common import NoCase


def case(folder, is_control):
    c = zones.Cluster(folder)
    c.must("POST", "/api/calls", {"name": "hall"})
    camera = c.client("camera", f"publish --call hall {zones.SMALL} --duration-s 46")
    time.sleep(3)
    viewers = [
        c.client(
            "quiet", "watch --call hall --duration-s 40", c.token("hall", "watch", viewer=name)
        )
        for name in ["ann", "bob"] + ["ann"] * (not is_control)
    ]
    if any(zones.finish(child, 70) != 0 for child in viewers + [camera]):
        raise NoCase("a viewer or the camera failed")
    visit = zones.wait_for(
        "the visit's end",
        lambda: [each for each in c.must("GET", "/api/visits/hall")["visits"] if each["end_ms"]],
        40,
        1,
    )[0]
    page = c.must("GET", f"/api/visits/hall/{visit['began_ms']}")
    rows = {
        each["viewer"]: (
            round(each["seconds"]),
            [round(minute["seconds"]) for minute in each["minutes"]],
        )
        for each in page["viewers"]
    }
    is_wrong = any(sum(minutes) > seconds + 5 for seconds, minutes in rows.values())
    return (
        is_wrong,
        f"in a visit of {visit['live_seconds']:.0f} s, each viewer's seconds and those of its minutes: {rows}; the audience's minutes: {[round(each['seconds']) for each in page['minutes']]}",
    )


zones.main(case)
