"""Each tab of a named viewer has its whole budget, so three tabs are sent and billed well over
twice `max_mbps` (P303, P367 to P369).

Ann has a token from the API with `max_mbps` 1, and watches 25 s in three tabs. Nothing fails.
With --control she has one.
"""

import time

from harness import zones
from harness.common import NoCase
from harness.zones import now

BUDGET_MBPS = 1


def case(folder, is_control):
    c = zones.Cluster(folder)
    c.must("POST", "/api/calls", {"name": "hall"})
    camera = c.client(
        "camera", "publish --call hall --synthetic walk --grid 4x2 --top-mbps 3 --duration-s 31"
    )
    token = c.must("POST", "/api/calls/hall/tokens", {"viewer": "ann", "max_mbps": BUDGET_MBPS})[
        "token"
    ]
    time.sleep(3)
    tabs = [
        c.client("quiet", "watch --call hall --duration-s 25", token, node="thrifty")
        for _ in range(1 if is_control else 3)
    ]

    def received():
        row = (
            next(line for line in open(f"/proc/{c.spaces['thrifty']}/net/dev") if "eth0" in line)
            .split(":")[1]
            .split()
        )
        return now(), int(row[0]) - 14 * int(row[1])

    time.sleep(10)
    first = received()
    time.sleep(10)
    last = received()
    mbps = (last[1] - first[1]) * 8e-6 / (last[0] - first[0])
    [zones.finish(child, 40) for child in tabs + [camera]]
    stays = zones.wait_for(
        "a stay's end",
        lambda: [
            each
            for event in c.events("hall")
            if event["type"] == "participants.left"
            for each in event["participants"]
        ],
        30,
        1,
    )
    if mbps < 0.3:
        raise NoCase("she was sent almost nothing")
    billed = [
        (round(each["seconds"]), round(each["bytes"] * 8e-6 / each["seconds"], 2)) for each in stays
    ]
    return (
        mbps > 1.1 * BUDGET_MBPS,
        f"with a budget of {BUDGET_MBPS} Mbit/s and {len(tabs)} tabs, Ann was sent {mbps:.2f} Mbit/s over 10 s; her stays' seconds and Mbit/s: {billed}",
    )


zones.main(case)
