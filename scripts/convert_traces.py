#!/usr/bin/env python3
"""Converts two public data sets into the traces that the scenarios name.

    git clone --depth 1 https://github.com/acmmmsys/2019-360dataset    # heads: Nasrabadi et al., MMSys 2019 (MIT)
    git clone --depth 1 https://github.com/ravinet/mahimahi            # links: Winstein et al., NSDI 2013 (GPL-3.0+)
    scripts/convert_traces.py 2019-360dataset mahimahi traces

Then pass `--traces traces` to `panorelay sim` or `bench`.
"""

import argparse
import collections
import math
from pathlib import Path

# The videos whose viewers docs/figures.md uses, 30 for each. Tuning, and the journal, used 1, 6, 7, 9 and 11.
VIDEOS = [2, 3, 4, 5, 8]
LINKS = ["ATT-LTE-driving-2016", "ATT-LTE-driving", "TMobile-LTE-driving", "TMobile-LTE-short", "Verizon-LTE-short"]
BIN_MS = 100
PACKET_BITS = 1500 * 8


def head(lines):
    """Each line is seconds, a quaternion, and the gaze as a vector: right, up, forward."""
    yield "t_ms,yaw_deg,pitch_deg"
    for line in lines:
        seconds, *_, right, up, forward = map(float, line.split(","))
        yaw, pitch = math.atan2(right, forward), math.asin(max(-1, min(1, up)))
        yield f"{round(seconds * 1000)},{math.degrees(yaw):.2f},{math.degrees(pitch):.2f}"


def link(lines):
    """Each line is the millisecond at which one packet could be delivered."""
    yield "t_ms,kbps"
    packets = collections.Counter(int(line) // BIN_MS for line in lines)
    for index in range(max(packets)):
        yield f"{index * BIN_MS},{packets[index] * PACKET_BITS // BIN_MS}"


def convert(source, rows, target):
    target.parent.mkdir(parents=True, exist_ok=True)
    target.write_text("\n".join(rows(source.read_text().split())) + "\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ["heads", "links", "out"]:
        parser.add_argument(name, type=Path)
    parser.add_argument("--videos", type=int, nargs="+", default=VIDEOS)
    args = parser.parse_args()
    for video in args.videos:
        sources = list(args.heads.glob(f"Traces/*/*_{video}.csv"))
        if not sources:
            parser.error(f"{args.heads} has no traces of video {video}")
        for source in sources:
            convert(source, head, args.out / f"heads/headset/v{video:02}_{source.parent.name}.csv")
    for name in LINKS:
        convert(args.links / f"traces/{name}.down", link, args.out / f"links/lte/{name}.csv")


main()
