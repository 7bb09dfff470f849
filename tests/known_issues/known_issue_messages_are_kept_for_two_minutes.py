"""Viewers and the API write within their limits. After about two minutes GET /messages lacks the
earliest confirmed messages, and succeeds. With --control the messages are short.
"""

import time

from harness.common import CONTROL
from harness.notes import Cluster, each, enter, run


def case(world):
    cluster = Cluster(world)
    cluster.ask("POST", "calls", {"name": "hall"})
    cluster.publish("hall")
    viewers = [
        enter(cluster.place(), "hall", cluster.sign("hall", "watch"), f"V{n}") for n in range(8)
    ]
    confirmed, began = [], time.monotonic()

    def write(who):
        for nth in range(1000):
            if time.monotonic() - began > 150:
                return
            text = f"{who}-{nth} " + "x" * (5 if CONTROL else 480)
            if who < len(viewers):
                is_confirmed = viewers[who].say(text, "guide") == "confirmed"
            else:
                is_confirmed = (
                    cluster.request("POST", "calls/hall/messages", {"text": text})[0] == 201
                )
            confirmed.extend([text] * is_confirmed)
            time.sleep(4.5 if who < len(viewers) else 0.55)

    each(write, range(len(viewers) + 1), len(viewers) + 1)
    messages = cluster.ask("GET", "calls/hall/messages")["messages"]
    missing = set(confirmed) - {it["text"] for it in messages}
    oldest_s = time.time() - min(it["at_ms"] for it in messages) / 1000
    return missing, (
        f"of {len(confirmed)} messages that were confirmed in {time.monotonic() - began:.0f} s, GET /messages "
        f"lacks {len(missing)}, and its oldest is {oldest_s:.0f} s old"
    )


run(case)
