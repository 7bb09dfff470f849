#!/usr/bin/env python3
"""Makes the tables and the plot of docs/performance.md.

    scripts/figures.py run OUT --traces DIR     # about an hour; --share K/N splits it over machines
    scripts/figures.py show OUT

`run` leaves one report.json for each case, variant and seed in OUT. `show` prints the worst seed of each.
"""

import argparse
import json
import re
import shutil
import subprocess
import tempfile
from math import log10
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MAIN = ["steady", "swing", "mobile", "snap", "storm"]
# What each variant adds to the command line. The first version is another program, given by --first.
VARIANTS = {
    "now": ["bench"],
    "sim": ["sim"],
    "first": ["bench"],
    "keyframe": ["bench", "--baseline", "keyframe"],
    "sphere": ["bench", "--baseline", "sphere"],
}
# Swing, with one thing changed.
CHANGES = {
    "still": [('"walk"', '"still"')],
    "busy": [('"walk"', '"busy"')],
    "grid-12x6": [("[8, 4]", "[12, 6]")],
    "cube": [("[8, 4]", "[6, 4]"), ('"erp"', '"eac"')],
    "fps-15": [("fps = 30", "fps = 15")],
    "fps-60": [("fps = 30", "fps = 60")],
    "phone": [("[90, 90]", "[40, 70]")],
    "gaze-10hz": [("gaze_hz = 60", "gaze_hz = 10")],
}


def scenario(name):
    return (ROOT / "scenarios" / f"{name}.toml").read_text()


def cases():
    """Each case's name, its scenario and the variants to run it in."""
    for name in MAIN:
        yield name, scenario(name), list(VARIANTS)
    for name, changes in CHANGES.items():
        text = scenario("swing")
        for old, new in changes:
            text = text.replace(old, new)
        yield name, text, ["now"]
    calls, *storms = scenario("storm").split("[[events]]")
    yield "storm-calm", calls, ["now"]
    # The same storms in twelve calls of ten.
    head, large, _ = calls.split("[[calls]]")
    small = large.replace("count = 1", "count = 12").replace("viewers = 600", "viewers = 10")
    events = [storm.replace("call = 0", f"call = {call}") for storm in storms for call in range(12)]
    yield "storm-in-tens", "[[events]]".join([f"{head}[[calls]]{small}", *events]), ["now"]
    for name in ["failover", "overload"]:
        yield name, scenario(name), ["now"]


def run(args):
    programs = {variant: args.program for variant in VARIANTS} | {"first": args.first}
    jobs = [
        (name, text, variant, seed)
        for name, text, variants in cases()
        for variant in variants
        for seed in args.seeds
        if programs[variant] and re.search(args.only, f"{name}.{variant}")
    ]
    index, count = map(int, args.share.split("/"))
    args.out.mkdir(parents=True, exist_ok=True)
    for name, text, variant, seed in jobs[index::count]:
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "scenario.toml")
            file.write_text(text)
            options = ["--traces", args.traces, "--seed", str(seed), "--out", folder]
            done = subprocess.run([programs[variant], *VARIANTS[variant], file, *options], stdout=subprocess.DEVNULL)
            print(f"{name} {variant} {seed}: exit status {done.returncode}", flush=True)
            if Path(folder, "report.json").exists():
                shutil.copy(Path(folder, "report.json"), args.out / f"{name}.{variant}.{seed}.json")


def reports(out, name, variant):
    return [json.loads(path.read_text()) for path in sorted(out.rglob(f"{name}.{variant}.*.json"))]


def worst(turns):
    """The worst share within 150 ms and the worst p99 of some runs' turns."""
    turns = [each for each in turns if each["count"]]
    if not turns:
        return ""
    return f"{min(t['within_150ms'] for t in turns):.1%} / {max(t['p99_ms'] for t in turns):,}"


def pooled(turns):
    count = sum(each["count"] for each in turns)
    return f"{sum(t['within_150ms'] * t['count'] for t in turns) / max(count, 1):.1%} of {count:,}"


def trouble(runs):
    """All that keeps a figure from counting."""
    found = [name for r in runs for name, count in r["violations"].items() if count]
    found += [name for r in runs for name, guard in r["guards"].items() if not guard["ok"]]
    found += ["void" for r in runs if r["void"]]
    return ", ".join(f"{name} in {found.count(name)}" for name in sorted(set(found))) or "none"


def table(head, rows):
    for row in [head, ["---"] * len(head), *rows]:
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def show(args):
    def turns(name, variant="now", kind="all"):
        return [report["turns"][kind] for report in reports(args.out, name, variant)]

    table(["Scenario", *VARIANTS], [[name, *(worst(turns(name, v)) for v in VARIANTS)] for name in MAIN])
    rows = []
    for name, _, _ in cases():
        if runs := reports(args.out, name, "now"):
            freeze = max(report["longest_freeze_ms"] for report in runs)
            rows.append([name, len(runs), worst(turns(name)), worst(turns(name, kind="large")), freeze, trouble(runs)])
    table(["Case", "Seeds", "All turns", "Large turns", "Longest freeze, ms", "Violations, failed guards, void"], rows)
    for name in ["storm", "storm-in-tens"]:
        print(f"Storm turns in {name}: {pooled(turns(name, kind='storm'))}")
    for name in ["storm", "storm-calm"]:
        small = [report["small_calls"]["turns"]["all"] for report in reports(args.out, name, "now")]
        print(f"Small calls in {name}: {pooled(small)}")
    if args.plot:
        args.plot.write_text(plot({name: {v: turns(name, v) for v in VARIANTS if v != "sim"} for name in MAIN}))


def plot(turns):
    """An SVG of the share of late turns, on a logarithmic scale: one bar for each scenario and variant."""
    def x(share):
        return 150 + 170 * (log10(max(share, 0.0005)) + 3.3)

    colours = {"now": "#2457d6", "first": "#8fb4f5", "keyframe": "#e8830c", "sphere": "#9aa3b2"}
    parts, y = ['<text x="10" y="20" font-weight="bold">Turns later than 150 ms, worst seed</text>'], 36
    for name, variants in turns.items():
        parts.append(f'<text x="10" y="{y + 12}" font-weight="bold">{name}</text>')
        for variant, runs in variants.items():
            if runs:
                late = 1 - min(each["within_150ms"] for each in runs)
                parts.append(f'<text x="144" y="{y + 12}" text-anchor="end">{variant}</text>')
                parts.append(f'<rect x="150" y="{y + 2}" width="{x(late) - 149:.0f}" height="12" fill="{colours[variant]}"/>')
                parts.append(f'<text x="{x(late) + 6:.0f}" y="{y + 12}">{late:.2%}</text>')
                y += 16
        y += 12
    parts.append(f'<path d="M{x(0.01):.0f} 30V{y}" stroke="#1a8f5c" stroke-dasharray="4 3"/>')
    parts.append(f'<text x="{x(0.01):.0f}" y="{y + 14}" text-anchor="middle" fill="#1a8f5c">the goal: 1%</text>')
    frame = f'xmlns="http://www.w3.org/2000/svg" viewBox="0 0 780 {y + 24}" font-family="sans-serif" font-size="12"'
    return "\n".join([f'<svg {frame}><rect width="100%" height="100%" fill="white"/>', *parts, "</svg>\n"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["run", "show"])
    parser.add_argument("out", type=Path)
    parser.add_argument("--traces", default="traces")
    parser.add_argument("--seeds", type=int, nargs="+", default=[71, 72, 73])
    parser.add_argument("--program", default=str(ROOT / "target/release/panorelay"))
    parser.add_argument("--first", help="a build of the first version")
    parser.add_argument("--only", default="", help="a pattern for CASE.VARIANT")
    parser.add_argument("--share", default="0/1", help="K/N runs every Nth job from the Kth")
    parser.add_argument("--plot", type=Path, help="where to write the SVG")
    args = parser.parse_args()
    {"run": run, "show": show}[args.command](args)


if __name__ == "__main__":
    main()
