"""A guide's page, which takes no video, stays in the call when its relay drains. Its stay ends
there, and the rest is not counted.

The control is the same guide with video.
"""

import time

from harness.common import CONTROL, need
from harness.pages import REAL_CAMERA, Cluster, Page, main, sign, until

VIEWER = "document.querySelector('panorelay-viewer').viewer"


def case():
    cluster = Cluster()
    cluster.must("POST", "calls", {"name": "site", "title": "Site"})
    cluster.command(f"publish --call site {REAL_CAMERA}")
    until("the call starts", lambda: cluster.events("site", "call.started"))
    video = "on" if CONTROL else "off"
    page = Page(
        f"{cluster.url()}/?call=site&guide&video={video}&name=Guide#token={sign(call='site', right='guide', viewer='guide')}"
    )
    until(
        "the guide is in",
        lambda: page(f"{VIEWER}.status === 'live' && !!{VIEWER}.link.standby"),
        60,
    )
    began, edge = time.time(), page(f"{VIEWER}.link.relay.id")
    time.sleep(8)
    cluster.relays.pop(page(f"{VIEWER}.link.relay.id")).terminate()
    time.sleep(40)
    listed = [it["viewer"] for it in cluster.must("GET", "calls/site/participants")["participants"]]
    need(
        page(f"{VIEWER}.status") == "live" and listed == ["guide"],
        "the guide did not stay in the call",
    )
    now = page(f"{VIEWER}.link.relay.id")
    seconds = time.time() - began
    cluster.must("POST", "calls/site/close")
    until("the call ends", lambda: cluster.events("site", "call.ended"), 130)
    stays = [
        stay for it in cluster.events("site", "participants.left") for stay in it["participants"]
    ]
    told = [(round(it["seconds"]), "timed_out" if it["timed_out"] else "left") for it in stays]
    # Not counting such a page at all would be consistent too.
    is_right = not stays or (
        len(stays) == 1 and abs(stays[0]["seconds"] - seconds) < 10 and not stays[0]["timed_out"]
    )
    return (
        not is_right,
        f"the guide was in the call for {seconds:.0f} s, at relay {edge} and then {now}, and its stays are {told}",
    )


main(case)
