"""A call in a pool, in which Ann talks for 30 s and Bob listens, under a plan of faults."""

import contextlib
import os
import signal
import threading
import time

from harness.common import need
from harness.pool import (
    Rtmp,
    api,
    in_background,
    live_tiler,
    new_call,
    notes,
    part,
    pool,
    runs,
    tags,
    until,
)
from harness.talk import Person, judge, speech


def story(lab, words):
    """`words` are as load-voices.py takes them. Returns the judged export, Ann and Bob."""
    lab.has_groups, seconds = True, int(os.environ.get("LENGTH", 30))
    plan = [
        (float(it[0]), it[1], float((it + [0])[2]))
        for it in (a.split(":") for a in words if a[0] != "-")
    ]
    clip, packets = (
        tags(
            lab.clip("a.flv", seconds + 6, size="384x192", fps=15, sound=None, video="-bf 0 -g 15")
        ),
        speech(lab, seconds),
    )
    if "--lone" in words:
        front = lab.cluster(3).ingest("--catalog catalog")
        tilers = [front]
    else:
        front, tilers = pool(lab.cluster(3), 3)
    other = lab.ingest("--catalog catalog --cores 0", 4) if "--other-front" in words else front
    need(
        other is front or until(lambda: other.status()["peers_free_cores"] > 23, 20),
        "the other front is in the pool",
    )
    key = new_call(lab, "c", standby="--standby" in words)
    time.sleep(1)
    stalls = [(at + 4, length) for at, what, length in plan if what == "stall"]
    aways = [(at + 4, length) for at, what, length in plan if what == "away"]
    cameras, began = [], time.monotonic()

    def film():
        first = 0
        for at, length in aways + [(seconds + 6, 0)]:
            cameras.append(Rtmp(other if cameras else front, key))
            cameras[-1].play(
                part(clip, 15 * first, 15 * int(at)),
                lambda s: max([s + first] + [a + n for a, n in stalls if a <= s + first]) - first,
            ).close()
            first = int(at + length)
            time.sleep(max(0, began + first - time.monotonic()))

    playing = in_background(film)
    ann, bob = Person(lab, "c", "Ann"), Person(lab, "c", "Bob")
    time.sleep(max(0, began + 4 - time.monotonic()))
    talking, tiler = (
        in_background(ann.talk, packets, lambda s: "--pauses" not in words or s % 4 < 3),
        live_tiler(tilers, "c"),
    )
    time.sleep(0.05)
    for at, what, length in plan:
        time.sleep(max(0, ann.began + at - 0.3 - time.monotonic()))
        for it in tilers:
            with contextlib.suppress(OSError):
                tiler = (
                    it
                    if it.process.poll() is None and it.call("c").get("state") == "live"
                    else tiler
                )
        time.sleep(max(0, ann.began + at - time.monotonic()))
        print(
            f"{time.monotonic() - ann.began:.1f} s (word {(time.monotonic() - ann.began) * 5:.0f}): {what} {tiler.number}"
        )
        if what in ("kill", "wipe"):
            tiler.kill()
            what == "wipe" and tiler.wipe()
        elif what == "drain":
            tiler.process.terminate()
        elif what in ("pause", "front", "relaypause"):
            process = {"pause": tiler.process, "front": front.process, "relaypause": lab.relays[0]}[
                what
            ]
            process.send_signal(signal.SIGSTOP)
            time.sleep(length)
            process.send_signal(signal.SIGCONT)
        elif what == "cut":
            tiler.cut(True)
            threading.Timer(length, tiler.cut, [False]).start()
        elif what == "relay":
            lab.relays[int(length)].kill()
        elif what == "frontkill":
            front.kill()
            time.sleep(1)
            front.start()
        elif what == "frontgone":
            front.kill()
            front = other
        elif what == "close":
            api(lab, "POST", "/calls/c/close")
            ann.links[0].marks = ann.links[1].marks = {}
        elif what == "decoder":
            [os.kill(it, 9) for it in tiler.decoders()]
    talking.join(), playing.join()
    time.sleep(3)
    for it in tilers:
        if it.process.poll() is not None:
            print("restarting", it.number, it.process.returncode)
            it.start()
    until(lambda: front in tilers or not front.spooled("c"), 30)
    time.sleep(5)
    [it.settle("c", 1, 20) for it in tilers]
    print(
        "spools:",
        [it.spooled("c") for it in [front, *tilers]],
        [it.call("c").get("problem") for it in [front, *tilers]],
    )
    movie = judge(lab, "c", ann, began)
    print(*notes(movie), "pictures " + runs(movie.frames)[:400], movie.steps, sep="\n")
    print(
        "the mark:",
        [(round(at - ann.began, 1), it) for at, it in ann.links[0].marked],
        [it.refusal() for it in cameras],
    )
    return movie, ann, bob
