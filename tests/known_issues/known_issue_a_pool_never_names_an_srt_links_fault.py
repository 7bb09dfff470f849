"""An SRT camera sends to a pool, by a path that drops all packets of over 1,250 bytes from its 4th
second on. The call's `problem` must say that packets never came, or that the path drops large
ones. With --control it sends to a lone ingest. With --from-the-start the path is narrow all
along.
"""

import re
import sys
import time

from harness.common import CONTROL, need
from harness.pool import api, main, new_call, pool, until
from harness.uplink import Way, padded_clip


def case(lab):
    clip = padded_clip(lab, 20, 500)
    lab.cluster()
    front, tilers = (it := lab.ingest("--catalog catalog"), []) if CONTROL else pool(lab)
    way, after_s = Way(9000, 0.04), 0 if "--from-the-start" in sys.argv else 4
    way.is_lost = lambda packet, is_up: (
        len(packet) > 1250 and time.monotonic() - way.began >= after_s
    )
    _camera, said = way.push(lab, new_call(lab, "c"), clip), set()

    def is_named():
        said.update(it.call("c").get("problem") for it in [front, *tilers])
        problem = (api(lab, "GET", "/calls/c").get("camera") or {}).get("problem")
        said.add(problem)
        time.sleep(0.5)
        return problem and re.search("SRT packet|large packets", problem)

    answer = until(is_named, 35)
    need(way.began, "the camera has dialled")
    logged = "large packets" in front.process.said()
    return (
        not answer,
        f"the API names the packets: {bool(answer)}; the front's log does: {logged}; all `problem`s: {[it[:130] for it in said if it][:4]}",
    )


main(case, 120)
