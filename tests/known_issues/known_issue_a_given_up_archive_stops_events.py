"""The archive is given up as the guide says, and the relays go on without one. The back end is
down meanwhile.

From then on the webhook gets no event, not even of new calls, and their events and visits get
503. The control starts the relays on a new, empty archive. `events.batch_kb` is set to 2, so
that a few calls make events move. With --notes a recording has a note, and `status` never again
says that the recordings are safe.
"""

import os
import pathlib
import shutil
import sys
import time

from harness.common import CONTROL, PROGRAM, Webhook, need, wait
from harness.procedures import CAMERA, Cluster, Etcd, main, show, spawn, until


def case():
    hook, archive = Webhook(), "--archive old --trust-archive-disk"
    os.mkdir("old")
    os.mkdir("new")
    c = Cluster(
        [1, 2, 3],
        Etcd(),
        flags=lambda n: f"{archive} {hook.flags} --drain-s 3 --set events.batch_kb=2",
    )
    c.await_safe()
    hook.is_up, calls = False, [f"call{n}" for n in range(8)]
    cameras = [
        spawn(
            [PROGRAM, *f"publish --call {call} {CAMERA} --record --duration-s 2".split()],
            env=c.variables(),
        )
        for call in calls
    ]
    need(all(it.wait(60) == 0 for it in cameras), "a camera failed")
    if "--notes" in sys.argv:
        c.note("call0", c.recordings("call0")[0]["takes"][0], "words")
    until(
        "events have moved to the archive",
        lambda: list(pathlib.Path("old").glob("events/*/all/*/*")),
        60,
    )
    time.sleep(20)
    c.stop(1, 2, 3)
    shutil.rmtree("old")
    for n in 1, 2, 3:
        pathlib.Path(c.folder(n), "archive-identity").unlink(missing_ok=True)
    archive, hook.is_up = "--archive new --trust-archive-disk" if CONTROL else "", True
    c.start(1, 2, 3)
    time.sleep(8)
    for call in calls:
        show(c.run(f"recording delete {call}"))
    if "--notes" in sys.argv:
        return (
            not wait(c.is_safe, 45),
            f"`list` says {c.run('recording list')[1]!r}, and `status` {c.run('status')[1].splitlines()[-2:]}",
        )

    c.record("later")
    is_posted = wait(
        lambda: any((it["call"], it["type"]) == ("later", "call.ended") for it in hook.events), 60
    )
    answers = {
        path: c.api("GET", path)[0] for path in ("events", "events?call=later", "visits/later")
    }
    return not is_posted or set(answers.values()) != {200}, (
        f"the bill of a new call was {'' if is_posted else 'not '}posted within a minute, "
        f"the webhook has {len(hook.events)} events, and the API answers {answers}"
    )


main(case)
