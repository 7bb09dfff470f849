"""A note is stored in the region of the relay that took the request, and not in that of its call
(P168, P302, P84).

A call is recorded in the first region. One note is added there, and one with a photograph at a
relay of the second, which then fails. The first region and etcd are well throughout. With
--control both notes are added in the first region.
"""

import base64
import glob
import time

from harness import regions, zones
from harness.common import NoCase

NEAR, FAR = ["r0", "r1", "r2"], ["r3", "r4", "r5"]


def case(folder, is_control):
    c = regions.World(folder, 6, far=FAR, round_trip_ms=60)
    c.must("POST", "/api/calls", {"name": "hall", "record": True})
    camera = c.client(
        "camera", f"publish --call hall {zones.SMALL} --record --duration-s 12", through=NEAR
    )
    time.sleep(4)
    c.must("POST", "/api/calls/hall/notes", {"text": "written here"})
    c.must(
        "POST",
        "/api/calls/hall/notes",
        {
            "text": "written abroad",
            "photo": base64.b64encode(b"\xff\xd8\xff" + bytes(5000)).decode(),
        },
        at="r1" if is_control else "r3",
    )
    if zones.finish(camera, 60) != 0:
        raise NoCase("the call was not saved")
    time.sleep(10)
    zones.wait_for("a safe cluster", c.is_safe, 30, 1)
    holders = sorted(
        {
            path.split("disk-")[1][:2]
            for path in glob.glob(f"{folder}/disk-r?/hall*.log")
            if b"written abroad" in open(path, "rb").read()
        }
    )
    c.kill(*FAR)
    time.sleep(8)
    status, answer = c.api("GET", "/api/calls/hall/notes", at="r2", seconds=60)
    code, said = c.command("recording fetch hall -o tmp/hall.panorec", through=NEAR)
    return status != 200 or code != 0 or set(holders) & set(FAR), (
        f"the second note is on {holders}. Without the second region, GET /notes gave {status} {answer.get('error', '')!r}, "
        f"and fetch exited with {code}: {said.splitlines()[-1][:170]}"
    )


zones.main(case)
