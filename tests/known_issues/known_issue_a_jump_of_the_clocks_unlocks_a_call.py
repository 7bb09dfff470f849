"""A guide locks a call. The camera dies, the guide leaves, etcd goes down, and every relay's clock
jumps 700 s ahead. The camera returns under two minutes after the lock. A newcomer on the shared
link must not get in.

With --control no clock jumps. It needs the package faketime.
"""

import glob
import time

from harness.common import CONTROL, need, until
from harness.notes import Cluster, enter, follow, kill, knock, run


def case(world):
    def set_clock(ahead_s):
        (world.folder / "new-clock").write_text(f"{ahead_s:+d}\n")
        (world.folder / "new-clock").replace(world.folder / "clock")

    class Faked(Cluster):
        def start_relay(self, relay):
            super().start_relay(
                relay,
                LD_PRELOAD=library,
                FAKETIME_TIMESTAMP_FILE=str(world.folder / "clock"),
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
            )

    def has_call(relay):
        shards = cluster.request(
            "GET", "/status/relay", relay=relay, token=cluster.sign("*", "monitor")
        )[1]["shards"]
        return any(it["shard"]["calls"] for it in shards)

    library = need(
        glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "it needs the package faketime"
    )[0]
    set_clock(0)
    cluster = Faked(world, 3)
    call = cluster.ask("POST", "calls", {"name": "hall"})
    link, guides = (call[it].split("#token=")[1] for it in ("viewer_link", "guide_link"))
    camera = cluster.publish("hall")
    guide = enter(cluster.place(), "hall", guides, "Guide", guide=True)
    guide.lock(True)
    until("the call is locked", lambda: cluster.ask("GET", "calls/hall")["locked"])
    locked = time.monotonic()
    time.sleep(2)
    kill(camera), guide.close(), kill(cluster.etcd)
    until("the relays let the call go", lambda: not any(map(has_call, range(3))), 90, 1)
    set_clock(0 if CONTROL else 700)
    time.sleep(15)
    camera = cluster.publish("hall")
    until("the camera is live", lambda: "Live through" in camera.out() + camera.err())
    time.sleep(2)
    answer = knock(cluster.place(), "hall", link, "Eve").first(
        "assignment", "refused", "knocking", seconds=8
    )
    is_in = answer.get("type") == "assignment" and follow(answer, "hall", link, "Eve").arrivals
    return is_in, (
        f"{time.monotonic() - locked:.0f} s after the lock, Eve is told '{answer.get('type')}', "
        f"and gets {'pictures' if is_in else 'nothing'}"
    )


run(case)
