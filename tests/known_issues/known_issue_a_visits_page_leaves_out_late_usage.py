"""A visit's page leaves out the viewers and the time that a relay reports late, and does not say
that it may be short (P343 to P345, P350).

One relay is cut off from etcd for 150 s, and goes on serving. Nine viewers watch 30 s each of a
call that ends in that time. With --control nothing is cut.
"""

import json
import time

from harness import zones
from harness.common import NoCase
from harness.zones import now


def case(folder, is_control):
    c = zones.Cluster(folder)
    c.must("POST", "/api/calls", {"name": "hall"})
    camera = c.client("camera", f"publish --call hall {zones.SMALL} --duration-s 42")
    time.sleep(3)

    def watch(name, relay):
        return c.client(
            "quiet",
            "watch --call hall --json --duration-s 30",
            c.token("hall", "watch", viewer=name),
            [relay],
        )

    viewers = {f"early{n}": watch(f"early{n}", f"r{n % 3}") for n in range(6)}
    time.sleep(3)
    edges = [json.loads(child.lines[-1][1])["relay"] for child in viewers.values()]
    relay, began = f"r{max(set(edges), key=edges.count)}", now()
    if not is_control:
        c.cut([relay], c.etcds)
    viewers |= {f"late{n}": watch(f"late{n}", relay) for n in range(3)}
    if any(zones.finish(child, 60) != 0 for child in [*viewers.values(), camera]):
        raise NoCase("a viewer or the camera failed")
    watched = {
        name: json.loads(child.lines[-1][1])["frames"] / 30 for name, child in viewers.items()
    }
    other = next(each for each in c.relays if each != relay)
    zones.wait_for(
        "the call's end",
        lambda: any(each["type"] == "call.ended" for each in c.events("hall", other)),
        170,
        2,
    )
    lasted = now() - began
    c.rules()

    def short():
        visit = c.must("GET", "/api/visits/hall", at=other)["visits"][0]
        page = c.must("GET", f"/api/visits/hall/{visit['began_ms']}", at=other)
        shown = {each["viewer"]: round(each["seconds"]) for each in page["viewers"]}
        return page, {
            name: shown.get(name)
            for name, seconds in watched.items()
            if shown.get(name, 0) < seconds - 3
        }

    zones.wait_for(None, lambda: not short()[1], 40, 2)
    page, wrong = short()
    billed = sum(
        each.get("usage", each).get("participant_seconds", 0) for each in c.events("hall", other)
    )
    return wrong and not page["may_be_short"], (
        f"nine viewers watched {sum(watched.values()):.0f} s and were billed {billed:.0f} s, after {'no cut' if is_control else f'a cut of {lasted:.0f} s'}; the page has "
        f"{page['participants']} participants, {sum(each['seconds'] for each in page['viewers']):.0f} s and may_be_short {page['may_be_short']}; too short or missing: {wrong}"
    )


zones.main(case)
