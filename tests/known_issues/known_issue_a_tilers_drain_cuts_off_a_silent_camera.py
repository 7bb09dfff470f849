"""A camera that is connected to a front by RTMP is silent for 85 s, and then sends what it has
held back.

Its tiler is drained 80 s into the silence. The camera must not notice. With --control there is
no drain.

It shows only now and then.
"""

import time

from harness.common import CONTROL
from harness.pool import Rtmp, in_background, live_tiler, main, pool, runs, tags


def case(lab):
    stream = tags(lab.clip("a.flv", 20))
    front, tilers = pool(lab.cluster())
    camera = Rtmp(front, lab.key("c"))
    playing = in_background(camera.play, stream, lambda s: s if s < 5 else 90)
    tiler = live_tiler(tilers, "c")
    time.sleep(84)
    code = None if CONTROL else tiler.stop()
    playing.join()
    time.sleep(1)
    refusal = camera.refusal()
    camera.close()
    for it in tilers:
        if it.process.poll() is None:
            it.settle("c")
    movie = lab.export("c")
    missing = movie.lacks(range(600))
    return (
        missing or refusal,
        f"the drain exits with {code}; the camera is told: {refusal}; pictures missing: {runs(missing) or 'none'}",
    )


main(case)
