#!/usr/bin/env python3
"""Works out turn-to-sharp from a stored history, apart from the judge and by brute force.

Usage: recount_turns.py OUT_DIR. It needs numpy, and knows only equirectangular grids seen through
a viewport that holds the whole focus. It takes the history's word that displayed units were sound.
"""

import functools
import gzip
import json
import multiprocessing
import pathlib
import sys

import numpy as np

HISTORY = pathlib.Path(sys.argv[1]) / "history"
SCENARIO = json.loads((HISTORY / "run.json").read_text())["scenario"]
CAMERAS = [calls["camera"] for calls in SCENARIO["calls"] for _ in calls["audience"]]
MS, GAZE_STEP = 1000, 5000
POINTS, RIM = 4000, 720

# A spiral of equal areas within 30 degrees of straight ahead, and then a ring just inside its edge.
EDGE = np.cos(np.radians(29.99))
AHEAD = np.r_[1 - (np.arange(POINTS) + 0.5) / POINTS * (1 - EDGE), np.full(RIM, EDGE)]
AROUND = np.r_[np.arange(POINTS) * np.pi * (3 - 5**0.5), np.linspace(0, 2 * np.pi, RIM)]
ASIDE = np.sqrt(1 - AHEAD**2)
CONE = np.stack([ASIDE * np.cos(AROUND), ASIDE * np.sin(AROUND), AHEAD], axis=1)


@functools.lru_cache(4096)
def focus(columns, rows, yaw, pitch):
    """The tile under each point of the cone."""
    ahead = [np.cos(pitch) * np.sin(yaw), np.sin(pitch), np.cos(pitch) * np.cos(yaw)]
    right = [np.cos(yaw), 0, -np.sin(yaw)]
    x, y, z = (CONE @ np.stack([right, np.cross(ahead, right), ahead])).T
    row = (0.5 - np.arcsin(y.clip(-1, 1)) / np.pi) * rows
    column = (0.5 + np.arctan2(x, z) / (2 * np.pi)) * columns
    return row.astype(int).clip(max=rows - 1) * columns + column.astype(int).clip(max=columns - 1)


@functools.cache
def most_on_horizon(columns, rows):
    return max(len(set(focus(columns, rows, yaw, 0))) for yaw in np.radians(np.arange(0, 360, 0.5)))


class Viewer:
    def __init__(self, number):
        self.log = json.load(gzip.open(HISTORY / f"viewers/{number}.json.gz"))
        self.camera = CAMERAS[self.log["cohort"]]
        self.gaze = np.radians(np.array(self.log["gaze"]) / 100)
        yaw, pitch = self.gaze.T
        self.ahead = np.c_[np.cos(pitch) * np.sin(yaw), np.sin(pitch), np.cos(pitch) * np.cos(yaw)]
        before = self.ahead[(np.arange(len(yaw)) - 50 * MS // GAZE_STEP).clip(0)]
        self.fast = (self.ahead * before).sum(axis=1) <= np.cos(np.radians(5))
        self.times = np.array([shown["at"] for shown in self.log["shown"]] + [self.log["leave"]])

    def step(self, at):
        return (at - self.log["join"]) // GAZE_STEP

    def focus(self, at):
        return focus(*self.camera["grid"], *self.gaze[self.step(at)])

    def turns(self):
        """When each turn's clock starts."""
        admitted = [at for at, note in self.log["notes"] if note == "admitted"]
        if not admitted:
            return
        origin, turning = self.ahead[self.step(admitted[0])], False
        for step in range(self.step(admitted[0]), len(self.ahead)):
            turning |= origin @ self.ahead[step] <= np.cos(np.radians(30))
            if turning and not self.fast[step]:
                origin, turning = self.ahead[step], False
                at = self.log["join"] + step * GAZE_STEP
                if SCENARIO["warmup_s"] * 1e6 <= at <= self.log["leave"] - 2300 * MS:
                    yield at

    def owed(self, at):
        link = self.log["link"]
        ends = [start for start, _ in link[1:]] + [np.inf]
        near = (r for (start, r), end in zip(link, ends) if start - 500 * MS <= at < end + 1000 * MS)
        rate, top, grid = min(near), self.camera["top_mbps"] * 1e6, self.camera["grid"]
        needs = [(most_on_horizon(*grid), 0.7), (len(set(self.focus(at))), 0.9)]
        for level, share in [(2, 1), (1, 0.373)]:
            tile = top * share / np.prod(grid)
            if all(top / 60 + tiles * tile <= part * rate for tiles, part in needs):
                return level
        return 0

    def is_sharp(self, at, owed):
        index, frame = np.searchsorted(self.times, at, "right") - 1, 1e6 / self.camera["fps"]
        if index < 0 or self.times[index + 1] - self.times[index] >= max(3 * frame, frame + 150 * MS):
            return False
        levels = np.full(np.prod(self.camera["grid"]), -1)
        for track, _ in self.log["shown"][index]["units"]:
            if track >= 2:
                levels[(track - 2) // 3] = (track - 2) % 3
        return (levels[self.focus(at)[:POINTS]] >= owed).mean() >= 0.95

    def turn_to_sharp_ms(self, start):
        owed, began, lasted_ms = self.owed(start), None, 0
        for at in range(start, self.log["leave"], MS):
            if lasted_ms >= 300 or began is None and at > start + 2000 * MS:
                break
            if self.fast[self.step(at)]:
                continue
            began, lasted_ms = (began or at, lasted_ms + 1) if self.is_sharp(at, owed) else (None, 0)
        return 9999 if began is None else (began - start) / MS


def recount(number):
    viewer = Viewer(number)
    return [viewer.turn_to_sharp_ms(at) for at in viewer.turns()]


if __name__ == "__main__":
    stored = json.loads((HISTORY / "index.json").read_text())["stored"]
    with multiprocessing.Pool() as pool:
        took = np.concatenate(pool.map(recount, stored))
    p99 = np.percentile(took, 99, method="inverted_cdf")
    print(f"{len(took)} turns, {(took <= 150).mean():.2%} within 150 ms, p99 {p99:.0f} ms")
