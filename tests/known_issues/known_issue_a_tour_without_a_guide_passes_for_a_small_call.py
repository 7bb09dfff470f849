"""60 listeners watch a tour at three relays, and its guide leaves. No listener may then be sent
the names of the others or where they look, and no message to everyone may be taken. With
--control the guide stays.

It shows only now and then.
"""

import json
import os
import time

from harness.access import Cluster, ask, enter, join, main, token_of, wait
from harness.common import CONTROL, need


def case(folder):
    cluster = Cluster(folder, 3, flags=os.environ.get("FLAGS", ""))
    call = cluster.make_call()
    cluster.camera()
    link = cluster.token("watch")
    guide = enter(cluster.place(), token_of(call["guide_link"]), name="Guide", guide=True)

    def come(n):
        # A ticket names its seat at any relay. Large tours are spread so by their size alone.
        viewer = join(
            cluster.place(n % 3), link, ask(cluster.place(), link, name=f"V{n}")["ticket"]
        ).watch()
        viewer.send({"type": "presence", "name": f"V{n}"})
        return viewer

    viewers = [come(n) for n in range(60)]
    need(
        wait(
            lambda: all(
                it.frames and it.room and it.room["audience"] > 40 and len(it.listed) == 1
                for it in viewers
            ),
            20,
        ),
        "it is no tour",
    )
    time.sleep(2)
    for viewer in viewers:
        viewer.messages.clear()
    if not CONTROL:
        guide.leave()
    time.sleep(5)
    for viewer in viewers[:40]:
        viewer.send(
            {
                "type": "say",
                "turn": [viewer.page, 1],
                "after": 0,
                "draft": json.dumps({"text": "Hello", "to": "everyone"}),
            }
        )
        time.sleep(0.37)
    time.sleep(2)
    need(
        not any(it.closed for it in viewers) and all(n > 5 for n in [viewers[0].frames_in(1)]),
        "a viewer was put out",
    )
    rooms = [it for viewer in viewers for it in viewer.messages if it["type"] == "room"]
    names = max(
        [sum(it["role"] == "listener" for it in room["participants"] or []) for room in rooms],
        default=0,
    )
    gazes, audience = (
        max([len(it["gazes"]) for it in rooms], default=0),
        min([it["audience"] for it in rooms], default=60),
    )
    read = sum(it["type"] == "heard" for it in viewers[-1].messages)
    saw = f"listeners were sent up to {names} listeners' names, {gazes} gazes and an audience of {audience}; one read {read} of 40 messages to everyone"
    return names or gazes or read, saw


main(case)
