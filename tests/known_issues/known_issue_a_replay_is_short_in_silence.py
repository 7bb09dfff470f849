"""A recording has two takes. The `--data` of `serve` is put back from a copy that has only the
first, and its bucket is down. A replay must have both takes, be refused, or say more than it
does of a sound recording.

With --control the bucket is up.
"""

import shutil
import time

from harness.common import CONTROL, need
from harness.notes import Connection, Serve, finish, run, start_s3


def case(world):
    bucket = start_s3(world)
    serve = Serve(world, "--archive", "s3://bucket/recordings")

    def stop():
        finish(serve.process)
        need(serve.process.returncode == 0, "the bucket does not have everything")

    serve.ask("POST", "calls", {"name": "hall"})
    serve.record("hall")
    stop(), world.must("cp", "-a", "data", "copy"), serve.start()
    recording = serve.record("hall")
    need(len(recording["takes"]) == 2, "the takes are not one recording")
    stop()
    shutil.rmtree(world.folder / "data")
    (world.folder / "copy").rename(world.folder / "data")
    bucket.is_down = not CONTROL
    serve.start()
    time.sleep(3)
    join = {
        "type": "join",
        "call": "hall",
        "token": serve.sign("hall", "read"),
        "replay": {"recording": recording["id"]},
    }
    answer = need(
        Connection((8443, "127.0.0.1:4433"), join).first("replay", "refused", seconds=60),
        "the replay got no answer",
    )
    if answer["type"] == "refused":
        return False, f"the replay is refused: {answer.get('detail')}"
    outline, fetch = answer["outline"], serve.command("recording", "fetch", "hall")
    is_plain = (
        set(answer) == {"type", "outline"}
        and set(outline) == {"takes", "ended"}
        and outline["ended"]
    )
    return is_plain and len(outline["takes"]) < 2, (
        f"the replay has {len(outline['takes'])} of 2 takes, and `ended` is {outline['ended']}; a fetch exits with {fetch[0]}"
    )


run(case)
