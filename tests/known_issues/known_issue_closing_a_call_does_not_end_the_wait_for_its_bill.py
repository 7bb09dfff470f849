"""A viewer and its relay vanish together. The guide says that closing the call ends the wait for
that relay, and it does not.
"""

import json
import pathlib
import time

from harness.common import CONTROL
from harness.pages import CAMERA, Cluster, main, sign, until, wait


def case():
    cluster = Cluster()
    cluster.must("POST", "calls", {"name": "site", "title": "Site"})
    cluster.command(f"publish --call site {CAMERA}")
    until("the call starts", lambda: cluster.events("site", "call.started"))
    viewer = cluster.command(
        "watch --call site --json", sign(call="site", right="watch", viewer="ann"), "viewer.log"
    )
    until("the viewer joins", lambda: cluster.events("site", "participants.joined"))
    time.sleep(6)
    lines = [
        it
        for it in pathlib.Path("viewer.log").read_text().splitlines()
        if it.startswith("{") and it.endswith("}")
    ]
    edge = json.loads(lines[-1])["relay"]
    viewer.kill()
    if not CONTROL:
        cluster.relays.pop(edge).kill()
    time.sleep(20)
    cluster.must("POST", "calls/site/close")
    closed = time.time()
    ended = wait(lambda: cluster.events("site", "call.ended"), 150)
    seconds = time.time() - closed
    return (
        seconds > 40,
        f"call.ended {'came' if ended else 'had not come'} {seconds:.0f} s after the close was confirmed",
    )


main(case)
