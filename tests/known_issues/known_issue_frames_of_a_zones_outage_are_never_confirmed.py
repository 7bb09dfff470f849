"""A region has two zones. Zone b is down from the fourth second of a recorded call until after its
end. `publish` exits with 3, after which "nothing needs doing". Zone b returns, and `status`
calls the recordings safe.

It is right if a replay then has every frame, or if `publish` has not exited with 0 or 3.

--whole: the zone is down for the whole call. --seal-s=120 leaves the override of
`catalog.seal_after` out.

--control: etcd is down in place of the zone.
"""

import sys
import time

from harness.common import CONTROL
from harness.disks import Replay, comes_true, last_line, main, option, wait_for


def case(cluster):
    seal_s = option("seal-s", 15)
    cluster.found()
    cluster.use_keys()
    cluster.flags = f"--set catalog.seal_after={seal_s * 1000}ms" * (seal_s != 120)
    cluster.start_all(4, "aabb")
    fail = (lambda: cluster.kill_etcd(0)) if CONTROL else (lambda: cluster.kill(2, 3))
    if "--whole" in sys.argv:
        fail()
        time.sleep(4)
    camera = cluster.publish("--duration-s 14 --save-timeout-s 6")
    take = camera.take()
    if "--whole" not in sys.argv:
        time.sleep(4)
        fail()
    status = camera.wait()
    cluster.start_etcd(0) if CONTROL else cluster.start(2, 3)
    wait_for("the recordings are safe", cluster.is_safe)
    captured = camera.totals()[0]
    comes_true(lambda: Replay(cluster, "hall", take).frames() == captured, seal_s + 20)

    replay, listed = (
        Replay(cluster, "hall", take),
        cluster.api("GET", "/api/recordings")[1]["recordings"],
    )
    line = f"publish exited with {status} ({last_line(camera.said())}); afterwards a replay has {replay.frames()} of {captured} frames"
    line += (
        f" ({replay.refusal})" * bool(replay.refusal)
        + f", and the API lists {[(it['seconds'], it['whole']) for it in listed]} as seconds and `whole`"
    )
    return status in (0, 3) and replay.frames() < captured, line


main(case)
