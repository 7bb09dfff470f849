#!/usr/bin/env python3
"""Takes the figures of docs/guide/picture.md in the simulator, and prints them.

    scripts/picture_figures.py OUT --footage DIR --traces DIR --seed 1 2 3

DIR/h264 and DIR/av1 hold the clips `hall`, `variant` and `tripod` with their rivals, and DIR/h264 also `stops`.
A run whose clip is missing is left out. Each cell is the mean of the seeds, and trouble on any seed is listed.
"""

import argparse
import json
import re
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

from figures import ROOT, scenario, trouble

CLIPS = {"hall": "picture", "variant": "picture", "tripod": "picture-2k"}


def runs():
    """Each run's name, codec and scenario."""
    texts = {clip: scenario(name).replace('"hall"', f'"{clip}"') for clip, name in CLIPS.items()}
    for codec in ["h264", "av1"]:
        for clip, text in texts.items():
            yield f"{codec}-{clip}", codec, text
    for clip, text in texts.items():
        yield f"h264-{clip}-8-decoders", "h264", text.replace("\nhead =", "\ndecoders = 8\nhead =")
    swinging = re.sub(r"\nlink = \{ mbps = \d+", "\nlink = { mbps = [3, 25], swing_s = [2, 5]", texts["hall"])
    yield "h264-hall-swing", "h264", swinging
    for codec in ["h264", "av1"]:
        yield f"{codec}-failover", codec, scenario("picture-failover")


def simulate(args, name, codec, text, seed):
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "scenario.toml"), Path(folder, "report.json")
        file.write_text(text)
        options = ["--seed", str(seed), "--out", folder, "--footage", args.footage / codec]
        options += ["--traces", args.traces] if args.traces else []
        options += [f"--set={it}" for it in args.set]
        done = subprocess.run([args.program, "sim", file, *options], capture_output=True, text=True)
        if not report.exists():
            raise SystemExit(f"{name}: {done.stderr}")
        shutil.copy(report, args.out / f"{name}-{seed}.json")
        return json.loads(report.read_text())


def cell(reports, form, *keys, scale=1):
    """A figure's mean over the cohorts, and then each cohort's."""
    figures = []
    for cohorts in zip(*(report["cohorts"] for report in reports)):
        for key in keys:
            cohorts = [it[key] for it in cohorts]
        if None in cohorts:
            return ""
        figures.append(scale * fmean(cohorts))
    return f"{fmean(figures):{form}} ({', '.join(f'{it:{form}}' for it in figures)})"


def row(name, reports):
    gains = ["gain_h264_db", "p5_gain_h264_db", "gain_av1_db", "gain_x264_medium_db"]
    cells = [name, *(f"{fmean(it['picture'][key] for it in reports):.2f}" for key in ["viewport_psnr_db", "p5_db"])]
    cells += [cell(reports, "+.2f", "picture", gain) for gain in gains]
    cells += [cell(reports, ".1f", "turns", "all", "within_150ms", scale=100)]
    cells += [f"{fmean(it['eye']['flicker_per_min'] for it in reports):.1f}"]
    cells += ["; ".join(f"{it['seed']}: {' '.join(trouble(it))}" for it in reports if trouble(it))]
    return f"| {' | '.join(cells)} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path, help="where the reports are left")
    parser.add_argument("--footage", type=Path, required=True)
    parser.add_argument("--traces", help="default: modelled heads")
    parser.add_argument("--seed", dest="seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--only", default="", help="a regular expression for the runs' names")
    parser.add_argument("--set", action="append", default=[], help="as for `sim`")
    parser.add_argument("--jobs", type=int, default=8, help="runs at a time")
    parser.add_argument("--program", default=str(ROOT / "target/release/panorelay"))
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    heading = ["Run", "PSNR, dB", "Its 5th percentile", "Over H.264", "At the 5th percentile", "Over AV1"]
    heading += ["Over x264 medium", "Turns, %", "Flicker", "Trouble"]
    print(f"| {' | '.join(heading)} |\n{'|---' * len(heading)}|")
    with ThreadPoolExecutor(args.jobs) as pool:
        started = {}
        for name, codec, text in runs():
            clips = re.findall(r'^footage = "(.*)"', text, re.M)
            if re.search(args.only, name) and all((args.footage / codec / it / "units.bin").exists() for it in clips):
                started[name] = [pool.submit(simulate, args, name, codec, text, seed) for seed in args.seeds]
        for name, futures in started.items():
            print(row(name, [future.result() for future in futures]), flush=True)


if __name__ == "__main__":
    main()
