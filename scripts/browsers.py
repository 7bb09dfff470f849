#!/usr/bin/env python3
"""Plays one scenario in real browsers and in the native viewer, and prints a row for each.

    scripts/browsers.py --traces DIR
    scripts/browsers.py --scenario scenarios/browser-phone.toml -- --cores 1 --pixels 1688

What follows `--` is passed to web/test/bench/viewer.ts. Each browser needs about two cores.
It needs root, or a user namespace as in `make measure-browser`.
"""

import argparse
import json
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BROWSERS = [
    f"{name}/{way}" for name in ("chromium", "firefox") for way in ("webtransport", "websocket")
]
ROW = "{:23}{:>6}{:>9}{:>9}{:>9}{:>8}{:>8}{:>7}{:>9}{:>7}{:>8}{:>7}  {}"
HEADING = [
    "viewer",
    "turns",
    "in time",
    "at 0 dB",
    "gain dB",
    "p50 ms",
    "sharp",
    "stall",
    "flicker",
    "bare",
    "age ms",
    "Gbit",
    "fails",
]


def measure(args: argparse.Namespace, viewer: str) -> dict[str, Any]:
    out = args.out / args.scenario.stem / viewer.replace("/", "-")
    command = [
        args.program,
        "bench",
        args.scenario,
        "--footage",
        args.footage,
        "--out",
        out,
        "--threads",
        "1",
    ]
    command += ["--seed", str(args.seed)] + (["--traces", args.traces] if args.traces else [])
    if viewer != "native":
        browser, transport = viewer.split("/")
        options = shlex.join(["--browser", browser, "--transport", transport, *args.options])
        command += [
            "--viewer",
            f"npm --silent --prefix {shlex.quote(str(ROOT / 'web'))} run viewer -- {options}",
        ]
    (out / "report.json").unlink(missing_ok=True)
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    if not (out / "report.json").exists():
        sys.exit(f"{viewer}: {ran.stderr}")
    report: dict[str, Any] = json.loads((out / "report.json").read_text())
    return report


def row(viewer: str, report: dict[str, Any]) -> str:
    turns, eye, guards = report["turns"]["all"], report["eye"], report["guards"]
    fails = [name for name, guard in guards.items() if not guard["ok"]]
    fails += [name.upper() for name, count in report["violations"].items() if count]
    return ROW.format(
        viewer,
        turns["count"],
        f"{turns['within_150ms']:.1%}",
        f"{report['turns']['matching_rival']['all']['within_150ms']:.1%}",
        f"{report['picture']['gain_h264_db']:+.2f}",
        turns["p50_ms"],
        f"{guards['sharp']['value']:.1%}",
        f"{eye['stall_ms_per_min']:.0f}",
        f"{eye['flicker_per_min']:.1f}",
        f"{eye['bare']:.1%}",
        f"{eye['mean_age_ms']:.0f}",
        f"{report['cost']['egress_gbit']:.1f}",
        " ".join(fails + ["VOID"] * report["void"]),
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--scenario", type=Path, default=ROOT / "scenarios/browser-swing.toml")
    parser.add_argument(
        "--only", nargs="+", choices=["native", *BROWSERS], default=["native", *BROWSERS]
    )
    parser.add_argument("--traces", type=Path, help="without it, modelled heads stand in")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--footage",
        type=Path,
        default=ROOT / "target/footage",
        help="`hall` and its rivals are prepared if need be",
    )
    parser.add_argument("--out", type=Path, default=ROOT / "out")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/panorelay")
    parser.add_argument("options", nargs="*")
    args = parser.parse_args()
    footage = [args.program, "footage", "--footage", args.footage]
    if not (args.footage / "hall").exists():
        subprocess.run([*footage, "prepare", "hall"], check=True)
    # The rivals are those of `browser-swing`, so a faster link is compared with 25 Mbit/s.
    rivals = ["rivals", str(ROOT / "scenarios/browser-swing.toml"), "--only", "h264"]
    subprocess.run([*footage, *rivals], stdout=sys.stderr, check=True)
    print(ROW.format(*HEADING))
    for viewer in args.only:
        print(row(viewer, measure(args, viewer)), flush=True)


if __name__ == "__main__":
    main()
