"""In a tour of 72 listeners the guide has let 63 speak, one after another, and all of those are
silent again. Five others raise their hands, and the guide must see them. With --control it has
let 20 speak.
"""

import time

from harness.access import Cluster, ask, enter, follow, main, token_of, wait
from harness.common import CONTROL, need


def case(folder):
    cluster = Cluster(folder, 3)
    call, link = cluster.make_call(), cluster.token("watch")
    cluster.camera()
    guide = enter(cluster.place(), token_of(call["guide_link"]), name="Guide", guide=True)
    viewers = [
        follow(ask(cluster.place(), link, name=f"V{n}"), link, name=f"V{n}") for n in range(72)
    ]
    need(
        wait(
            lambda: all(it.frames and it.room for it in viewers) and guide.room["audience"] > 70, 30
        ),
        "not everyone watches",
    )
    allowed = viewers[: 20 if CONTROL else 63]
    for turn, viewer in enumerate(allowed):
        guide.send(
            {
                "type": "rule",
                "participant": viewer.room["you"],
                "ruling": "allowed",
                "turn": [guide.page, turn + 1],
            }
        )
        time.sleep(0.15)
    need(
        wait(lambda: all(it.room["role"] == "speaker" for it in allowed), 20), "they may not speak"
    )
    for n in range(67, 72):
        viewers[n].send({"type": "presence", "name": f"V{n}", "hand": True})

    def hands():
        return sum(it["hand"] for it in guide.listed)

    wait(lambda: hands() == 5, 15)
    need(not any(it.closed for it in viewers + [guide]), "a viewer was put out")
    return (
        hands() < 5,
        f"the guide sees {hands()} of 5 raised hands, in a list of {len(guide.listed)}",
    )


main(case)
