#!/usr/bin/env python3
"""Says where turns' time goes, from runs of `PANORELAY_PROBES=1 panorelay sim ... 2> RUN/probes`.

scripts/turn_time.py [--storm] RUN...
"""

import gzip
import json
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean

# Three relays and a camera come before the viewers.
FIRST_VIEWER_HOST = 4
REPORT_WAIT, HALF_JITTER, HALF_FRAME = 8_300, 1_500, 16_700


def leaves(packet):
    """When a packet left the bottleneck. One that was lost counts as sent at once."""
    return packet[0] + max(packet[1], 0)


class Viewer:
    def __init__(self, history, packets, captured):
        self.history, self.captured = history, captured
        self.packets = sorted(packets, key=lambda it: it[0])
        self.sent = [it[0] for it in self.packets]
        self.shown = history["shown"]
        self.shown_at = [it["at"] for it in self.shown]
        self.units = {(it["track"], it["frame"]): it for it in reversed(history["received"])}
        # For each unit: the packets that carried a part of it for the first time.
        self.firsts, reach = defaultdict(list), Counter()
        for packet in self.packets:
            for track, frame, offset, size in packet[3]:
                if offset + size > reach[track, frame]:
                    reach[track, frame] = offset + size
                    self.firsts[track, frame].append(packet)

    def link(self, at):
        return [rate for since, rate in self.history["link"] if since <= at][-1]

    def fall(self, at):
        rates = [self.link(max(at - ms * 1000, self.history["join"])) for ms in range(0, 900, 20)]
        return min(low / max(rates[nth:]) for nth, low in enumerate(rates[:25]))

    def picture(self, at):
        return bisect_right(self.shown_at, at) - 1

    def grade(self, index, tile):
        tracks = (track - 2 - 3 * tile for track, _ in self.shown[index]["units"] if track > 1)
        return next((it + 1 for it in tracks if 0 <= it < 3), 0)

    def chain(self, track, frame):
        while frame is not None:
            yield track, frame
            frame = self.units[track, frame]["parent"]

    def stages(self, turn):
        """The way into the tile of the focus that was last to reach its level."""
        index, rises = self.picture(turn["sharp"]["at"]), []
        focus = {tile for tile, share in turn["sharp"]["focus"] if share >= 0.02}
        for tile in focus:
            first, grade = index, self.grade(index, tile)
            while first > 0 and self.grade(first - 1, tile) >= grade and index - first < 60:
                first -= 1
            if grade:
                rises.append((first, tile))
        if not rises:
            return None
        first, tile = max(rises)
        if self.shown_at[first] < turn["at"] - 1_000_000:
            return {"held": 1}
        track, frame = 1 + 3 * tile + self.grade(first, tile), self.shown[first]["frame"]
        chain = set(self.chain(track, frame))
        packets = [it for unit in chain for it in self.firsts[unit]]
        packets = [it for it in packets if it[0] > self.shown_at[first] - 1_000_000]
        if not packets:
            return {"held": 1}
        head, last = (pick(packets, key=leaves) for pick in (min, max))
        begun, queue = head[0], max(head[1] - head[2] * 8e6 / self.link(head[0]), 0)
        half_rtt = self.history["rtt"] / 2 + HALF_JITTER
        knows = turn["at"] + REPORT_WAIT + half_rtt
        ready = max(self.units[unit]["at"] for unit in chain)
        repair = ready - (leaves(last) + half_rtt)
        found = {
            "gaze upstream": knows - turn["at"],
            "plan": begun - knows,
            "queue": queue,
            "sending": leaves(last) - begun - queue,
            "downstream": half_rtt,
            "repair": repair,
            "playout": self.shown_at[first] - ready,
            "shown": self.shown_at[first] - turn["at"],
            "  own": 0, "  focus": 0, "  other tiles": 0, "  base and headers": 0,
        }  # fmt: skip
        tracks = {1 + 3 * it + self.grade(index, it) for it in focus if self.grade(index, it)}
        span = self.packets[bisect_left(self.sent, begun) : bisect_right(self.sent, last[0])]
        for at, _, size, runs in (it for it in span if leaves(head) <= leaves(it) <= leaves(last)):
            byte_us = 8e6 / self.link(at)
            found["  base and headers"] += size * byte_us
            for other, nth, _, length in runs:
                if other > 1:
                    use = "  focus" if other in tracks else "  other tiles"
                    found["  own" if (other, nth) in chain else use] += length * byte_us
                    found["  base and headers"] -= length * byte_us
        found["  idle"] = found["sending"] - sum(v for k, v in found.items() if k[0] == " ")
        found["age of newest unit when sent"] = last[0] - self.captured[frame]
        found["own kB"] = sum(self.units[it]["size"] for it in chain)
        return found

    def least(self, turn):
        """Without a forecast, and with a link that carries nothing else."""
        if turn["least_bytes"] is None:
            return None
        sending = turn["least_bytes"] * 8e6 / 0.94 / self.link(turn["at"] + 75_000)
        return sending and REPORT_WAIT + self.history["rtt"] + 2 * HALF_JITTER + sending + HALF_FRAME

    def why(self, turn):
        if turn["cause"] in ("NoLevel", "no_level") or turn["least_bytes"] is None:
            return "no level is good enough"
        at = turn["deciding"]["at"] if turn["deciding"] else turn["at"]
        if self.fall(at) < 0.7:
            return "the link had just fallen"
        if turn["was_sharp"]:
            index = self.picture(at)
            tiles = [tile for tile, share in turn["deciding"]["focus"] if share > 0.02]
            fell = any(self.grade(index - n, it) > self.grade(index, it) for it in tiles for n in (1, 2))
            return "sharp, then a tile fell" if fell else "sharp, then the view or the picture moved on"
        if turn["took"] > 700_000:
            return "the plan stayed too low"
        return "entered late"


def load(run):
    packets, turns, flicker = defaultdict(list), [], []
    for line in (run / "probes").open():
        if line.startswith("P "):
            host, at, wait, size, *runs = map(int, line[2:].split())
            runs = list(zip(*[iter(runs)] * 4))
            packets[host - FIRST_VIEWER_HOST].append((at, wait, size, runs))
        elif line.startswith("T "):
            turns.append(json.loads(line[2:]))
        elif line.startswith("F "):
            flicker.append([float(it) for it in line[2:].split()])
    camera = next((run / "history").glob("cameras/*"))
    captured = json.loads(gzip.decompress(camera.read_bytes()))["takes"][0]["captured"]
    viewers = {}
    for path in (run / "history/viewers").glob("*.json.gz"):
        history = json.loads(gzip.decompress(path.read_bytes()))
        viewers[history["viewer"]] = Viewer(history, packets[history["viewer"]], captured)
    return viewers, turns, flicker


def quantile(values, share):
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def print_stages(title, pairs):
    rows = [viewer.stages(turn) for viewer, turn in pairs if turn["sharp"]]
    held = sum(1 for it in rows if it and "held" in it)
    rows = [it for it in rows if it and "held" not in it]
    print(f"\n{title}: {len(pairs)} turns, {held} with every tile held for a second, {len(rows)} below")
    for name in rows[0] if rows else []:
        values = [it[name] / 1000 for it in rows]
        print(f"  {name:30} mean {fmean(values):6.0f}  median {quantile(values, 0.5):6.0f}  p90 {quantile(values, 0.9):6.0f}")
    least = [it / 1000 for viewer, turn in pairs if (it := viewer.least(turn)) is not None]
    size = [turn["least_bytes"] / 1000 for _, turn in pairs if turn["least_bytes"] is not None]
    if least:
        over = sum(it > 150 for it in least) / len(least)
        print(f"  least without a forecast: mean {fmean(least):.0f}, median {quantile(least, 0.5):.0f}, over 150 ms {over:.0%}; mean {fmean(size):.0f} kB")


def main():
    pairs, falls, whole = [], Counter(), 0.0
    for run in (Path(it) for it in sys.argv[1:] if it != "--storm"):
        viewers, turns, flicker = load(run)
        pairs += [(viewers[it["viewer"]], it) for it in turns if it["storm"] or "--storm" not in sys.argv]
        for number, at, tile, share, rises in flicker:
            viewer = viewers[int(number)]
            index, fall = viewer.picture(at), viewer.fall(at)
            link = "link halved" if fall < 0.5 else "link fell" if fall < 0.9 else "no fall"
            to = "base" if viewer.grade(index, int(tile)) == 0 else "lower level"
            falls[link, to, "rises again" if rises else "stays"] += share
            whole += share
    took = [turn["took"] / 1000 for _, turn in pairs]
    late = [it for it in pairs if it[1]["took"] > 150_000]
    print(f"{len(pairs)} turns, {len(late) / len(pairs):.1%} late;", [quantile(took, it) for it in (0.5, 0.9, 0.99)], "ms at p50, p90, p99")
    for why, count in Counter(viewer.why(turn) for viewer, turn in late).most_common():
        print(f"  {why:46}{count / len(pairs):6.1%}")
    print_stages("In time", [it for it in pairs if it[1]["took"] <= 150_000])
    print_stages("Entered late", [it for it in late if it[0].why(it[1]) == "entered late"])
    print_stages("Slowest 1%", sorted(pairs, key=lambda it: -it[1]["took"])[: len(pairs) // 100])
    print_stages("After a fall", [it for it in late if it[0].why(it[1]) == "the link had just fallen"])
    slowest = sorted(pairs, key=lambda it: -it[1]["took"])[: len(pairs) // 100]
    print("Slowest 1%:", dict(Counter(viewer.why(turn) for viewer, turn in slowest)))
    print("\nFlicker")
    for kind, share in sorted(falls.items()):
        print(f"  {', '.join(kind):46}{share / whole:6.1%}")


if __name__ == "__main__":
    main()
