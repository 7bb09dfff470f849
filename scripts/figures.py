#!/usr/bin/env python3
"""Takes the figures of docs/performance.md, on a quiet machine with 32 cores.

    scripts/figures.py bench OUT --traces DIR --seed N      # every scenario with real processes: 6 minutes
    scripts/figures.py variants OUT --traces DIR --seed N   # swing with one thing changed, in the simulator
    scripts/figures.py show OUT                             # one line for each report in OUT
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# Stages run one after another. Within a stage the lists run side by side, each in its order.
STAGES = [
    [["failover", "far"], ["steady", "swing", "mobile"], ["site", "snap", "hands"]],
    [["storm"], ["rough"]],
    [["look-here"], ["crowd"]],
    [["capacity"]],
]
# The load driver's threads. Capacity has the machine to itself and takes the default.
DRIVER_THREADS = {"storm": 14, "look-here": 14, "crowd": 8, "capacity": None}
VARIANTS = {
    "12x6": [("[8, 4]", "[12, 6]")],
    "cube": [("[8, 4]", "[6, 4]"), ('"erp"', '"eac"')],
    "still": [('"walk"', '"still"')],
    "15fps": [("fps = 30", "fps = 15")],
    "45x80": [("[90, 90]", "[45, 80]")],
    "30x20": [("[90, 90]", "[30, 20]")],
    "10Hz": [("gaze_hz = 60", "gaze_hz = 10")],
}
HEADING = "name turns%/p99 L(arge) S(torm) [cohorts] flicker bare% stall fault-stall loss% share admitted/refused"


def scenario(name):
    return (ROOT / "scenarios" / f"{name}.toml").read_text()


def run(args, name, text, command):
    """Runs one scenario and keeps only its report."""
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "scenario.toml")
        file.write_text(text)
        options = ["--traces", args.traces, "--seed", str(args.seed), "--out", folder]
        done = subprocess.run([args.program, *command, file, *options], capture_output=True, text=True)
        if done.returncode:
            print(f"{name}: exit status {done.returncode} {done.stderr[-100:].strip()}", flush=True)
        if Path(folder, "report.json").exists():
            shutil.copy(Path(folder, "report.json"), args.out / f"{name}.{args.seed}.json")


def bench(args):
    def in_order(names):
        for name in names:
            threads = DRIVER_THREADS.get(name, 6)
            run(args, name, scenario(name), ["bench", "--threads", str(threads)] if threads else ["bench"])

    for stage in STAGES:
        with ThreadPoolExecutor(len(stage)) as pool:
            list(pool.map(in_order, stage))


def variants(args):
    def one(name):
        text = scenario("swing")
        for old, new in VARIANTS[name]:
            text = text.replace(old, new)
        run(args, name, text, ["sim"])

    with ThreadPoolExecutor(len(VARIANTS)) as pool:
        list(pool.map(one, VARIANTS))


def in_time(turns):
    return f"{100 * turns['within_150ms']:.1f}"


def trouble(report):
    """All that keeps a run's figures from counting: lateness of the driver, violations and failing guards."""
    found = [f"VOID={report['driver_late_p99_ms']:.0f}ms"] if report["void"] else []
    found += [f"{name.upper()}={count}" for name, count in report["violations"].items() if count]
    for name, guard in report["guards"].items():
        for index, measure in enumerate(guard["measures"]):
            if not measure["ok"]:
                found.append(f"!{name}{index + 1}={measure['value']:.4g}")
    return found


def line(name, report):
    turns, eye, links, viewers = (report[key] for key in ["turns", "eye", "links", "viewers"])
    words = [name, f"{in_time(turns['all'])}/{turns['all']['p99_ms']}", f"L{in_time(turns['large'])}"]
    if turns["storm"]["count"]:
        words.append(f"S{in_time(turns['storm'])}")
    if report["name"] in ["hands", "site", "rough"]:
        words.append(f"[{' '.join(in_time(cohort['turns']['all']) for cohort in report['cohorts'])}]")
    words += [f"f{eye['flicker_per_min']:.1f}", f"b{100 * eye['bare']:.2f}", f"st{eye['stall_ms_per_min']:.0f}"]
    if report["faults"]:
        words.append(f"fs{max(fault['stall_ms'] for fault in report['faults'])}")
        words.append(f"freeze{report['longest_freeze_ms']}")
    words.append(f"l{100 * links['congestion_loss']:.1f}")
    if links["least_share"] < 1:
        words.append(f"sh{links['least_share']:.2f}")
    words.append(f"{viewers['admitted']}/{viewers['refused']}")
    if report["name"] == "capacity":
        words.append(f"{report['cost']['viewers_per_core']:.0f}/core {report['cost']['gbit_per_core']:.2f}Gbit/core")
    return " ".join(words + trouble(report))


def show(args):
    print(HEADING)
    for path in sorted(args.out.glob("*.json")):
        print(line(path.name.split(".")[0], json.loads(path.read_text())))


def main():
    commands = {"bench": bench, "variants": variants, "show": show}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("out", type=Path)
    parser.add_argument("--traces", default="traces")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--program", default=str(ROOT / "target/release/panorelay"))
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    commands[args.command](args)


if __name__ == "__main__":
    main()
