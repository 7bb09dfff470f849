"""The site's link is out for 4 s. The guide's page goes on, and the camera connects anew, in the
same recording. The guide's microphone must still be on, or the page must say that it is off.
With --control only the camera is away. It needs root.

It shows only now and then.
"""

import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, in_background, main, new_call, part, pool, recordings, tags, until
from harness.talk import Page, Person


def case(lab):
    clip = tags(lab.clip("a.flv", 120, size="384x192", fps=10, sound=None, video="-bf 0 -g 10"))
    front, tilers = pool(lab.cluster(3))
    key = new_call(lab, "c")
    camera = Rtmp(front, key)
    in_background(camera.play, part(clip, 0, 800))
    bob, ann = Person(lab, "c", "Bob"), Page(lab, "c", "guide", "name=Ann&guide&video=off")
    need(
        until(
            lambda: ann("viewer.room.maySpeak && viewer.room.isRecorded && !!viewer.link.standby"),
            40,
        ),
        "the guide is in the call",
    )
    ann("viewer.room.setMicrophone(true)")

    def heard():
        return max(len(it.heard) for it in bob.links)

    need(until(lambda: heard() > 200, 20), "Bob hears the guide")
    ann(
        "globalThis.player = document.querySelector('panorelay-viewer').shadowRoot; player.querySelector('.toast').textContent = ''"
    )
    ann(
        "globalThis.toasts = new Set(); setInterval(() => toasts.add(player.querySelector('.toast').textContent), 50)"
    )
    ann.stall(not CONTROL)
    camera.close()
    time.sleep(4)
    ann.stall(False)
    in_background(Rtmp(front, key).play, part(clip, 800, 1200))
    time.sleep(12)
    need(
        until(lambda: ann("viewer.status") == "live", 10) and len(recordings(lab, "c")) == 1,
        "the call goes on in one recording",
    )
    before = heard()
    time.sleep(3)
    is_on, toasts = ann("viewer.room.presence.microphone"), ann("[...toasts].filter(Boolean)")
    is_told = not ann("player.querySelector('.microphone-cut').hidden") or any(
        "microphone" in it.lower() for it in toasts
    )
    return (
        not is_on and not is_told,
        f"the microphone is on: {is_on}; Bob gets {(heard() - before) / 50:.1f} s of talk in 3 s; told: {is_told} {toasts}",
    )


main(case, 200)
