#!/usr/bin/env python3
"""Says where the time went in a run of scripts/machines.py, as tables in Markdown.

    scripts/phases.py DIR [--seconds] [--late-ms MS]

DIR has a folder for each machine, with what that left in --out. Files may be gzipped.
A machine has finished a phase when the last of its viewers has. A relay's are those that it serves.
"""

import argparse
import gzip
import itertools
import json
import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from machine_usage import WAITS_MS

Json = dict[str, Any]

NEVER_MS = 9999
IN_TIME_MS = 150
FREEZE_MS = 500
# A few turns never become sharp, so machines are also timed by this share of their viewers.
NEARLY_ALL = 0.95
ROLES = ["relay", "driver", "etcd"]


def lines(path: Path) -> list[str]:
    content = path.read_bytes()
    return (gzip.decompress(content) if path.suffix == ".gz" else content).decode().splitlines()


def quantile(values: Iterable[float], share: float) -> float:
    ranked = sorted(values)
    return ranked[max(0, math.ceil(len(ranked) * share) - 1)] if ranked else math.nan


def table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    def cell(it: object) -> str:
        return f"{it:,.{2 if abs(it) < 10 else 0}f}" if isinstance(it, float) else str(it)

    for row in [heads, ["---"] * len(heads), *rows]:
        print("|", " | ".join(map(cell, row)), "|")
    print()


def uses(name: str, first: Json, last: Json) -> dict[str, float]:
    """What a process and its machine used between two lines of their log, mostly in cores."""

    def rate(part: str, key: str) -> float:
        before, after = (
            sum(total for kind, total in line.get(part, {}).items() if re.fullmatch(key, kind))
            for line in (first, last)
        )
        return float(after - before) / float(last["second"] - first["second"])

    ours = "|".join([*ROLES, "machine", "witness", "init"])
    watched = [it for it in last if isinstance(last[it], dict) and not re.match(ours, it)]
    return {
        "Computing": rate(name, "ran .*") - rate(name, "system_s"),
        "In the kernel": rate(name, "system_s"),
        "Waiting for a core": rate(name, "waited_s"),
        "Watched programs": math.fsum(rate(it, "ran .*") for it in watched),
        "Those waiting": math.fsum(rate(it, "waited_s") for it in watched),
        "All: user": rate("machine", "user_s|nice_s"),
        "System": rate("machine", "system_s"),
        "Softirq": rate("machine", "softirq_s|irq_s"),
        "Stolen": rate("machine", "steal_s"),
        "Idle": rate("machine", "idle_s|iowait_s"),
        "Disk busy": rate("machine", "disk_busy_s"),
        "Packets/s": rate("machine", "udp_received|udp_sent"),
        "Drops/s": rate("machine", r"udp_dropped|\S+ dropped"),
        "Mbit/s out": max(
            rate("machine", it) * 8e-6 for it in last["machine"] if it.endswith(" bytes_out")
        ),
        "Round trip, ms": float(last["round_trip_ms"]),
    }


@dataclass
class Phase:
    name: str
    start_ms: int
    # For each viewer: its driver, its relay, and when it had finished.
    ends: list[tuple[str, str, float]]

    def machines(self, role: str) -> dict[str, list[float]]:
        found = defaultdict(list)
        for *names, end in self.ends:
            for name in (it for it in names if it.startswith(role)):
                found[name].append(end - self.start_ms)
        return found

    def finished_ms(self, role: str, machines: float, viewers: float = 1) -> float:
        return quantile((quantile(it, viewers) for it in self.machines(role).values()), machines)


class Logs:
    def __init__(self, folder: Path) -> None:
        self.usage: dict[str, list[Json]] = defaultdict(list)
        for line in (json.loads(it) for log in folder.glob("*/usage.jsonl*") for it in lines(log)):
            for name in (it for it in line if re.match("|".join(ROLES), it)):
                self.usage[name].append(line)
        texts = {it.name.split(".")[0]: lines(it) for it in folder.glob("*/driver*.log*")}
        self.late_ms: dict[str, float] = {}
        self.viewers: list[Json] = []
        # When a camera changed its homes, and to which.
        self.homes: list[tuple[int, list[int]]] = []
        by_slice = {}
        for name, line in ((name, it) for name, text in texts.items() for it in text):
            if played := re.search(r"played slice=(\d+) late_p99_ms=(\S+)", line):
                by_slice[int(played[1])], self.late_ms[name] = name, float(played[2])
            elif homes := re.search(r"([\d.]+) camera \d+: Homes (.*)", line):
                relays = [int(it) for it in re.findall(r"\d+", homes[2])]
                self.homes.append((round(float(homes[1]) * 1000), relays))
            elif " TRACE {" in line:
                self.viewers.append(json.loads(line[line.index("{") :]))
        for viewer in self.viewers:
            viewer["driver"] = by_slice.get(viewer["viewer"] % (max(by_slice) + 1), "")

    def phases(self) -> list[Phase]:
        ends: dict[str, list[tuple[int, str, str, float]]] = defaultdict(list)
        for it in self.viewers:
            found = [("Joins", it["join"][0], it["edge"], it["join"][3] or math.inf)]
            for at, _, took, edge, is_storm in it["turns"]:
                end = at + took if took < NEVER_MS else math.inf
                found += [("The storm's turns", at, edge, end)] * is_storm
            for fault in it["recoveries"]:
                at, name = fault["at"], f"Fault at {fault['at'] / 1000:.0f} s"
                found.append((f"{name}: longest gap", at, fault["edges"][1], at + fault["gap"]))
                if fault["standby"] is not None:
                    end = at + fault["standby"]
                    found.append((f"{name}: two relays again", at, fault["edges"][1], end))
            for name, start, edge, end in found:
                ends[name].append((start, it["driver"], f"relay{edge}", end))
        phases = [Phase(name, min(it)[0], [row[1:] for row in it]) for name, it in ends.items()]
        return sorted(phases, key=lambda it: (it.start_ms, it.name))

    def uses(self, role: str, from_s: float, to_s: float) -> dict[str, dict[str, float]]:
        """For each process whose name fits `role` and that ran for all of these whole seconds."""
        found = {}
        for name, log in self.usage.items():
            by_second = {round(it["second"]): it for it in log}
            first, last = (by_second.get(it) for it in (math.floor(from_s), math.ceil(to_s)))
            if re.fullmatch(role, name) and first and last and first is not last:
                found[name] = uses(name, first, last)
        return found


def print_tails(logs: Logs) -> None:
    columns = [(viewers, machines) for viewers in (1, NEARLY_ALL) for machines in (0.5, 0.9, 1)]
    heads = ["Half of them", "90%", "The last", "With 95% of their viewers: half", "90%", "Last"]
    table(
        ["Finished, ms after the phase began", "Machines", *heads],
        (
            [phase.name, f"{len(phase.machines(role))} {role}s"]
            + [float(phase.finished_ms(role, machines, viewers)) for viewers, machines in columns]
            for phase in logs.phases()
            for role in ROLES[:2]
        ),
    )


def print_requests(logs: Logs) -> None:
    spans: dict[str, list[float]] = defaultdict(list)
    for it in logs.viewers:
        spans["The link's round trip"].append(it["rtt"])
        if None not in it["join"]:
            asked, admitted, unit, picture = it["join"]
            spans["A join"].append(picture - asked)
            spans["A join: until admitted"].append(admitted - asked)
            spans["A join: then until the first unit"].append(unit - admitted)
            spans["A join: then until the first picture"].append(picture - unit)
        for _, came, took, _, is_storm in it["turns"]:
            kind = "A storm's turn" if is_storm else "Another turn"
            spans[kind].append(took)
            if took > 0 and came is not None:
                spans[f"{kind} that waited: until its last unit"].append(max(came, 0))
                spans[f"{kind} that waited: then until it is shown"].append(took - max(came, 0))
        for fault in it["recoveries"]:
            name = f"Fault at {fault['at'] / 1000:.0f} s"
            spans[f"{name}: longest gap"].append(fault["gap"])
            if fault["standby"] is not None:
                spans[f"{name}: two relays again"].append(fault["standby"])
    spans["A driver's lateness at p99"] = list(logs.late_ms.values())
    shares = [0.5, 0.9, 0.99, 1]
    table(
        ["Ms", "Count", "Median", "p90", "p99", "Most"],
        ([name, len(it), *(quantile(it, q) for q in shares)] for name, it in sorted(spans.items())),
    )


def print_faults(logs: Logs) -> None:
    faults = defaultdict(list)
    for fault in (it for viewer in logs.viewers for it in viewer["recoveries"]):
        faults[fault["at"]].append(fault)
    table(
        ["Fault at, ms", "Viewers", "Who froze", "Longest gap, ms", "Last standby, ms"],
        (
            [
                at,
                len(all_),
                sum(it["gap"] > FREEZE_MS for it in all_),
                max(it["gap"] for it in all_),
                max(it["standby"] or 0 for it in all_),
            ]
            for at, all_ in sorted(faults.items())
        ),
    )


def print_homes(logs: Logs) -> None:
    """The camera's homes, and how long packets waited for their shards until the next change."""
    end_s = max(round(log[-1]["second"]) for log in logs.usage.values())
    rows = []
    for (at, homes), (until, _) in itertools.pairwise([*logs.homes, (end_s * 1000, [])]):
        for rank, home in zip(["First", "Second"], homes, strict=False):
            name = f"relay{home}"
            log = [it for it in logs.usage[name] if "shard 0 over 0 ms" in it[name]]
            first = [it[name] for it in log if it["second"] <= at / 1000][-1:] or [{}]
            last = [it[name] for it in log if it["second"] <= until / 1000 + 1][-1:] or first
            waits = [
                sum(n - first[0].get(key, 0) for key, n in last[0].items() if f"over {ms} " in key)
                for ms in WAITS_MS
            ]
            rows.append([at, rank, home, *waits])
    table(["From, ms", "Home", "Relay", "Packets", *(f"Over {it} ms" for it in WAITS_MS[1:])], rows)


def print_uses(rows: dict[str, dict[str, float]], head: str) -> None:
    if rows:
        table([head, *next(iter(rows.values()))], ([it, *rows[it].values()] for it in rows))


def summed(
    machines: dict[str, dict[str, float]], by: Callable[[list[float]], float]
) -> dict[str, float]:
    keys = next(iter(machines.values()))
    return {key: by([it[key] for it in machines.values()]) for key in keys}


def median(values: list[float]) -> float:
    return quantile(values, 0.5)


def most(values: list[float]) -> float:
    return max(values)


def print_shares(logs: Logs) -> None:
    """What the median machine did until 90% had finished, and what the last three did."""
    for phase in logs.phases():
        rows = {}
        for role in ROLES[:2]:
            took_ms = phase.finished_ms(role, 0.9, NEARLY_ALL)
            period = phase.start_ms / 1000, (phase.start_ms + min(took_ms, 60_000)) / 1000
            used, ends = logs.uses(rf"{role}\d+", *period), phase.machines(role)
            used = {it: {"Viewers": float(len(ends[it])), **used[it]} for it in used if it in ends}
            if used:
                rows[f"The median {role}"] = summed(used, median)
            for name in sorted(used, key=lambda it: -quantile(ends[it], NEARLY_ALL))[:3]:
                rows[f"{name}, at {quantile(ends[name], NEARLY_ALL):,.0f} ms"] = used[name]
        print_uses(rows, phase.name)


def print_seconds(logs: Logs) -> None:
    seconds = range(max(round(log[-1]["second"]) for log in logs.usage.values()))
    turns = defaultdict(list)
    for at, _, took, _, _ in (turn for it in logs.viewers for turn in it["turns"]):
        turns[at // 1000].append(took <= IN_TIME_MS)
    table(
        ["Second", "Turns", "In time, %"],
        ([it, len(turns[it]), 100 * sum(turns[it]) / len(turns[it])] for it in sorted(turns)),
    )
    for role in ROLES:
        used = {it: logs.uses(rf"{role}\d+", it, it + 1) for it in seconds}
        for name, by in [("median", median), ("most", most)]:
            rows = {str(second): summed(it, by) for second, it in used.items() if it}
            print_uses(rows, f"Second: {role}s' {name}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", action="store_true", help="a row for each second instead")
    parser.add_argument("--late-ms", type=float, help="leave out drivers that were later at p99")
    arguments = parser.parse_args()
    run = Logs(arguments.folder)
    if arguments.late_ms:
        prompt = {name for name, ms in run.late_ms.items() if ms <= arguments.late_ms}
        run.viewers = [it for it in run.viewers if it["driver"] in prompt]
    summary = [print_tails, print_requests, print_faults, print_homes, print_shares]
    for part in [print_seconds] if arguments.seconds else summary:
        part(run)
