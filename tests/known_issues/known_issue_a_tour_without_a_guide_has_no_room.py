"""44 people watch by the viewers' link, which lets them speak. The guide leaves. It must then
leave their lists, a newcomer must be told of the room (the player offers no microphone and no
hand without that), and someone whom the owner mutes must be told so. With --control they are
30.
"""

import time

from harness.access import Cluster, ask, enter, follow, main, token_of, wait
from harness.common import CONTROL, need


def case(folder):
    cluster = Cluster(folder, 3)
    call = cluster.make_call()
    cluster.camera()
    link = token_of(call["viewer_link"])
    guide = enter(cluster.place(), token_of(call["guide_link"]), name="Guide", guide=True)

    def come(name):
        return follow(ask(cluster.place(), link, name=name), link, name=name)

    viewers = [come(f"V{n}") for n in range(30 if CONTROL else 44)]

    def lists_guide():
        return sum(any(it["role"] == "guide" for it in viewer.listed) for viewer in viewers)

    need(
        wait(lambda: all(it.frames for it in viewers) and lists_guide() == len(viewers), 20),
        "not everyone watches",
    )
    time.sleep(3)
    guide.leave()
    wait(lambda: not lists_guide(), 15)
    stale, newcomer = lists_guide(), come("Newcomer")
    need(wait(lambda: newcomer.frames, 10), "the newcomer has no picture")
    is_in_room = bool(wait(lambda: newcomer.room, 10))
    cluster.must("POST", "calls/hall/mute", {"id": viewers[0].room["you"]})
    is_told = bool(wait(lambda: viewers[0].room.get("muted"), 10))
    need(not any(it.closed for it in viewers), "a viewer was put out")
    saw = f"{stale} of {len(viewers)} still list the guide; the newcomer is in the room: {is_in_room}; the muted viewer is told: {is_told}"
    return stale or not is_in_room or not is_told, saw


main(case)
