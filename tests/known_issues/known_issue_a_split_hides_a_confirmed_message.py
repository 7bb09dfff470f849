"""A viewer's relay and the call's second home are split off from the other two relays and the
camera. The viewer's message is confirmed. GET /messages on the camera's side must then have it,
or fail. With --control there is no split.
"""

import re
import time

from harness.common import CONTROL, need, until
from harness.notes import Cluster, cut, enter, run


def case(world):
    cluster = Cluster(world, 4)
    cluster.ask("POST", "calls", {"name": "hall"})
    camera, token, viewers = cluster.publish("hall"), cluster.sign("hall", "watch"), []

    def homes():
        return [
            tuple(map(int, it))
            for it in re.findall(r"relays (\d+) and (\d+)", camera.out() + camera.err())
        ]

    until("the camera has two homes", homes)
    while not viewers or viewers[-1].relay in homes()[-1]:
        need(len(viewers) < 60, "no viewer is sent to a relay that is no home")
        viewers.append(enter(cluster.place(len(viewers) % 4), "hall", token, f"V{len(viewers)}"))
    time.sleep(3)
    viewer, (first, second) = viewers[-1], homes()[-1]
    need(viewer.relay not in (first, second), "the camera has changed homes")
    far = (
        "{" + ",".join(f"{4400 + 10 * it}-{4409 + 10 * it}" for it in (second, viewer.relay)) + "}"
    )
    if not CONTROL:
        cut(f"udp sport {far} udp dport != {far}", f"udp dport {far} udp sport != {far}")
    time.sleep(0.3)
    outcome = viewer.say("a question")
    if outcome != "confirmed":
        return False, f"the message is {outcome}"
    time.sleep(2)
    status, answer = cluster.request("GET", "calls/hall/messages", relay=first)
    texts = [it["text"] for it in answer["messages"]] if status == 200 else None
    return texts == [], (
        f"the message is confirmed, and 2 s later GET /messages gets {status} with {texts}; "
        f"the first home was relay {first}, and is relay {homes()[-1][0]}"
    )


run(case)
