"""One viewer beyond a call's `max_viewers` raises the counter behind the critical alert that says
"The cluster is full".
"""

import re
import time

from harness.common import CONTROL, need
from harness.pages import CAMERA, ROOT, Cluster, main, request, sign, until


def case():
    rules = (ROOT / "deploy/alerts.yml").read_text()
    rule = need(
        re.search(r"alert: ViewersRefused\n(.*?)(\n\n|$)", rules, re.S),
        "there is no alert ViewersRefused",
    )[1]
    name, labels = need(
        re.search(r"increase\((\w+)(?:\{(.*?)\})?", rule),
        "the alert is not an increase of a counter",
    ).groups()
    cluster = Cluster()

    def total():
        pages = [
            request(f"{cluster.url(n)}/metrics", token=cluster.token)[1] for n in cluster.relays
        ]
        lines = [line for page in pages for line in page.splitlines() if line.startswith(name)]
        return sum(
            float(it.split()[-1])
            for it in lines
            if all(label.strip() in it for label in (labels or "").split(","))
        )

    cluster.must(
        "POST", "calls", {"name": "site", "title": "Site", "max_viewers": 2 if CONTROL else 1}
    )
    cluster.command(f"publish --call site {CAMERA}")
    until("the call starts", lambda: cluster.events("site", "call.started"))
    cluster.command("watch --call site", sign(call="site", right="watch", viewer="first"))
    until("the first viewer joins", lambda: cluster.events("site", "participants.joined"))
    before = total()
    cluster.command("watch --call site", sign(call="site", right="watch", viewer="second"))
    if CONTROL:
        until("the second joins", lambda: len(cluster.events("site", "participants.joined")) == 2)
    else:
        until("the second is refused", lambda: cluster.events("site", "participants.refused"))
    time.sleep(3)
    room = re.search(
        r"^panorelay_room_bytes_per_second (\S+)",
        request(f"{cluster.url()}/metrics", token=cluster.token)[1],
        re.M,
    )[1]
    rise = total() - before
    return (
        rise > 0,
        f"{name}{{{labels}}} rose by {rise:.0f}, with room for {float(room) * 8e-6:.0f} Mbit/s more at relay 1",
    )


main(case)
