"""The link of a sender whose timestamps are right is cut for 3.4 s of 12. In the control it is cut
for 0.5 s.
"""

import re
import time

from harness.common import CONTROL, need
from harness.whip import SERVER, Link, Serve, rtp_of, run, send_by_aiortc


def case(world):
    link, first = Link(world, 0.04), []
    serve, cut_s = Serve(world, address=SERVER), 0.5 if CONTROL else 3.4

    def fate(packet, is_up):
        if not first and is_up and rtp_of(packet):
            first.append(time.monotonic())
        return None if first and 3 < time.monotonic() - first[0] < 3 + cut_s else 0

    link.fate = fate
    sender = send_by_aiortc(world, link, serve.call("hall"), 12, codec="H264")
    need(sender.wait(60) == 0, f"the sender ends well: {sender.err()[-300:]}")
    time.sleep(2)
    _, notes = serve.export("hall")
    false = [
        it
        for it in notes
        if (size := re.search(r"jump \w+ by ([\d.]+) s", it)) and float(size[1]) > cut_s + 1
    ]
    return (
        bool(false),
        f"a recording of {serve.recording['seconds']:.1f} s with a cut of {cut_s} s has the notes {false or notes}",
    )


run(case)
