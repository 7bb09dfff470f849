#!/usr/bin/env python3
"""Prints the share of turns that are sharp within 150 ms, for each kind of viewer and camera.

    scripts/turns.py sim --traces DIR --seed 1 2 3
    scripts/turns.py bench --traces DIR --only swing snap --jobs 2 -- --threads 6

Each cell is the worst of the seeds. What follows `--` is passed to the program.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# Each scenario, with its cohorts if they differ enough to have rows of their own.
SCENARIOS: dict[str, list[str]] = {
    "swing": [],
    "mobile": [],
    "snap": [],
    "hands": ["headsets", "drags", "flings"],
    "storm": [],
    "failover": [],
    "far": [],
    "rough": ["eight on a link", "three on a link", "policed", "rerouted", "radio"],
    "cliffs": ["shallow buffer", "busy Wi-Fi", "both", "bloated buffer", "phones, slow camera"],
    "mixed": ["tour", "offices", "phones", "meetings", "meetings, phones", "sport"],
}
# `swing` with one thing replaced.
VARIANTS = {
    "still": ('"walk"', '"still"'),
    "15fps": ("fps = 30", "fps = 15"),
    "12x6": ("[8, 4]", "[12, 6]"),
}
ROW = "{:22}{:>8}{:>7}{:>7}{:>8}{:>7}{:>7}{:>8}{:>7}{:>7}{:>7}  {}"
HEADING = "in time,storm,p99 ms,flicker,bare,stall,quality,age ms,Gbit,CPU s,fails"

Report = dict[str, Any]


def measure(args: argparse.Namespace, name: str, seed: int) -> Report:
    text = (ROOT / "scenarios" / f"{'swing' if name in VARIANTS else name}.toml").read_text()
    with tempfile.TemporaryDirectory() as temporary:
        out = Path(args.out or temporary, f"{name}.{seed}")
        scenario, report = Path(temporary, "scenario.toml"), out / "report.json"
        scenario.write_text(text.replace(*VARIANTS.get(name, ("", ""))))
        report.unlink(missing_ok=True)
        command = [args.program, args.driver, scenario, "--seed", str(seed), "--out", out]
        command += ["--traces", args.traces] if args.traces else []
        done = subprocess.run([*command, *args.options], capture_output=True, text=True)
        if not report.exists():
            sys.exit(f"{name} left no report on seed {seed}: {done.stderr[-500:]}")
        return dict(json.loads(report.read_text()))


def failures(part: Report) -> Iterator[str]:
    """All that keeps a run's or a cohort's figures from counting."""
    yield from (name for name, guard in part["guards"].items() if not guard["ok"])
    yield from (name.upper() for name, count in part.get("violations", {}).items() if count)
    if part.get("void"):
        yield "VOID"


def row(name: str, parts: list[Report]) -> str:
    """One line for a run or a cohort, from its part of each seed's report."""

    def in_time(kind: str) -> str:
        shares = [it["turns"][kind]["within_150ms"] for it in parts if it["turns"][kind]["count"]]
        return f"{min(shares):.1%}" if shares else ""

    def most(group: str, key: str, form: str) -> str:
        return format(max(it[group][key] for it in parts), form) if group in parts[0] else ""

    return ROW.format(
        name,
        in_time("all"),
        in_time("storm"),
        max(it["turns"]["all"]["p99_ms"] for it in parts),
        most("eye", "flicker_per_min", ".1f"),
        most("eye", "bare", ".1%"),
        most("eye", "stall_ms_per_min", ".0f"),
        f"{min(it['guards']['quality']['value'] for it in parts):.1%}",
        most("eye", "mean_age_ms", ".0f"),
        most("cost", "egress_gbit", ".1f"),
        most("cost", "relay_cpu_s", ".1f"),
        " ".join(sorted({failure for it in parts for failure in failures(it)})),
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    names = [*SCENARIOS, *VARIANTS]
    parser.add_argument("driver", choices=["sim", "bench"])
    parser.add_argument("--only", nargs="+", choices=names, default=names)
    parser.add_argument("--seed", type=int, nargs="+", default=[1])
    parser.add_argument("--traces", help="default: modelled heads and links")
    parser.add_argument("--program", default=ROOT / "target/release/panorelay")
    parser.add_argument("--jobs", type=int, default=1, help="how many runs go side by side")
    parser.add_argument("--out", help="a folder in which to keep each run, for `panorelay check`")
    own = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args = parser.parse_args(sys.argv[1:own])
    args.options = sys.argv[own + 1 :]
    print(ROW.format("", *HEADING.split(",")))
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = {
            it: [pool.submit(measure, args, it, seed) for seed in args.seed] for it in args.only
        }
        for name, futures in runs.items():
            reports = [future.result() for future in futures]
            print(row(name, reports), flush=True)
            for index, cohort in enumerate(SCENARIOS.get(name, [])):
                print(row(f"  {cohort}", [it["cohorts"][index] for it in reports]), flush=True)


if __name__ == "__main__":
    main()
