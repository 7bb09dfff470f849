"""A relay that is 150 ms from etcd answers every `GET /api/events` with 503, once the log has a
few dozen events (P251, P269, P479).

Ten short calls are recorded in the region of etcd. Nothing fails. A relay of the other region
is then asked ten times. With --control the round trip is 100 ms. ROUND_TRIP_MS chooses another.
With --webhook the round trip is 135 ms. The webhook is down during those calls, and the relays
beside etcd are then drained. The others must post the events (P276).
"""

import os
import sys
import time

from harness import regions, zones

NEAR, FAR = ["r0", "r1", "r2"], ["r3", "r4", "r5"]


def case(folder, is_control):
    is_webhook = "--webhook" in sys.argv
    round_trip_ms = int(
        os.environ.get("ROUND_TRIP_MS", 100 if is_control else 135 if is_webhook else 150)
    )
    c = regions.World(folder, 6, far=FAR, round_trip_ms=round_trip_ms, webhook=is_webhook)
    c.hook_status = 500
    for camera in [
        c.client(
            "camera", f"publish --call c{n} {zones.SMALL} --record --duration-s 2", through=NEAR
        )
        for n in range(10)
    ]:
        zones.finish(camera, 40)
    zones.wait_for(
        "the calls' events",
        lambda: sum(event["type"] == "recording.finished" for event in c.events()) == 10,
        60,
        1,
    )
    if is_webhook:
        owed = {event["id"] for event in c.events()}
        for relay in NEAR:
            c.drain(relay)
        c.hook_status = 200

        def unposted():
            return owed - {
                event["id"] for post in c.posts if post["status"] == 200 for event in post["events"]
            }

        zones.wait_for(None, lambda: not unposted(), 70, 1)
        return (
            unposted(),
            f"at {round_trip_ms} ms, up to 70 s after the webhook's return, it lacked {len(unposted())} of {len(owed)} events",
        )
    answers = [time.sleep(1) or c.api("GET", "/api/events", at="r3") for _ in range(10)]
    errors = [answer["error"] for status, answer in answers if status != 200]
    return (
        len(errors) > 2,
        f"at {round_trip_ms} ms, with {len(c.events())} events and recordings safe: {c.is_safe()}, {len(errors)} of 10 listings at a far relay failed: {sorted(set(errors))[:2]}",
    )


zones.main(case)
