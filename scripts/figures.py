#!/usr/bin/env python3
"""Measures the published scenarios and the baselines, and writes OUT/figures.md. It needs a quiet machine with 32 cores.

    scripts/figures.py all OUT --traces DIR --footage DIR --seed 1 2 3   # every step below but the last

    bench       every scenario with real processes: 6 minutes a seed
    variants    swing with one thing changed, in the simulator
    baselines   other systems' ways of choosing tiles, in the simulator
    picture     real pictures against ordinary streams, in the simulator; nothing without --footage
    page        writes the page from the reports in OUT
    show        prints one line for each report in OUT
"""

import argparse
import functools
import json
import operator
import os
import platform
import re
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
ABOUT = {
    "steady": "steady links",
    "swing": "links that swing from 3 to 25 Mbit/s",
    "mobile": "LTE",
    "snap": "sudden turns of 70 to 150 degrees",
    "hands": "headsets, drags and flings",
    "storm": "everyone turns at once",
    "look-here": "a guide turns everyone",
    "failover": "relays fail, once in a storm",
    "site": "thin uplinks",
    "rough": "shared, policed and radio links",
    "far": "another continent",
    "crowd": "a full cluster",
}
COHORTS = {
    "hands": ["headsets", "drags", "flings"],
    "site": ["an uplink of 20 Mbit/s", "of 50", "of 80", "a carried camera"],
    "rough": ["eight on one link", "three on one", "policed", "rerouted", "radio"],
}
VARIANTS = {
    "12x6": ("12x6 tiles", [("[8, 4]", "[12, 6]")]),
    "cube": ("A cube", [("[8, 4]", "[6, 4]"), ('"erp"', '"eac"')]),
    "still": ("A fixed camera", [('"walk"', '"still"')]),
    "15fps": ("15 frames/s", [("fps = 30", "fps = 15")]),
    "45x80": ("A view of 45 by 80 degrees", [("[90, 90]", "[45, 80]")]),
    "30x20": ("A view of 30 by 20 degrees", [("[90, 90]", "[30, 20]")]),
    "10Hz": ("Gaze at 10 Hz", [("gaze_hz = 60", "gaze_hz = 10")]),
}
BASELINES = ["keyframe", "sphere"]
WITH_BASELINES = ["steady", "swing", "mobile", "snap"]
PICTURE_LINKS = [3, 6, 12, 25]
PAGE = """\
# Figures

`scripts/figures.py all OUT --traces DIR --footage DIR --seed N...` writes this page. [Measuring](dev/measuring.md) defines every figure.

{setting}
Real relay processes ran on loopback, up to three scenarios at a time, with a synthetic camera at 8K's bitrates.
Each cell is the worst of seeds {seeds}. No tuning used the heads that `scripts/convert_traces.py` gives by default; its LTE links were used.
{broken} {void}{missing}

## Turns that are sharp within 150 ms

The goal is 99% everywhere.

{turns}

*keyframe* enters a tile only at its next keyframe, as other open systems do, and *sphere* sends every tile at the one level that
fits; both are simulated. [Earlier versions](../journal/earlier-versions.md) ran on other seeds and machines, and 8a60bcb earned part of its
figures by holding the whole picture still.

{cohorts}

## What the eye sees

{eye}

## `swing` with one thing changed

Simulated.

{variants}

## Against an ordinary stream

Viewport PSNR of H.264 tiles of the built-in scene at 8K, and their gain over one live stream of the whole sphere. Simulated.

{picture}

## Relay CPU

`capacity`, alone on the machine. Machines differ by more than these versions do: [Cost](dev/cost.md) compares them in alternating runs.

{cost}
"""
HEADING = "name turns%/p99 L(arge) S(torm) [cohorts] flicker bare% stall fault-stall loss% share admitted/refused"


def scenario(name):
    return (ROOT / "scenarios" / f"{name}.toml").read_text()


def run(args, name, text, command):
    """Runs one scenario and keeps only its report."""
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "scenario.toml")
        file.write_text(text)
        options = ["--seed", str(args.seed), "--out", folder, *(["--traces", args.traces] if args.traces else [])]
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
        for old, new in VARIANTS[name][1]:
            text = text.replace(old, new)
        run(args, name, text, ["sim"])

    with ThreadPoolExecutor(len(VARIANTS)) as pool:
        list(pool.map(one, VARIANTS))


def baselines(args):
    def one(case):
        name, baseline = case
        run(args, f"{name}-{baseline}", scenario(name), ["sim", "--baseline", baseline])

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(one, [(name, baseline) for name in WITH_BASELINES for baseline in BASELINES]))


def picture(args):
    if args.footage:
        run(args, "picture", scenario("picture"), ["sim", "--footage", args.footage])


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


def reports(out, name):
    return [json.loads(path.read_text()) for path in sorted(out.glob(f"{name}.*.json"))]


def worst(runs, *keys, pick=max):
    return pick(functools.reduce(operator.getitem, keys, run) for run in runs)


def share(runs, *keys):
    """The worst share of turns in time under `keys`; blank if there were no such turns."""
    if not runs or not worst(runs, *keys, "count"):
        return ""
    return f"{worst(runs, *keys, 'within_150ms', pick=min):.1%}"


def failures(runs):
    found = {name for run in runs for name, guard in run["guards"].items() if not guard["ok"]}
    return ", ".join(f"`{name}`" for name in sorted(found))


def table(heading, rows):
    lines = [heading, ["---"] * len(heading), *rows]
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines) if rows else "Not measured."


def earlier_versions():
    """By scenario, the figures of commit 8a60bcb and of the first version, as the journal has them."""
    section = (ROOT / "journal/earlier-versions.md").read_text().split("## Side by side")[1].split("\n## ")[0]
    rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in section.splitlines() if line[:1] == "|"]
    return {name: cells for name, *cells in rows}


def page(args):
    runs = {name: found for name in ABOUT if (found := reports(args.out, name))}
    earlier, capacity = earlier_versions(), reports(args.out, "capacity")
    turns, eye, cohorts = [], [], []
    for name, it in runs.items():
        rivals = [share(reports(args.out, f"{name}-{rival}"), "turns", "all") for rival in BASELINES]
        now = [f"**{share(it, 'turns', 'all')}**", worst(it, "turns", "all", "p99_ms"), share(it, "turns", "large")]
        turns.append([f"`{name}`: {ABOUT[name]}", *now, *earlier.get(name, ["", ""]), *rivals])
        flicker, bare, stall = (worst(it, "eye", key) for key in ["flicker_per_min", "bare", "stall_ms_per_min"])
        gap = worst(it, "longest_freeze_ms")
        eye.append([f"`{name}`", f"{flicker:.1f}", f"{bare:.1%}", f"{stall:.0f}", gap, failures(it)])
        if storm := share(it, "turns", "storm"):
            cohorts.append(f"- `{name}`: {storm} of the turns in the storm itself.")
        if names := COHORTS.get(name):
            parts = [f"{cohort} {share(it, 'cohorts', index, 'turns', 'all')}" for index, cohort in enumerate(names)]
            cohorts.append(f"- `{name}`: {', '.join(parts)}.")
    changed = {about: it for name, (about, _) in VARIANTS.items() if (it := reports(args.out, name))}
    gains = []
    for index, link in enumerate(PICTURE_LINKS if (it := reports(args.out, "picture")) else []):
        figure = lambda key: [run["cohorts"][index]["picture"][key] for run in it]
        gain = lambda key: "" if None in figure(key) else f"{min(figure(key)):+.1f}"
        gains.append([link, f"{min(figure('viewport_psnr_db')):.1f}", gain("gain_h264_db"), gain("gain_av1_db")])
    cost = [worst(capacity, "cost", key, pick=min) for key in ["viewers_per_core", "gbit_per_core"] if capacity]
    ours = sorted((name, run["seed"], run) for name in [*runs, "capacity"] for run in reports(args.out, name))
    broken = [f"`{name}` on seed {seed}" for name, seed, run in ours if any(run["violations"].values())]
    void = [f"`{name}` on seed {seed}" for name, seed, run in ours if run["void"]]
    seeds, done = sorted({seed for _, seed, _ in ours}), {(name, seed) for name, seed, _ in ours}
    missing = [f"`{name}` on seed {seed}" for name in [*ABOUT, "capacity"] for seed in seeds if (name, seed) not in done]
    text = PAGE.format(
        setting=(args.out / "setting.txt").read_text(),
        seeds=", ".join(map(str, seeds)),
        missing=f" **No report** from {', '.join(missing)}." if missing else "",
        broken=f"**A promise was broken** in {', '.join(broken)}." if broken else "No run broke a promise.",
        void=f"**Void**, as the load driver ran late: {', '.join(void)}." if void else "None was void.",
        turns=table(["Scenario", "Now", "p99, ms", "Large turns", "8a60bcb", "First version", *BASELINES], turns),
        cohorts="\n".join(cohorts),
        eye=table(["Scenario", "Flicker a minute", "Bare", "Stall, ms a minute", "Longest gap, ms", "Guards that fail"], eye),
        variants=table(
            ["Change", "Turns", "Guards that fail"],
            [[about, share(it, "turns", "all"), failures(it)] for about, it in changed.items()],
        ),
        picture=table(["Link, Mbit/s", "PSNR, dB", "Over x264 `veryfast`", "Over libaom `realtime`"], gains),
        cost=table(
            ["", "Now", "8a60bcb", "First version"],
            [[name, f"{value:.3g}", *earlier[name]] for name, value in zip(["Viewers a core", "Gbit/s a core"], cost)],
        ),
    )
    args.page.write_text(text)
    print(f"wrote {args.page}")


def note_setting(args):
    """Records what is being measured, for the page."""
    commit = subprocess.check_output(["git", "-C", ROOT, "rev-parse", "--short", "HEAD"], text=True).strip()
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    machine = f"{os.cpu_count()} cores of {model[1] if model else platform.machine()}"
    traces = "recorded" if args.traces else "modelled"
    (args.out / "setting.txt").write_text(f"Commit {commit}, on {machine}, with {traces} heads and links.")


def main():
    steps = {step.__name__: step for step in [bench, variants, baselines, picture]}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["all", *steps, "page", "show"])
    parser.add_argument("out", type=Path)
    parser.add_argument("--traces", help="default: modelled heads and links")
    parser.add_argument("--footage", help="a folder with the clip `hall` and its rivals")
    parser.add_argument("--seed", dest="seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--program", default=str(ROOT / "target/release/panorelay"))
    parser.add_argument("--page", type=Path, help="default: OUT/figures.md")
    args = parser.parse_args()
    args.page = args.page or args.out / "figures.md"
    args.out.mkdir(parents=True, exist_ok=True)
    for name, step in steps.items():
        if args.command in ("all", name):
            note_setting(args)
            for args.seed in args.seeds:
                step(args)
    if args.command in ("all", "page"):
        page(args)
    if args.command == "show":
        show(args)


if __name__ == "__main__":
    main()
