"""A call has its `max_viewers` of four. Their relay is killed and restarted, they go on watching,
and then all leave in good order.

Four newcomers are told that the empty call is full. With --control no relay is killed.
"""

import json
import signal
import time

from harness.admission import CORES, main, within
from harness.common import CONTROL, need


def case(cluster):
    cluster.start([CORES] * 3, flags="--threads 1")
    cluster.make_call("tour", max_viewers=4)
    cluster.camera("tour", "--synthetic walk --grid 2x1 --top-mbps 0.5")
    time.sleep(3)
    first = [cluster.viewer("tour") for _ in range(4)]
    need(
        within(30, lambda: all(it.last().get("frames", 0) > 60 for it in first)),
        "the first viewers have no picture",
    )
    if not CONTROL:
        edge = first[0].last()["relay"]
        cluster.kill(edge)
        time.sleep(1)
        cluster.restart(edge)
    time.sleep(4)
    need(
        all(it.last().get("state") == "watching" for it in first), "the first viewers did not go on"
    )
    for it in first:
        it.child.send_signal(signal.SIGINT)
    for it in first:
        it.child.wait()
    time.sleep(8)
    watching = sum(it["viewers"] for it in cluster.status()["calls"])
    need(watching == 0, "somebody is still watching")
    newcomers, began = [cluster.viewer("tour") for _ in range(4)], time.time()
    need(
        within(60, lambda: all(it.last().get("frames") for it in newcomers)),
        "the newcomers never got in",
    )
    refused = sum(
        any(json.loads(line).get("state") == "full" for line in it.lines) for it in newcomers
    )
    return (
        refused,
        f"8 s after all had left, {refused} of 4 newcomers were told that the call is full; the last had a picture after {time.time() - began:.0f} s",
    )


main(case)
