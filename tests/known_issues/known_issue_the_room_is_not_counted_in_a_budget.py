"""A call of 39 has `max_mbps` = 0.4, which is about three times its base, and the relays have
`--floor base`. For 20 s some viewer raises or lowers a hand five times a second, and the owner
sends a message each second. What one viewer is sent by its edge in the last 10 s is counted, as
IP packets.

--control: there are no hands and no messages.

It shows only now and then.
"""

import random
import re
import subprocess
import time

from harness import access
from harness.access import CLIENT, Cluster, ask, enter, follow, main, token_of, wait
from harness.common import CONTROL, need

BUDGET_MBPS = 0.4


def case(folder):
    access.CAMERA = "publish --synthetic walk --grid 8x4 --top-mbps 8 --fps 15"
    cluster = Cluster(folder, 2, flags="--floor base")
    link = token_of(cluster.make_call(max_mbps=BUDGET_MBPS)["viewer_link"])
    cluster.camera()
    ann = enter(cluster.place(), link, name="Ann")
    names = [f"Participant number {n} of the tour" for n in range(38)]
    others = [follow(ask(cluster.place(), link), link, name=name) for name in names]
    need(wait(lambda: len(ann.listed) == 39, 10), "not all are listed")
    ann.decoders = 0
    for step in range(100):
        if step == 50:
            chain = f"type filter hook input priority 0; ip daddr {CLIENT} tcp dport {ann.socket.getsockname()[1]} counter;"
            subprocess.run(
                ["nft", "-f", "-"],
                input=f"table inet tally {{\nchain in {{ {chain} }}\n}}\n",
                text=True,
                check=True,
            )
            began = time.monotonic()
        for viewer in others + [ann] * (step % 5 == 0):
            viewer.yaw_deg = random.randint(-170, 170)
        if not CONTROL:
            others[step % 38].send(
                {"type": "presence", "name": names[step % 38], "hand": step // 38 % 2 == 0}
            )
        if not CONTROL and step % 5 == 0:
            cluster.must("POST", "calls/hall/messages", {"text": "word " * 99})
        time.sleep(0.2)
    counted = subprocess.run(
        ["nft", "list", "table", "inet", "tally"], capture_output=True, text=True, check=True
    ).stdout
    now = time.monotonic()

    def mbps(sizes):
        return sum(size for at, size in sizes if began <= at <= now) * 8 / 1e6 / (now - began)

    total = mbps([(now, int(re.search(r"bytes (\d+)", counted)[1]))])
    room = mbps((at, size) for at, size, kind in ann.bytes if kind == b"\0{")
    tiles = mbps((at, size) for at, track, size in ann.tracks if track >= 2)
    return (
        total > BUDGET_MBPS,
        f"with a budget of {BUDGET_MBPS} Mbit/s Ann was sent {total:.3f}: {tiles:.3f} of tiles, and {room:.3f} of lists and messages",
    )


main(case)
