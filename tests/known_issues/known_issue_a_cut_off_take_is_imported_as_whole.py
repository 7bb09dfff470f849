"""A camera is killed, so its take is never ended. The call is fetched, and imported into another
cluster without --partial.

There the API and `recording.finished` call it whole, and no read says that it breaks off. The
control lets the camera end its take.
"""

from harness.common import CONTROL, PROGRAM, kill, need
from harness.procedures import CAMERA, Cluster, main, spawn, until


def case():
    old, new = (
        Cluster([1, 2], name="old", flags=lambda n: "--set catalog.seal_after=5000ms"),
        Cluster([1, 2], name="new", base=5000),
    )
    old.await_safe()
    new.await_safe()
    camera = spawn(
        [
            PROGRAM,
            *f"publish --call hall {CAMERA} --record --duration-s {3 if CONTROL else 60}".split(),
        ],
        env=old.variables(),
    )
    if CONTROL:
        need(camera.wait(40) == 0, "the camera failed")
    else:
        until(
            "two seconds are saved", lambda: sum(it["seconds"] for it in old.recordings("hall")) > 2
        )
        kill(camera)
    until("the recording has ended", lambda: old.recordings("hall")[0]["ended"])
    was_whole = old.recordings("hall")[0]["whole"]
    need(was_whole == CONTROL, "the first cluster does not judge the take as it should")
    need(old.run("recording fetch hall")[0] == 0, "the fetch failed")
    status, out, err = new.run("recording import hall.panorec")
    if status != 0:
        return CONTROL, f"the import is refused: {err}"
    [listed] = new.recordings("hall")
    return (
        listed["whole"] != was_whole,
        f"`whole` was {was_whole}, and is {listed['whole']} after the import. A fetch says {new.fetch('hall')[2]!r}",
    )


main(case)
