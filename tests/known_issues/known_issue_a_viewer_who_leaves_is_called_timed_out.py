"""A viewer who changes relay and then leaves in order is told as `timed_out` (P271, P274).

Eighteen viewers take part by WebSocket, so that no farewell can be lost. Their edge is cut off
from them for 5 s. They turn to their standby, and say `leave` there 0.5 s after the cut began.
With --control they stay there for 6 s first.
"""

import concurrent.futures
import time

from harness import zones
from harness.zones import now

VIEWERS, EDGE, STANDBY = 18, 1, 2


def case(folder, is_control):
    c = zones.Cluster(folder)
    c.must("POST", "/api/calls", {"name": "hall"})
    c.client("camera", f"publish --call hall {zones.SMALL}", node="field")
    zones.wait_for(
        "a live call",
        lambda: zones.knock(c, "r0", "hall", c.token("hall", "watch"))[0] == "assignment",
        20,
    )
    began = now()
    cut_at = began + 14

    def view(number):
        time.sleep(number / 3)
        token = c.token("hall", "watch", viewer=f"v{number}")
        ticket = zones.wait_for(
            "a ticket", lambda: zones.knock(c, "r0", "hall", token)[1].get("ticket"), 5
        )
        edge, standby = links = [
            zones.Socket(c, f"{zones.address(f'r{relay}')}:4433") for relay in (EDGE, STANDBY)
        ]
        [
            link.send(type="join", version=5, call="hall", token=token, ticket=ticket)
            for link in links
        ]
        standby.send(type="standby", beside=EDGE)

        def report(links, until):
            while now() < until:
                for link in links:
                    link.write(
                        bytes([1, 2, 0])
                        + zones.signed(int((now() - began) * 1e6))
                        + bytes([0, 0, 0, 0, 0, 0, 0, 90, 90, 0, 0, 0])
                    )
                    while link.next(0.001) is not None:
                        pass
                time.sleep(0.1)

        report(links, cut_at + 0.2)
        standby.send(type="switched", cause="silent", **{"from": EDGE})
        standby.write(
            bytes([1, 2, 5])
            + zones.signed(int((now() - began) * 1e6))
            + bytes([0, 0, 0, 0, 0, 0, 0, 90, 90, 0, 0, 0, 1])
            + zones.leb(2_000_000)
            + zones.leb(2000)
            + bytes([0])
        )
        ends = cut_at + (6.5 if is_control else 0.5)
        while now() < ends:
            standby.write(
                bytes([1, 2, 1])
                + zones.signed(int((now() - began) * 1e6))
                + bytes([0, 0, 0, 0, 0, 0, 0, 90, 90, 0, 0, 0])
            )
            while standby.next(0.001) is not None and now() < ends:
                pass
            time.sleep(0.05)
        standby.send(type="leave")
        time.sleep(5)
        [link.close() for link in links]

    with concurrent.futures.ThreadPoolExecutor(VIEWERS) as threads:
        views = [threads.submit(view, number) for number in range(VIEWERS)]
        time.sleep(cut_at - now())
        c.cut([f"r{EDGE}"], ["me"])
        time.sleep(5)
        c.rules()
        [each.result() for each in views]

    def left():
        return [
            each
            for event in c.events("hall")
            if event["type"] == "participants.left"
            for each in event["participants"]
        ]

    zones.wait_for("the stays' ends", lambda: len(left()) >= VIEWERS, 60, 1)
    wrong = [each["viewer"] for each in left() if each["timed_out"]]
    return (
        wrong,
        f"{VIEWERS} viewers changed relay and then left in order, by way of {sorted({tuple(each['relays']) for each in left()})}; told as timed out: {wrong}",
    )


zones.main(case)
