#!/usr/bin/env python3
"""Measures the CPU that tiling a clip takes, and exporting it, for one binary or several in turn.

A figure is CPU seconds for each second of video, ffmpeg included: the cores that a live call takes.
A CLIP that does not exist is made of the built-in hall, as a camera would send it.
"""

import argparse
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

VIEWERS = {"recorded": 4, "unrecorded": 4, "unwatched": 0, "recorded-unwatched": 0}


def make_clip(clip: Path, width: int, seconds: int) -> None:
    bitrate = f"{100 * (width / 7680) ** 1.5:.0f}M"
    paint = f"cargo run -q -p panorelay-media --example hall -- {width} {30 * seconds}"
    encode = (
        f"ffmpeg -v error -f rawvideo -pix_fmt yuv420p -s {width}x{width // 2} -r 30 -i - "
        f"-f lavfi -i sine=r=48000:d={seconds} -c:v libx264 -preset veryfast -bf 0 -g 60 "
        f"-b:v {bitrate} -maxrate {bitrate} -bufsize {bitrate}"
    )
    with subprocess.Popen(paint.split(), stdout=subprocess.PIPE) as painter:
        subprocess.run([*encode.split(), str(clip)], stdin=painter.stdout, check=True)


@contextmanager
def cluster(program: str, folder: str) -> Iterator[dict[str, str]]:
    """Runs local relays, and gives the environment in which commands find them."""
    env = {**os.environ, "XDG_STATE_HOME": folder, "TMPDIR": folder}
    with subprocess.Popen([program, "up"], env=env, stdout=subprocess.PIPE, text=True) as relays:
        try:
            for line in relays.stdout or []:
                env.update(re.findall(r"export (\w+)=(\S+)", line))
                if "PANORELAY_TOKEN" in line:
                    break
            yield env
        finally:
            relays.send_signal(signal.SIGINT)


def timed(command: list[str], env: dict[str, str], seconds: float) -> str:
    """Runs a command, and words its time for each of so many seconds of video."""
    before, began = os.times(), time.monotonic()
    done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
    after, elapsed = os.times(), time.monotonic() - began
    if done.returncode:
        raise SystemExit(done.stderr)
    user = (after.children_user - before.children_user) / seconds
    system = (after.children_system - before.children_system) / seconds
    return f"{user + system:5.2f} cores ({system:.2f} system), {elapsed / seconds:.2f} s elapsed"


def measure(program: str, case: str, clip: Path, seconds: float, exports: bool) -> None:
    is_recorded = case.startswith("recorded")
    with tempfile.TemporaryDirectory() as folder, cluster(program, folder) as env:
        watch = [program, "watch", "--call", "hall"]
        viewers = [
            subprocess.Popen(watch, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            for _ in range(VIEWERS[case])
        ]
        publish = [program, "publish", str(clip), "--call", "hall", "--keep-size"]
        try:
            cost = timed(publish + ["--record"] * is_recorded, env, seconds)
            print(f"{case:18} {cost}  {program}", flush=True)
        finally:
            for viewer in viewers:
                viewer.kill()
                viewer.wait()
        if exports and is_recorded:
            export = [program, "recording", "export", "hall", "--out", f"{folder}/hall.mp4"]
            print(f"{'export':18} {timed(export, env, seconds)}  {program}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path)
    parser.add_argument("programs", nargs="+", metavar="PANORELAY")
    parser.add_argument("--cases", nargs="+", choices=VIEWERS, default=list(VIEWERS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--export", action="store_true", help="also export each recording")
    parser.add_argument("--width", type=int, default=7680, help="of a clip that is made")
    parser.add_argument("--seconds", type=int, default=30, help="of a clip that is made")
    args = parser.parse_args()
    if not args.clip.exists():
        make_clip(args.clip, args.width, args.seconds)
    probe = ["ffprobe", "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0"]
    seconds = float(subprocess.check_output([*probe, args.clip]))
    for _ in range(args.repeats):
        for case in args.cases:
            for program in args.programs:
                measure(program, case, args.clip, seconds, args.export)


if __name__ == "__main__":
    main()
