"""The roomiest tiler can no longer start ffmpeg, as after a broken upgrade of that package. The
other tiler is well.

A camera dials the front five times, and must get in. With --control that tiler is killed
instead.
"""

import shutil
import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, main, part, tags, until


def case(lab):
    stream, usual = tags(lab.cluster().clip("a.flv", 20)), lab.environment
    programs = lab.folder / "programs"
    programs.mkdir()
    for name in ("ffmpeg", "ffprobe"):
        (programs / name).symlink_to(shutil.which(name))
    lab.environment = {**usual, "PATH": str(programs)}
    tiler = lab.ingest("--catalog catalog --cores 16", 1)
    lab.environment = usual
    lab.ingest("--catalog catalog", 2)
    front = lab.ingest("--catalog catalog --cores 0")
    need(until(lambda: front.status()["peers_free_cores"] > 23, 20), "the pool forms")
    tiler.kill() if CONTROL else shutil.rmtree(programs)
    refusals, key = [], lab.key("c")
    for dial in range(5):
        camera = Rtmp(front, key).play(part(stream, 120 * dial, 120 * dial + 120))
        refusals += filter(None, [camera.close().refusal()])
        time.sleep(2)
    return (
        len(refusals) > 1,
        f"{len(refusals)} of 5 connections are refused: {set(refusals) or ''}; {len(lab.takes('c'))} takes are recorded",
    )


main(case)
