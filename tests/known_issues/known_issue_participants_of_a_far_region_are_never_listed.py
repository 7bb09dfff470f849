"""With 260 ms between two healthy regions, `GET /participants` never lists the viewers of the
other region (P261).

Ann watches in one region and Bob in the other. Each region's API is asked five times. With
--control the round trip is 100 ms. ROUND_TRIP_MS chooses another.
"""

import os
import time

from harness import regions, zones

NEAR, FAR = ["r0", "r1", "r2"], ["r3", "r4", "r5"]


def case(folder, is_control):
    round_trip_ms = int(os.environ.get("ROUND_TRIP_MS", 100 if is_control else 260))
    c = regions.World(folder, 6, far=FAR + ["field"], round_trip_ms=round_trip_ms)
    c.must("POST", "/api/calls", {"name": "hall"})
    c.client("camera", f"publish --call hall {zones.SMALL}", through=NEAR)
    viewers = [
        c.client(
            "quiet", "watch --call hall --json", c.token("hall", "watch", viewer=name), relays, node
        )
        for name, relays, node in [("ann", NEAR, "me"), ("bob", FAR, "field")]
    ]
    zones.wait_for(
        "both viewers' pictures",
        lambda: all(
            each.lines and (zones.json_in(each.lines[-1][1]) or {}).get("frames")
            for each in viewers
        ),
        30,
    )
    time.sleep(3)
    pages = [c.must("GET", "/api/calls/hall/participants", at=at) for at in ["r0", "r3"] * 5]
    seen = [
        ("+".join(sorted(each["viewer"] for each in page["participants"])), page["silent_relays"])
        for page in pages
    ]
    return (
        sum(names != "ann+bob" for names, _ in seen) > 5,
        f"at {round_trip_ms} ms, with recordings safe: {c.is_safe()}, ten listings had (viewers, silent_relays) {sorted(set(seen))}",
    )


zones.main(case)
