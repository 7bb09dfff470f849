"""A sender connects and sends no media, as one does whose capture device hangs. In the control its
UDP is blocked.

It shows only now and then.
"""

import time

from harness.common import CONTROL, need, until
from harness.whip import SERVER, Link, Serve, run, send_by_aiortc


def case(world):
    link = Link(world)
    serve = Serve(world, address=SERVER)
    if CONTROL:
        link.fate = lambda packet, is_up: None if packet[9] == 17 else 0
    sender = send_by_aiortc(world, link, serve.call("hall"), 60, silent=True)
    until(
        "the stream is admitted",
        lambda: serve.camera("hall") or "camera connected" in serve.process.err(),
    )
    began = time.monotonic()
    if problem := until("", lambda: serve.camera("hall").get("problem"), 45, must=False):
        return (
            time.monotonic() - began > 20,
            f"after {time.monotonic() - began:.0f} s the call's problem is: {problem}",
        )
    need(sender.poll() is None, f"the sender still runs: {sender.err()[-300:]}")
    return (
        True,
        f"after 45 s without media the connection is open, the state is {serve.camera('hall').get('state')!r}, and there is no problem",
    )


run(case)
