"""One token that names its viewer, with `watch` and `replay`, opens 40 connections to one thread
that all play a recording. It then opens 40 that all wait for the camera.

--control: the 40 connections watch the live call instead, and none waits.
"""

import threading
import time

from harness.access import FPS, Cluster, enter, finish, join, main, wait
from harness.common import CONTROL, need


def case(folder):
    cluster = Cluster(folder, 2)
    cluster.make_call(record=True)
    camera = cluster.camera("--record")
    token = cluster.token(["watch", "replay"], viewer="eve")
    if CONTROL:
        ticket, windows = enter(cluster.place(), token).ticket, []
        for _ in range(40):
            windows.append(join(cluster.place(), token, ticket).watch())
            time.sleep(0.1)
        before = [len(it.frames) for it in windows]
        time.sleep(3)
        fed = sum(len(it.frames) > count for it, count in zip(windows, before, strict=False))
        return fed > 2, f"{fed} of 40 connections of one named token watch the live call at once"
    time.sleep(6)
    finish(camera)
    recording = cluster.must("GET", "recordings")["recordings"][0]["id"]
    windows = [
        join(cluster.place(), token, replay={"recording": recording}).watch() for _ in range(40)
    ]
    need(wait(lambda: any(it.outline for it in windows), 10), "the recording does not play")
    time.sleep(1)
    players = [threading.Thread(target=it.play, args=(recording, range(4 * FPS))) for it in windows]
    [it.start() for it in players]
    [it.join() for it in players]
    playing = sum(len(it.frames) > 2 * FPS and not it.closed for it in windows)
    [it.close() for it in windows]
    waiters = []
    for _ in range(40):
        waiters.append(join(cluster.place(), token, newcomer={}))
        waiters[-1].first("waiting", "refused", seconds=1)
    time.sleep(3)
    waiting = sum(not it.closed for it in waiters)
    return (
        playing > 2 or waiting > 2,
        f"one named token had {playing} of 40 replays playing at once on one thread, and {waiting} of {len(waiters)} connections waiting",
    )


main(case)
