#!/usr/bin/env python3
"""Simulates each property of a link, alone and in pairs, and prints a map of turns and guards.

    scripts/link_map.py --traces DIR --seed 401 402
    scripts/link_map.py --traces DIR --pairs --only wander far policer

Each property is laid over the links of `scenarios/swing.toml`. A cell has the share of all its
seeds' turns that were sharp within 150 ms, and the guards that failed on any seed. The tables are
in Markdown. What follows `--` is passed to the program.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from turns import ROOT, Report, failures

Link = dict[str, object]

SWING: Link = {
    "mbps": [3, 25],
    "swing_s": [2, 5],
    "rtt_ms": [20, 60],
    "jitter_ms": 3,
    "loss": 0.002,
}


@dataclass(frozen=True)
class Property:
    """What a path may have, at degrees from mild to harsh. Pairs take the second degree."""

    meaning: str
    degrees: dict[str, Link]


def each(key: str, values: list[float], **others: object) -> dict[str, Link]:
    return {f"{value:g}": {key: value, **others} for value in values}


HANDOVER = {"gap_every_s": 15, "rtt_swing_s": 15, "gap_loss": 0.5}
PROPERTIES = {
    "wander": Property("Mean wander, ms", each("wander_ms", [4, 8, 16])),
    "one-way": Property(
        "The same on the way forth alone, before the bottleneck",
        each("wander_ms", [4, 8, 16], wanders_back=False, last_hop=True),
    ),
    "jitter": Property("Jitter, ms", each("jitter_ms", [8, 15, 30])),
    "batches": Property("Batches, ms", each("batch_ms", [5, 10, 20])),
    "reorder": Property("Share reordered", each("reorder", [0.005, 0.02, 0.1])),
    "loss": Property("Share lost, in runs of 3", each("loss", [0.01, 0.02, 0.05], loss_burst=3)),
    "far": Property("RTT, ms", each("rtt_ms", [100, 150, 280])),
    "reroutes": Property(
        "A new RTT of 20 to 120 ms every so many s",
        each("rtt_swing_s", [15, 8, 3], rtt_ms=[20, 120]),
    ),
    "shallow": Property("Buffer, ms", each("buffer_ms", [50, 25, 10])),
    "bloat": Property("Buffer, ms", each("buffer_ms", [500, 1000, 3000])),
    "policer": Property("A policer's bucket, ms", each("buffer_ms", [300, 100, 30], policed=True)),
    "shaper": Property("A shaper's bucket, ms", each("bucket_ms", [5, 20, 100])),
    "shared": Property(
        "Viewers on a link",
        {str(count): {"shared": count, "mbps": [5 * count, 20 * count]} for count in (2, 4, 8)},
    ),
    "scans": Property("Wi-Fi's scan every 3 s, ms", each("gap_ms", [50, 100, 200], gap_every_s=3)),
    "handover": Property(
        "A satellite's handover every 15 s, ms", each("gap_ms", [50, 100, 200], **HANDOVER)
    ),
    "upload": Property("Queue on the way back, ms", each("back_queue_ms", [50, 150, 400])),
}


def scenario(link: Link, viewers: int) -> str:
    keys = ", ".join(f"{key} = {json.dumps(value)}" for key, value in (SWING | link).items())
    return f"""
name = "link"
duration_s = 40
warmup_s = 6
cluster = {{ relays = 2, threads = 1, egress_mbps = 6000 }}
[[calls]]
viewers = {viewers}
audience = [{{ head = {{ traces = "heads/headset" }}, link = {{ {keys} }} }}]
"""


def simulate(args: argparse.Namespace, link: Link, seed: int) -> Report:
    with tempfile.TemporaryDirectory() as folder:
        path, report = Path(folder, "link.toml"), Path(folder, "report.json")
        path.write_text(scenario(link, args.viewers))
        command = [args.program, "sim", path, "--seed", str(seed), "--out", folder]
        command += ["--traces", args.traces] if args.traces else []
        done = subprocess.run([*command, *args.options], capture_output=True, text=True)
        if not report.exists():
            sys.exit(f"{link} left no report on seed {seed}: {done.stderr[-500:]}")
        return dict(json.loads(report.read_text()))


def cell(args: argparse.Namespace, link: Link) -> str:
    reports = [simulate(args, link, seed) for seed in args.seed]
    turns = [report["turns"]["all"] for report in reports]
    in_time = sum(it["within_150ms"] * it["count"] for it in turns)
    failed = sorted({name for report in reports for name in failures(report)})
    return " ".join([f"{in_time / sum(it['count'] for it in turns):.1%}", *failed])


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def print_alone(args: argparse.Namespace, pool: ThreadPoolExecutor) -> None:
    plain = pool.submit(cell, args, {})
    rows = {
        name: {text: pool.submit(cell, args, it) for text, it in PROPERTIES[name].degrees.items()}
        for name in args.only
    }
    print("| Property | Measured in | Mild | Medium | Harsh |\n|---|---|---|---|---|")
    print_row(["None", "", plain.result(), "", ""])
    for name, row in rows.items():
        cells = [f"**{text}:** {future.result()}" for text, future in row.items()]
        print_row([name, PROPERTIES[name].meaning, *cells])


def print_pairs(args: argparse.Namespace, pool: ThreadPoolExecutor) -> None:
    medium = {name: list(PROPERTIES[name].degrees.values())[1] for name in args.only}
    cells = {
        (first, second): pool.submit(cell, args, medium[first] | medium[second])
        for first, second in itertools.combinations(args.only, 2)
        # Two properties that set the same key cannot both hold.
        if not medium[first].keys() & medium[second].keys()
    }
    print_row(["", *args.only[:-1]])
    print("|---" * len(args.only) + "|")
    for second in args.only[1:]:
        row = [cells.get((first, second)) for first in args.only[:-1]]
        print_row([second, *(future.result() if future else "" for future in row)])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--pairs", action="store_true", help="each two at their medium degree")
    parser.add_argument("--only", nargs="+", choices=PROPERTIES, default=list(PROPERTIES))
    parser.add_argument("--seed", type=int, nargs="+", default=[1])
    parser.add_argument("--viewers", type=int, default=32, help="each makes about 13 turns")
    parser.add_argument("--traces", help="default: modelled heads")
    parser.add_argument("--program", default=ROOT / "target/release/panorelay")
    parser.add_argument("--jobs", type=int, default=1, help="how many runs go side by side")
    own = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args = parser.parse_args(sys.argv[1:own])
    args.options = sys.argv[own + 1 :]
    with ThreadPoolExecutor(args.jobs) as pool:
        (print_pairs if args.pairs else print_alone)(args, pool)


if __name__ == "__main__":
    main()
