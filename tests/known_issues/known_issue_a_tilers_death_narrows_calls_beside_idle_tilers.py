"""A tiler with five calls dies. Five other tilers have room for one call each, so none must be
narrowed.

With --control it is drained instead. `--set` has a small picture count for nearly four cores.
"""

import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, in_background, main, tags, until


def case(lab):
    stream = tags(
        lab.cluster().clip("a.flv", 45, size="768x384", fps=10, sound=None, video="-bf 0 -g 10")
    )
    flags = "--catalog catalog --keep-size --set ingest.tiled_pixel_rate=5e5"
    large, front = lab.ingest(f"{flags} --cores 32", 1), lab.ingest(f"{flags} --cores 0")
    small = [lab.ingest(f"{flags} --cores 6", number) for number in range(2, 7)]
    need(
        until(
            lambda: (
                min(
                    front.status()["peers_free_cores"] - 61, large.status()["peers_free_cores"] - 29
                )
                > 0
            ),
            20,
        ),
        "the pool forms",
    )
    cameras = [Rtmp(front, lab.key(f"c{number}")) for number in range(5)]
    for camera in cameras:
        in_background(camera.play, stream)

    def widths(tiler):
        return [it["width"] for it in tiler.status()["calls"].values() if it["state"] == "live"]

    need(until(lambda: widths(large) == [768] * 5, 15), "the large tiler has all calls")
    time.sleep(2)
    large.stop(30) if CONTROL else large.kill()
    time.sleep(12)
    found, refusals = [widths(it) for it in small], [it.refusal() for it in cameras if it.refusal()]
    return sum(found, []) != [
        768
    ] * 5, f"the widths of each tiler's calls: {found}; cameras that are cut off: {refusals}"


main(case)
