"""A camera's pictures stop for 10 s while its sound goes on. In that time its tiler is killed.

The front has all the sound, so the export must too. With --control the pictures do not stop.

It shows only now and then.
"""

import time

from harness.common import CONTROL, need
from harness.pool import (
    Rtmp,
    in_background,
    is_picture,
    live_tiler,
    main,
    new_call,
    notes,
    pool,
    runs,
    tags,
    until,
)


def case(lab):
    stream = [
        it
        for it in tags(lab.clip("a.flv", 22))
        if CONTROL or not (is_picture(it) and 6000 <= it[1] < 16000)
    ]
    front, tilers = pool(lab.cluster())
    key = new_call(lab, "c", standby=True)
    time.sleep(1)
    camera, began = Rtmp(front, key), time.monotonic()
    playing = in_background(camera.play, stream)
    tiler = live_tiler(tilers, "c")
    time.sleep(began + 10 - time.monotonic())
    need(any(it.status()["standbys"] for it in tilers), "there is a standby")
    tiler.kill()
    playing.join()
    need(not camera.close().refusal(), "the camera stays connected")
    until(lambda: not front.spooled("c"), 30)
    movie = lab.export("c")
    print(*notes(movie), sep="\n")
    need(movie.beeps and movie.beeps[-1][0] == 43, "the export has the end")
    short_ms = round((21.5 - (movie.beeps[-1][1] - movie.beeps[0][1])) * 1000) + sum(
        ms for _, ms in movie.silences
    )
    return (
        short_ms > 40,
        f"{short_ms} ms of sound are missing; beeps {runs([it for it, _ in movie.beeps])}",
    )


main(case)
