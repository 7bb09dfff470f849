#!/usr/bin/env python3
"""Times turns on real pictures in the simulator, and prints a row for each clip and scenario.

    scripts/real_turns.py OUT --traces DIR --seed 1 2 3
    scripts/real_turns.py OUT --clips lean --only 'swing|snap' --decoders 8 16

A clip that is missing under --footage is filmed and prepared, and its H.264 rivals are encoded.
That takes half an hour of CPU for the 8K hall, and a few minutes for the others. After a change
of the encoder, --prepare encodes the clips again and keeps their rivals.
Each cell is the mean of the seeds, with the worst in brackets for the turns.

In `storm` every seed has the same three storms. `random` draws five from the seed, and `dense` ten
that follow one another without a rest. Those three rows count only the turns of storms.
"""

import argparse
import json
import random
import re
import shlex
import shutil
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parent.parent
Report = dict[str, Any]

# The options of `footage film` for each clip that is filmed. `cliff` walks through --panorama.
FILMS = {
    "lean": "--width 1920 --kbps 8000 --seed 1",
    "cliff": "--width 2560 --kbps 12000 --seed 2",
    "steep": "--width 3840 --kbps 25000 --seed 3 --tilt-deg 55",
}
HEADSET = 'traces = "heads/headset"'
SNAP = 'model = "snap", every_s = 2.5, turn_deg = [70, 150], turn_ms = 240'
SWING = "swing_s = [2, 5]"
HEADING = [
    "Clip",
    "Scenario",
    "Decoders",
    "In time, %",
    "p99, ms",
    "At 0 dB, %",
    "PSNR, dB",
    "5th percentile",
    "Gain, dB",
    "Mbit/s",
    "On screen, %",
    "Never used, %",
    "Flicker",
    "Fails",
]


class Storm(NamedTuple):
    """When all heads turn, where to, and how long they stay."""

    at_s: float
    yaw_deg: float
    pitch_deg: float
    hold_s: float = 3


def fixed_storms(_seed: int) -> list[Storm]:
    return [Storm(15, 170, 0), Storm(25, -20, 30), Storm(35, 90, -10)]


def drawn_storms(count: int, every_s: float, hold_s: float) -> Callable[[int], list[Storm]]:
    """Storms toward any yaw, each moved by up to a second so that it meets chains of any age."""

    def draw(seed: int) -> list[Storm]:
        uniform = random.Random(seed).uniform
        slack_s = min(1, every_s - hold_s)
        times = [11 + nth * every_s + uniform(0, slack_s) for nth in range(count)]
        return [Storm(at_s, uniform(-180, 180), uniform(-30, 30), hold_s) for at_s in times]

    return draw


@dataclass(frozen=True)
class Viewers:
    """The heads and links of one scenario. Rates are those for 8K."""

    head: str
    mbps: tuple[float, float]
    link: str
    storms: Callable[[int], list[Storm]] | None = None


SCENARIOS = {
    "swing": Viewers(HEADSET, (3, 25), f"{SWING}, rtt_ms = [20, 60]"),
    "mobile": Viewers(HEADSET, (3, 25), 'traces = "links/lte", rtt_ms = [20, 60]'),
    "snap": Viewers(SNAP, (19, 25), f"{SWING}, rtt_ms = [15, 40]"),
    "storm": Viewers(HEADSET, (3, 25), f"{SWING}, rtt_ms = [20, 60]", fixed_storms),
    "random": Viewers(HEADSET, (3, 25), f"{SWING}, rtt_ms = [20, 60]", drawn_storms(5, 7, 3)),
    "dense": Viewers(HEADSET, (3, 25), f"{SWING}, rtt_ms = [20, 60]", drawn_storms(10, 2.6, 2)),
}


@dataclass(frozen=True)
class Case:
    """One row of the table."""

    clip: str
    scenario: str
    decoders: int
    scale: float
    max_mbps: float | None

    def name(self) -> str:
        return f"{self.clip}-{self.scenario}-{self.decoders}"

    def text(self, seed: int) -> str:
        viewers = SCENARIOS[self.scenario]
        low, high = (round(mbps * self.scale, 3) for mbps in viewers.mbps)
        text = f"""name = "{self.name()}"
seed = {seed}
duration_s = 45
warmup_s = 6
cluster = {{ relays = 3, threads = 1, egress_mbps = 6000 }}
[[calls]]
viewers = 60
join_over_s = 3
camera = {{ footage = "{self.clip}", uplink = {{ mbps = {150 * self.scale}, rtt_ms = 20 }} }}
[[calls.audience]]
decoders = {self.decoders}
head = {{ {viewers.head} }}
link = {{ mbps = [{low}, {high}], {viewers.link}, jitter_ms = 3, loss = 0.002 }}
"""
        if self.max_mbps:
            text += f"max_mbps = {self.max_mbps * self.scale}\n"
        for at_s, yaw, pitch, hold_s in viewers.storms(seed) if viewers.storms else []:
            storm = f"yaw_deg = {yaw:.1f}, pitch_deg = {pitch:.1f}, hold_s = {hold_s}"
            text += f"[[events]]\nat_s = {at_s:.3f}\n"
            text += f"storm = {{ call = 0, share = 1.0, within_ms = 200, {storm} }}\n"
        return text


def footage_command(args: argparse.Namespace, *words: str | Path) -> None:
    command = [args.program, "footage", *words, "--footage", args.footage]
    if subprocess.run(command, stdout=sys.stderr, check=False).returncode != 0:
        sys.exit(f"This failed: {shlex.join(map(str, command))}")


def source(args: argparse.Namespace, clip: str) -> list[str | Path]:
    """The arguments that give `footage prepare` a clip's pictures. It is filmed if need be."""
    if clip == "hall":
        return []
    if clip == "tripod" and args.tripod:
        return [args.tripod, "--filter", "crop=iw:ih/2:0:0,scale=1920:960"]
    video = args.footage / f"{clip}.mp4"
    if not video.exists():
        if clip not in FILMS or (clip == "cliff" and not args.panorama):
            sys.exit(f"There is no {video}. `tripod` needs --tripod, and `cliff` --panorama.")
        panorama = [args.panorama] if clip == "cliff" else []
        footage_command(args, "film", video, *panorama, *FILMS[clip].split())
    return [video]


def prepare(args: argparse.Namespace, clip: str) -> float:
    """Prepares a clip if need be, and gives the factor by which its links are scaled."""
    manifest = args.footage / clip / "footage.json"
    if args.prepare is not None or not manifest.exists():
        options = shlex.split(args.prepare or "")
        footage_command(args, "prepare", clip, *source(args, clip), *options)
    # A picture of a quarter of the width has links of an eighth.
    return float((json.loads(manifest.read_text())["width"] / 7680) ** 1.5)


def scaled_traces(args: argparse.Namespace, scale: float) -> Path:
    """A copy of --traces in which every link has a share of its rate."""
    folder: Path = args.out / f"traces-{scale:.4f}"
    for path in args.traces.glob("*/*/*.csv"):
        lines = path.read_text().splitlines()
        if path.parts[-3] == "links":
            rows = (line.split(",") for line in lines[1:])
            lines = [lines[0], *(f"{ms},{float(kbps) * scale}" for ms, kbps in rows)]
        copy = folder / path.relative_to(args.traces)
        copy.parent.mkdir(parents=True, exist_ok=True)
        # Runs of an earlier clip of this scale may be reading it.
        fresh = args.out / "trace.new"
        fresh.write_text("\n".join(lines))
        fresh.replace(copy)
    return folder


def write_scenario(folder: Path, case: Case, seed: int) -> Path:
    path = folder / f"{case.name()}-{seed}.toml"
    path.write_text(case.text(seed))
    return path


def simulate(args: argparse.Namespace, case: Case, traces: Path | None, seed: int) -> Report:
    out = args.out / f"{case.name()}-{seed}"
    (out / "report.json").unlink(missing_ok=True)
    command = [args.program, "sim", write_scenario(args.out, case, seed)]
    command += ["--footage", args.footage, "--out", out, *(f"--set={it}" for it in args.set)]
    command += ["--traces", traces] if traces else []
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    if not (out / "report.json").exists():
        sys.exit(f"{case.name()}: {ran.stderr}")
    if not args.keep_histories:
        shutil.rmtree(out / "history")
    report: Report = json.loads((out / "report.json").read_text())
    return report


def row(case: Case, reports: list[Report]) -> list[str]:
    def values(*keys: str) -> list[float]:
        found: list[Any] = reports
        for key in keys:
            found = [it[key] for it in found]
        return found

    turns = "storm" if SCENARIOS[case.scenario].storms else "all"
    in_time, p99_ms = (values("turns", turns, key) for key in ("within_150ms", "p99_ms"))
    fails = {name for it in reports for name, guard in it["guards"].items() if not guard["ok"]}
    fails |= {name.upper() for it in reports for name, count in it["violations"].items() if count}
    return [
        case.clip,
        case.scenario,
        str(case.decoders),
        f"{100 * fmean(in_time):.1f} ({100 * min(in_time):.1f})",
        f"{fmean(p99_ms):.0f} ({max(p99_ms)})",
        f"{100 * fmean(values('turns', 'matching_rival', turns, 'within_150ms')):.1f}",
        f"{fmean(values('picture', 'viewport_psnr_db')):.2f}",
        f"{fmean(values('picture', 'p5_db')):.2f}",
        f"{fmean(values('picture', 'gain_h264_db')):+.2f}",
        f"{fmean(values('picture', 'received_mbps')):.2f}",
        f"{100 * fmean(values('bytes', 'on_screen')):.0f}",
        f"{100 * fmean(values('bytes', 'never_used')):.0f}",
        f"{fmean(values('eye', 'flicker_per_min')):.1f}",
        " ".join(sorted(fails)),
    ]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("out", type=Path, help="where the scenarios and reports are left")
    parser.add_argument("--clips", nargs="+", default=["hall", "lean", "steep"])
    parser.add_argument("--only", default="", help="a pattern for names such as hall-swing-16")
    parser.add_argument("--decoders", type=int, nargs="+", default=[16])
    parser.add_argument("--max-mbps", type=float, help="each viewer's budget, as it would be at 8K")
    parser.add_argument("--seed", dest="seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--traces", type=Path, help="without it, modelled heads and LTE stand in")
    parser.add_argument("--footage", type=Path, default=ROOT / "target/footage")
    parser.add_argument("--tripod", type=Path, help="iceland0.ts: see docs/guide/picture.md")
    parser.add_argument("--panorama", type=Path, help="the photograph that `cliff` walks through")
    parser.add_argument(
        "--prepare", nargs="?", const="", metavar="OPTIONS", help="as --prepare='--codec av1'"
    )
    parser.add_argument("--set", action="append", default=[], help="as for `sim`")
    parser.add_argument("--keep-histories", action="store_true", help="for `panorelay check`")
    parser.add_argument("--jobs", type=int, default=4, help="runs at a time")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/panorelay")
    return parser.parse_args()


def cases_of(args: argparse.Namespace, clip: str, scale: float) -> list[Case]:
    """The rows of one clip. It encodes the rivals that they lack."""
    kinds = [(name, count) for count in args.decoders for name in SCENARIOS]
    cases = [Case(clip, name, count, scale, args.max_mbps) for name, count in kinds]
    # `swing` has the widest range of rates, so its rivals serve the others.
    widest = write_scenario(args.out, cases[0], args.seeds[0])
    footage_command(args, "rivals", widest, "--only", "h264")
    # The model of LTE has the rates for 8K, and only recorded traces can be scaled.
    has_links = [it for it in cases if it.scenario != "mobile" or args.traces or scale == 1]
    return [case for case in has_links if re.search(args.only, case.name())]


def main() -> None:
    args = parse_arguments()
    args.out.mkdir(parents=True, exist_ok=True)
    args.footage.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = {}
        for clip in args.clips:
            scale = prepare(args, clip)
            traces = scaled_traces(args, scale) if args.traces else None
            for case in cases_of(args, clip, scale):
                runs[case] = [pool.submit(simulate, args, case, traces, it) for it in args.seeds]
        print(f"| {' | '.join(HEADING)} |\n{'|---' * len(HEADING)}|")
        for case, futures in runs.items():
            print(f"| {' | '.join(row(case, [it.result() for it in futures]))} |", flush=True)


if __name__ == "__main__":
    main()
