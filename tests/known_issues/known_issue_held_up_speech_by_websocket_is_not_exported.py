"""A guide talks in Chromium by WebSocket, and her link stalls for 2, 3 and 6 s. TCP delivers all
of that talk afterwards. What has reached the listeners' relay must be in the MP4. With
--control the link does not stall. It needs root.

It shows only now and then.
"""

import time

from harness.common import CONTROL, need
from harness.pool import Rtmp, in_background, main, new_call, notes, runs, tags, until
from harness.talk import WORD_S, Page, Person, words_in


def case(lab):
    clip = tags(lab.clip("a.flv", 130, size="384x192", fps=10, sound=None, video="-bf 0 -g 10"))
    ingest = lab.cluster(3).ingest("--catalog catalog")
    camera = Rtmp(ingest, new_call(lab, "c"))
    in_background(camera.play, clip)
    began = time.monotonic()
    bob, ann = (
        Person(lab, "c", "Bob"),
        Page(lab, "c", "guide", "name=Ann&transport=websocket&guide&video=off"),
    )
    need(
        until(
            lambda: ann("viewer.room.maySpeak && viewer.room.isRecorded && !!viewer.link.standby"),
            40,
        ),
        "the guide is in the call",
    )
    time.sleep(
        max(0, began + 20 - time.monotonic())
    )  # A call's start may bring a second take, which turns the microphone off.
    ann("viewer.room.setMicrophone(true)")
    for seconds in 2, 3, 6:
        time.sleep(5)
        ann.stall(not CONTROL)
        time.sleep(seconds)
        ann.stall(False)
    time.sleep(12)
    last = int(ann("microphone.currentTime") / WORD_S) - 2
    need(ann("viewer.room.presence.microphone"), "the microphone stays on")
    ann("viewer.room.setMicrophone(false)")
    time.sleep(4)
    camera.close()
    ingest.settle("c", 1, 10)
    movie, order = (
        lab.export("c"),
        [index for _, index in max((it.heard for it in bob.links), key=len)],
    )
    need(
        movie.code == 0 and len(order) > 1000,
        f"the call is exported, and Bob has heard her: {len(order)} packets, {movie.said}",
    )
    found, unsent_s = words_in(lab, "c-out.mp4"), (max(order) - min(order) + 1 - len(order)) / 50
    lacking = [k for k in range(3, last) if k not in found]
    print(
        "Bob's packets, in the order of their coming:",
        runs([it - min(order) for it in order])[:500],
        notes(movie),
        sep="\n",
    )
    saw = f"the MP4 lacks {len(lacking) * WORD_S:.1f} s of talk (words {runs(lacking)}), and Bob {unsent_s:.1f} s"
    return len(lacking) * WORD_S > unsent_s + 1, saw


main(case, 200)
