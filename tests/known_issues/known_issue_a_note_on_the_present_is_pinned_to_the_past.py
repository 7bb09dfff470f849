"""While a call's confirmation lags, a note "on the present moment" is confirmed at the last saved
frame, long before (P317, P304).

The camera is in a second region, 100 ms away, which is cut off from etcd for 30 s. The call
goes on, and its frames reach two disks. A note without `take` and `at_s`, as the guide's page
writes it, is posted to a relay of the first region. With --control there is no cut. With --thin
there is one region and no fault: the camera has --record=top, and an uplink that carries its
live picture but not all of the top level.
"""

import sys
import time

from harness import regions, zones
from harness.common import NoCase
from harness.zones import now


def case(folder, is_control):
    is_thin = "--thin" in sys.argv
    far = [] if is_thin else ["r3", "r4", "r5"]
    c = regions.World(folder, 3 + len(far), far=far and far + ["field"], round_trip_ms=100)
    c.must("POST", "/api/calls", {"name": "hall", "record": True})
    if is_thin and not is_control:
        c.rules(
            [f"ip saddr {zones.address('field')} limit rate over 150 kbytes/second burst 20 kbytes"]
        )
    source = "--synthetic walk --grid 2x2 --top-mbps 3" if is_thin else zones.SMALL
    camera = c.client(
        "camera",
        f"publish --call hall {source} --record=top --duration-s 60",
        through=far,
        node="field",
    )
    zones.wait_for("the call's start", lambda: "Live through" in zones.text(camera), 20, 0.02)
    began = now()
    time.sleep(8)
    if far and not is_control:
        c.cut(far, c.etcds)
    viewer = c.client(
        "quiet",
        "watch --call hall --json --duration-s 40",
        c.token("hall", "watch"),
        ["r0", "r1", "r2"],
    )
    time.sleep(30)
    frame, sent_s = (
        max(((zones.json_in(line) or {}).get("frame") or 0 for _, line in viewer.lines), default=0),
        now() - began,
    )
    if not frame:
        raise NoCase(
            f"the viewer has no picture: {zones.text(viewer)[-300:]} {zones.text(camera)[-600:]}"
        )
    status, note = c.api(
        "POST", "/api/calls/hall/notes", {"text": "Look at this crack"}, seconds=40
    )
    c.rules()
    if status != 201:
        return False, f"the note was refused with {status}: {note}"
    time.sleep(5)
    kept = c.must("GET", f"/api/calls/hall/notes/{note['id']}")["at_s"]
    return (
        kept < frame / 30 - 5,
        f"a note that was written {sent_s:.1f} s into the take, while a viewer saw {frame / 30:.1f} s, got {status} and is pinned at {kept:.1f} s",
    )


zones.main(case)
