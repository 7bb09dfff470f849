"""A camera has made a take every two minutes for a little over six days, so one recording has
4,500 takes. The API lists it as whole. A viewer opens it.

It is right if the viewer gets a time line, or is refused with a reason.

--control: the recording has 2,500 takes.
"""

import time

from harness.common import CONTROL, need
from harness.disks import FOLDER_ARCHIVE, Replay, main


def case(cluster):
    takes, first = 2500 if CONTROL else 4500, int(time.time() * 1000) - 20 * 86_400_000
    cluster.found()
    cluster.use_keys()
    cluster.flags = FOLDER_ARCHIVE
    cluster.start_all(3)
    cluster.add_past("archive", {"hall": [[first + 120_000 * it for it in range(takes)]]})
    listed = cluster.api("GET", "/api/recordings?call=hall")[1]["recordings"]
    need(
        [(len(it["takes"]), it["whole"]) for it in listed] == [(takes, True)],
        "the API does not list the recording as whole",
    )
    replays = [Replay(cluster, "hall", first) for _ in range(3)]
    silent = sum(not it.outline and not it.refusal for it in replays)
    return (
        silent,
        f"of 3 viewers of a recording of {takes} takes, {silent} were hung up on without a word, and the last got a time line of {replays[-1].outline_bytes} bytes",
    )


main(case)
