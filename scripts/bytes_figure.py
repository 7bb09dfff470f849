#!/usr/bin/env python3
"""Plots viewport PSNR and turns against what a viewer receives, as its budget varies.

    scripts/bytes_figure.py OUT --traces DIR --seed 601 602 --before OLD/panorelay OLD/footage

It simulates `swing` of real_turns.py, which must have prepared the clip and its rivals. The plain
stream is the H.264 rival at the same gazes. OUT/bytes.svg is the figure, and its table is printed.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from real_turns import ROOT, SCENARIOS, Case, Report, simulate

BUDGETS_MBPS = [3, 4.5, 6.5, 9, 12, None]
# A rival is encoded for this share of its link.
RIVAL_SHARE = 0.85
# What headers and repairs add to the units, and the GB that a Mbit/s comes to in an hour.
OVERHEAD = 1.07
GB_AN_HOUR = 0.45
# A panel's size and margin in pixels, and the Mbit/s across it.
WIDTH, HEIGHT, MARGIN, MOST_MBPS = 330, 240, 50, 14


@dataclass(frozen=True)
class Point:
    """The means of some runs. The plain stream has no turns, since it is what they must beat."""

    mbps: float
    psnr_db: float
    turns: float | None


def tiles(reports: list[Report]) -> Point:
    return Point(
        fmean(it["picture"]["received_mbps"] for it in reports),
        fmean(it["picture"]["viewport_psnr_db"] for it in reports),
        fmean(100 * it["turns"]["all"]["within_150ms"] for it in reports),
    )


def plain(reports: list[Report], budget: float | None) -> Point:
    low, high = SCENARIOS["swing"].mbps
    links = [low + (high - low) * (step + 0.5) / 1000 for step in range(1000)]
    mbps = RIVAL_SHARE * fmean(min(link, budget or link) for link in links)
    gain = fmean(it["picture"]["gain_h264_db"] for it in reports)
    return Point(mbps, tiles(reports).psnr_db - gain, None)


def text(x: float, y: float, words: object, anchor: str = "middle", fill: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{fill}">{words}</text>'


def panel(
    left: int, title: str, ticks: range, lines: dict[str, list[tuple[float, float]]]
) -> list[str]:
    """One plot, with a line of points for each colour."""

    def x(mbps: float) -> float:
        return left + WIDTH * mbps / MOST_MBPS

    def y(value: float) -> float:
        return MARGIN + HEIGHT * (ticks[-1] - value) / (ticks[-1] - ticks[0])

    parts = [text(left, MARGIN - 12, title, "start")]
    parts.append(text(x(MOST_MBPS / 2), MARGIN + HEIGHT + 36, "Mbit/s that a viewer receives"))
    parts += [text(x(it), MARGIN + HEIGHT + 16, it) for it in range(0, MOST_MBPS + 1, 2)]
    for tick in ticks:
        parts.append(f'<path d="M{left} {y(tick):.0f}h{WIDTH}" stroke="#ddd"/>')
        parts.append(text(left - 6, y(tick) + 4, tick, "end"))
    for colour, points in lines.items():
        places = [(round(x(mbps)), round(y(value))) for mbps, value in points]
        path = " ".join(f"{across},{down}" for across, down in places)
        parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts += [f'<circle cx="{cx}" cy="{cy}" r="4" fill="{colour}"/>' for cx, cy in places]
    return parts


def figure(series: dict[str, list[Point]]) -> str:
    colours = dict(zip(series, ["#0b62c4", "#777", "#c4560b"], strict=False))
    psnr = {colours[name]: [(it.mbps, it.psnr_db) for it in line] for name, line in series.items()}
    turns = {
        colours[name]: [(it.mbps, it.turns) for it in line if it.turns is not None]
        for name, line in series.items()
    }
    width, height = 2 * (WIDTH + MARGIN) + 30, HEIGHT + 2 * MARGIN + 16
    parts = [f'<rect width="{width}" height="{height}" fill="#fff"/>']
    parts += panel(MARGIN, "Viewport PSNR, dB", range(24, 41, 4), psnr)
    parts += panel(WIDTH + 2 * MARGIN + 10, "Turns in time, %", range(75, 101, 5), turns)
    for place, (name, colour) in enumerate(colours.items()):
        parts.append(text(width * (place + 1) / 4, height - 8, f"● {name}", fill=colour))
    head = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}"'
    return "\n".join([f'{head} font-family="sans-serif" font-size="13">', *parts, "</svg>\n"])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("out", type=Path, help="where the reports and the figure are left")
    parser.add_argument("--seed", dest="seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--traces", type=Path, help="without it, modelled heads stand in")
    parser.add_argument("--footage", type=Path, default=ROOT / "target/footage")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/panorelay")
    parser.add_argument(
        "--before", type=Path, nargs=2, metavar=("PROGRAM", "FOOTAGE"), help="an earlier build"
    )
    parser.add_argument("--before-name", default="An earlier build")
    parser.add_argument("--jobs", type=int, default=4, help="runs at a time")
    return parser.parse_args()


def run(args: argparse.Namespace, build: list[Path], budget: float | None) -> list[Report]:
    """Simulates the hall with one program and its footage, on every seed."""
    program, footage = build
    out = args.out / f"{'now' if program == args.program else 'before'}-{budget or 'unlimited'}"
    out.mkdir(parents=True, exist_ok=True)
    case = Case("hall", "swing", 16, 1.0, budget)
    options = argparse.Namespace(
        out=out, program=program, footage=footage, set=[], keep_histories=False
    )
    return [simulate(options, case, args.traces, seed) for seed in args.seeds]


def main() -> None:
    args = parse_arguments()
    with ThreadPoolExecutor(args.jobs) as pool:
        before = pool.submit(run, args, args.before, None) if args.before else None
        runs = list(pool.map(lambda it: run(args, [args.program, args.footage], it), BUDGETS_MBPS))
    series = {
        "Tiles": [tiles(reports) for reports in runs],
        "One H.264 stream": [plain(*pair) for pair in zip(runs, BUDGETS_MBPS, strict=True)],
    }
    if before:
        series[args.before_name] = [tiles(before.result())]
    (args.out / "bytes.svg").write_text(figure(series))
    print("| | Budget | Mbit/s | GB an hour | PSNR, dB | Turns in time, % |\n" + "|---" * 6 + "|")
    for name, line in series.items():
        for it, budget in zip(line, BUDGETS_MBPS[-len(line) :], strict=True):
            volume = it.mbps * OVERHEAD * GB_AN_HOUR
            cells = [name, budget or "None", f"{it.mbps:.2f}", f"{volume:.1f}", f"{it.psnr_db:.2f}"]
            cells.append("" if it.turns is None else f"{it.turns:.1f}")
            print(f"| {' | '.join(map(str, cells))} |")


if __name__ == "__main__":
    main()
