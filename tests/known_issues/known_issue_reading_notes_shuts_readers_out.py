"""The bearer of a shared link asks for notes, one request after another, as a report does for its
pictures. After about 300 requests the relays refuse all readers of that call, the owner too, as
having "too many connections". With --control it asks four times a second.

It shows only now and then.
"""

import time

from harness.common import CONTROL, need
from harness.notes import Cluster, b64, each, jpeg, run


def case(world):
    cluster = Cluster(world)
    cluster.ask("POST", "calls", {"name": "hall", "record": True})
    at = dict(take=cluster.record("hall")["id"], at_s=1)
    note = cluster.add_note("hall", "crack", snapshot=b64(jpeg()), **at)
    link = cluster.ask("POST", f"recordings/hall/{at['take']}/shares", {})["token"]
    began = time.monotonic()
    for count in range(1, 151 if CONTROL else 1501):
        status, answer = cluster.request(
            "GET", f"calls/hall/notes/{note['id']}/snapshot", token=link
        )
        if status != 200 or time.monotonic() - began > 100:
            break
        time.sleep(0.25 * CONTROL)
    if status == 200:
        need(
            CONTROL or count / (time.monotonic() - began) > 13,
            "this machine is too busy to send 13 requests a second",
        )
        return False, f"all {count} requests succeeded, in {time.monotonic() - began:.0f} s"
    seconds = time.monotonic() - began
    others = each(
        lambda ask: ask(),
        [
            lambda: cluster.request("GET", "recordings?call=hall", relay=1)[0],
            lambda: cluster.request("POST", "calls/hall/notes", {"text": "leak", **at}, relay=2)[0],
            lambda: cluster.command("recording", "fetch", "hall")[0],
        ],
    )
    return True, (
        f"request {count} got {status} ({answer['error']}) after {seconds:.0f} s; then the owner's list of recordings "
        f"got {others[0]}, a new note got {others[1]}, and `recording fetch` exited with {others[2]}"
    )


run(case)
