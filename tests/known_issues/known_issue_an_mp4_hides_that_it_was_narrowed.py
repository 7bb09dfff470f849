"""A tiler is short of CPU for some seconds, and records a fraction of the camera's pixels. The MP4
has the full size, and no note says so.

The control gives the ingest --keep-size.
"""

import json
import os
import re
import signal
import time
import urllib.request

from harness.common import CONTROL, need
from harness.pages import Cluster, main, run, spawn, until

WIDTH = 1280


def detail(path):
    """How much fine detail each second of a file has, as the mean brightness of its edges."""
    graph = "fps=1,format=gray,sobel,signalstats,metadata=print:key=lavfi.signalstats.YAVG:file=-"
    return [
        float(it)
        for it in re.findall(
            r"YAVG=(\S+)", run(f"ffmpeg -v error -i {path} -vf {graph} -f null -".split()).stdout
        )
    ]


def case():
    source = f"color=gray:{WIDTH}x{WIDTH // 2}:r=30,drawgrid=w=4:h=4:t=1:c=white"
    made = run(
        f"ffmpeg -v error -f lavfi -i {source} -t 12 -c:v libx264 -preset ultrafast -g 30 -pix_fmt yuv420p clip.mp4".split()
    )
    need(made.returncode == 0, made.stderr)
    cluster = Cluster()
    ingest = cluster.ingest(1, "--cores 8" + " --keep-size" * CONTROL)
    key = cluster.must("POST", "calls", {"name": "site", "title": "Site", "record": True})[
        "stream_key"
    ]
    time.sleep(3)
    camera = spawn(
        f"ffmpeg -v error -re -i clip.mp4 -c copy -f flv rtmp://127.0.0.1:5011/live/{key}".split()
    )

    def status():
        return cluster.must("GET", "calls/site")["camera"] or {}

    until("the call is live", lambda: status().get("frames"))
    # Other work leaves the ingest a tenth of the time.
    for _ in range(60):
        os.kill(ingest.pid, signal.SIGSTOP)
        time.sleep(0.09)
        os.kill(ingest.pid, signal.SIGCONT)
        time.sleep(0.01)
    width = until("the status has a width", lambda: status().get("width"))
    camera.wait()
    until("all is saved", lambda: status().get("saved", 0) >= 360, 90)
    cluster.must("POST", "calls/site/end")
    recording = until(
        "the recording ends",
        lambda: [it for it in cluster.must("GET", "recordings")["recordings"] if it["ended"]],
    )[0]

    def export():
        return cluster.must("POST", f"recordings/site/{recording['id']}/export")

    until("the MP4 is made", lambda: export()["state"] == "ready", 100)
    urllib.request.urlretrieve(
        re.sub(r"^\w+://[^/]+", cluster.url(), export()["url"]), "export.mp4"
    )
    size = json.loads(
        run(["ffprobe", "-v", "error", "-show_streams", "-of", "json", "export.mp4"]).stdout
    )["streams"][0]["width"]
    kept, notes = min(detail("export.mp4")) / min(detail("clip.mp4")), export()["notes"]
    is_told = any(re.search("wide|width|narrow|lower|size|pixels", it) for it in notes)
    saw = f"it was tiled {width} wide, the MP4 is {size} wide with {kept:.0%} of the detail at worst, whole is {recording['whole']}, notes are {notes}"
    return kept < 0.5 and not is_told, saw


main(case)
