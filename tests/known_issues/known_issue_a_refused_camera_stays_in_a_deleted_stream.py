"""A camera is refused again and again, for a wrong setting. Meanwhile its last recording ends, and
is deleted.

Once it is set right, all that it sends must be recorded. With --control it stops dialling for a
while before that. `--set` shortens the wait for a camera from 75 s to 8.
"""

import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, api, main, new_call, part, recordings, runs, tags


def case(lab):
    good, flat = tags(lab.clip("a.flv", 20)), tags(lab.clip("b.flv", 3, size="512x288"))
    ingest = lab.cluster().ingest("--catalog catalog --set ingest.reconnect_timeout=8000ms")
    key = new_call(lab, "c")
    time.sleep(1)
    Rtmp(ingest, key).play(part(good, 0, 120)).close()
    for _ in range(8):
        need(Rtmp(ingest, key).play(flat).close().refusal(), "the flat picture is refused")
        time.sleep(1.5)
    (old,) = recordings(lab, "c")
    need(old["ended"], "the recording has ended")
    api(lab, "DELETE", f"/recordings/c/{old['id']}")
    time.sleep(9 * CONTROL)
    need(not Rtmp(ingest, key).play(part(good, 300, 600)).close().refusal(), "the camera gets in")
    ingest.settle("c", 2)
    missing = lab.export("c").lacks(range(300, 600))
    return (
        missing,
        f"{len(missing)} pictures of the new visit are missing ({runs(missing) or 'none'}); dropped: {ingest.call('c')['dropped']}",
    )


main(case)
