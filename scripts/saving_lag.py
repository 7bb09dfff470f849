#!/usr/bin/env python3
"""Says how long frames took to be saved, by the second of their capture, as a table in Markdown.

    scripts/saving_lag.py OUT/history [SECONDS_A_ROW]

A frame is first held by two disks, and is saved once the catalog says so.
"""

import gzip
import json
import sys
from collections import defaultdict
from multiprocessing import Pool
from pathlib import Path

NEVER_MS = 99_999


def lags(path: Path) -> list[tuple[float, int, int]]:
    """For each frame of a camera: the second of its capture, and the ms until held and saved."""
    log = json.loads(gzip.decompress(path.read_bytes()))
    saved = [(it["at"], it["take"], it["frames"]) for it in log["saved"]]
    held_at, saved_at = (
        {(take, n): at for at, take, run in news[::-1] for n in range(run["start"], run["end"])}
        for news in (log["held"], saved)
    )

    def wait_ms(at: int | None, captured: int) -> int:
        return NEVER_MS if at is None else (at - captured) // 1000

    frames = (((it["take"], n), at) for it in log["takes"] for n, at in enumerate(it["captured"]))
    return [
        (at / 1e6, wait_ms(held_at.get(frame), at), wait_ms(saved_at.get(frame), at))
        for frame, at in frames
    ]


def spread(waits: list[int]) -> str:
    ranked = sorted(waits)
    return "; ".join(str(ranked[int(share * (len(ranked) - 1))]) for share in (0.5, 0.99, 1))


def main(history: Path, step_s: int) -> None:
    rows = defaultdict(list)
    with Pool() as pool:
        for frames in pool.imap_unordered(lags, (history / "cameras").iterdir(), 16):
            for second, *waits in frames:
                rows[int(second // step_s * step_s)].append(waits)
    print("| Second | Frames | Held, ms: median; p99; most | Saved | Saved within 1 s |")
    print("|---|---|---|---|---|")
    for second, row in sorted(rows.items()):
        held, saved = map(list, zip(*row, strict=True))
        in_time = sum(it <= 1000 for it in saved) / len(row)
        print(f"| {second} | {len(row)} | {spread(held)} | {spread(saved)} | {in_time:.2%} |")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 2)
