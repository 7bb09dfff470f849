#!/usr/bin/env python3
"""Checks a stored history against each promise, apart from the judge.

    audit.py OUT_DIR            exits 1 if a promise was broken
    audit.py OUT_DIR --doctor   spoils the history in one way after another; exits 1 if one goes unnoticed

It knows only the history's format (docs/dev/measuring.md). Unlike the judge, it excuses no freeze for the
camera's sake. Times are in microseconds. journal/outside-check.md has the results.
"""

import argparse
import bisect
import collections
import functools
import gc
import gzip
import json
import math
import multiprocessing
import pathlib
import sys

SECOND = 1_000_000
LONGEST_FREEZE = SECOND // 2
GAZE_STEP = 5_000
BASE, SOUND, FIRST_TILE, LEVELS, TOP = 0, 1, 2, 3, 2
LEVEL_NAMES = ["low", "middle", "top"]
BASE_SHARE = 1 / 60  # Of the top level's rate.
CALL_SHARE = 1 + 0.373 + 0.16 + BASE_SHARE
FAULTS_APART = 10 * SECOND  # Failures this far apart count as one.
ACK_IN_FLIGHT = SECOND // 2  # A wipe this long before a save fails a holder, if both held the frame.
AFTERMATH = 2 * SECOND  # A gap that touches this long after a fault or a move is put down to it.
FOCUS_DEG = 30
STILL_DEG = 5
RAYS = 24  # Across a view: about 4 degrees apart.
SLACK_DEG = 3  # Added to each side of the viewport, so that rays and rounding miss no sliver of a tile.
SACRIFICE_LIMIT = 0.01

BREACHES = {
    "sphere": "pictures without their base",
    "freeze": "gaps over 500 ms while the link had twice the base",
    "mixed": "pictures with parts of two frames",
    "order": "pictures no newer than the last",
    "corrupt": "displayed units without a whole, true chain",
    "altered": "received units that the camera did not make",
    "saved_early": "frames called saved before both named holders had them synced at one moment",
    "saved_lost": "saved frames that did not read back whole",
    "misplaced": "units read back out of order, twice or altered",
    "evicted": "admitted viewers that were dropped or refused",
    "refused_early": "refusals while the cluster had room",
    "unanswered": "viewers that were never shown a picture, nor refused",
    "sacrifice": "cohorts with over 1% of still frames sharper outside the view than in the focus",
}

# Each face of the cube: its centre, and the picture's right and down. x is right, y up, z forward.
X, Y, Z = (1, 0, 0), (0, 1, 0), (0, 0, 1)
NX, NY, NZ = (-1, 0, 0), (0, -1, 0), (0, 0, -1)
FACES = [(NX, Z, NY), (Z, X, NY), (X, NZ, NY), (NY, NZ, NX), (NZ, Y, NX), (Y, Z, NX)]


class History:
    """A run and its cameras. Viewers are read one at a time."""

    def __init__(self, out):
        self.folder = pathlib.Path(out) / "history"
        self.run = json.loads((self.folder / "run.json").read_text())
        self.viewers = json.loads((self.folder / "index.json").read_text())["stored"]
        groups = self.run["scenario"]["calls"]
        self.calls = [group for group in groups for _ in range(group["count"])]
        self.cohorts = [cohort for group in groups for cohort in group["audience"]]
        self.cameras = [self.read("cameras", call) for call in range(len(self.calls))]

    def read(self, kind, number):
        return json.loads(gzip.decompress((self.folder / kind / f"{number}.json.gz").read_bytes()))

    def top_rate(self, call):
        return self.calls[call]["camera"]["top_mbps"] * 1e6

    def down(self, at):
        """The faults that were in force at a moment."""
        return [f for f in self.run["faults"] if f["at"] <= at < (f["until"] or math.inf)]


def track_of(tile, level):
    return FIRST_TILE + LEVELS * tile + level


def made_by(camera):
    """Looks up `[frames back to the parent, size, checksum]` of a unit as the camera made it."""
    takes = {take["take"]: take["units"] for take in camera["takes"]}

    def made(take, track, frame):
        frames = takes.get(take, [])
        unit = frames[frame][track] if frame < len(frames) and track < len(frames[frame]) else None
        return unit if unit and unit[1] > 0 else None  # One of no size was not made.

    return made


def chain_times(times, made):
    """From when each true unit was at hand, when it and all its ancestors were."""
    whole = {}
    for take, track, frame in sorted(times):
        back = made(take, track, frame)[0]
        parent = whole.get((take, track, frame - back), math.inf) if back else 0
        whole[take, track, frame] = max(times[take, track, frame], parent)
    return whole


def dot(a, b):
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]


def direction(yaw_deg, pitch_deg):
    yaw, pitch = math.radians(yaw_deg), math.radians(pitch_deg)
    return math.cos(pitch) * math.sin(yaw), math.sin(pitch), math.cos(pitch) * math.cos(yaw)


def tile_at(ray, projection, columns, rows):
    if projection == "erp":
        across = math.atan2(ray[0], ray[2]) / math.tau + 0.5
        down = 0.5 - math.atan2(ray[1], math.hypot(ray[0], ray[2])) / math.pi
    else:
        face = max(range(len(FACES)), key=lambda n: dot(ray, FACES[n][0]))
        depth, right, below = (dot(ray, axis) for axis in FACES[face])
        across = (face % 3 + 0.5 + math.atan2(right, depth) * 2 / math.pi) / 3
        down = (face // 3 + 0.5 + math.atan2(below, depth) * 2 / math.pi) / 2
    return min(int(down * rows), rows - 1) * columns + min(int(across * columns), columns - 1)


@functools.cache
def sight(layout, fov, yaw, pitch):
    """The tiles that the viewport touches, and those that the focus does."""
    axes = direction(yaw, pitch), direction(yaw + 90, 0), direction(yaw, pitch + 90)
    steps = [[(2 * n / RAYS - 1) * (side / 2 + SLACK_DEG) for n in range(RAYS + 1)] for side in fov]
    viewport, focus = set(), set()
    for across in steps[0]:
        for up in steps[1]:
            x, y = math.tan(math.radians(across)), math.tan(math.radians(up))
            tile = tile_at([a + x * b + y * c for a, b, c in zip(*axes)], *layout)
            viewport.add(tile)
            inside = abs(across) <= fov[0] / 2 and abs(up) <= fov[1] / 2
            if inside and math.hypot(x, y) <= math.tan(math.radians(FOCUS_DEG)):
                focus.add(tile)
    return viewport, focus


class Findings:
    """Counts of what was checked and what was broken, with the first case of each breach."""

    def __init__(self):
        self.counts, self.examples, self.longest = collections.Counter(), {}, collections.Counter()

    def breach(self, name, where, at):
        self.counts[name] += 1
        self.examples.setdefault(name, f"{where} at {at / SECOND:.2f} s")

    def add(self, other):
        self.counts.update(other.counts)
        self.examples = other.examples | self.examples
        self.longest |= other.longest


def check_pictures(history, viewer, found, who):
    """Returns when each unit had arrived with its whole chain."""
    made, arrived = made_by(history.cameras[viewer["call"]]), {}
    for unit in viewer["received"]:
        key = unit["take"], unit["track"], unit["frame"]
        back = 0 if unit["parent"] is None else unit["frame"] - unit["parent"]
        if made(*key) == [back, unit["size"], unit["checksum"]]:
            arrived.setdefault(key, unit["at"])
        else:
            found.breach("altered", who, unit["at"])
    whole, last = chain_times(arrived, made), (-1, -1)
    for shown in viewer["shown"]:
        at, take, frame, units = shown["at"], shown["take"], shown["frame"], shown["units"]
        if not any(track == BASE for track, _ in units):
            found.breach("sphere", who, at)
        if any(part != frame for _, part in units):
            found.breach("mixed", who, at)
        # Every tile shows its picture's frame, or that was a breach above.
        if (take, frame) <= last:
            found.breach("order", who, at)
        last = take, frame
        for track, part in units:
            if whole.get((take, track, part), math.inf) > at:
                found.breach("corrupt", who, at)
        found.counts.update(pictures=1, units=len(units))
    return whole


def longest_fed(link, needed, start, end):
    """The longest unbroken part of a span in which the link had the needed rate."""
    longest = run = 0
    for (since, rate), (until, _) in zip(link, link[1:] + [[end, 0]]):
        overlap = min(until, end) - max(since, start)
        if overlap > 0:
            run = run + overlap if rate >= needed else 0
            longest = max(longest, run)
    return longest


def check_freezes(history, viewer, found, who):
    times = [shown["at"] for shown in viewer["shown"]] + [viewer["leave"]]
    needed = 2 * BASE_SHARE * history.top_rate(viewer["call"])
    causes = [(fault["at"], fault["at"]) for fault in history.run["faults"]]
    moves = [at for at, note in viewer["notes"] if isinstance(note, dict)][1:]
    calm = [("move", at) for at in moves if not any(0 <= at - since < 2 * AFTERMATH for _, since in causes)]
    found.counts["moves"] += len(calm)
    for start, end in zip(times, times[1:]):
        for cause in ["any"] + [cause for cause, at in causes + calm if at <= end and start < at + AFTERMATH]:
            found.longest[cause] = max(found.longest[cause], end - start)
        if end - start > LONGEST_FREEZE and longest_fed(viewer["link"], needed, start, end) > LONGEST_FREEZE:
            found.breach("freeze", f"{who}, for {(end - start) // 1000} ms", start)


def had_room(history, at):
    """Whether the bases, and a copy of each call for each relay, took under 60% of all live relays but one."""
    cluster, crowd = history.run["scenario"]["cluster"], history.run["crowd"]
    live = cluster["relays"] - len(history.down(at))
    begun = [call for call, group in enumerate(history.calls) if group["start_s"] * SECOND <= at]
    between = cluster["relays"] * CALL_SHARE * sum(map(history.top_rate, begun))
    bases = crowd[min(at * 10 // SECOND, len(crowd) - 1)]["bases"]
    return bases + between < 0.6 * (live - 1) * cluster["egress_mbps"] * 1e6


def check_admission(history, viewer, found, who):
    admitted = refused = False
    for at, note in viewer["notes"]:
        admitted |= note == "admitted"
        refused |= note == "refused"
        if admitted and note in ("refused", "dropped"):
            found.breach("evicted", who, at)
        elif note == "refused" and had_room(history, at):
            found.breach("refused_early", who, at)
    found.counts.update(admitted=int(admitted), refused=int(refused and not admitted))
    # Twice what a join may take at the 99th percentile.
    since = next((at for at, note in viewer["notes"] if note == "admitted"), viewer["join"])
    waited_long = viewer["leave"] - since > 2 * (SECOND + 3 * viewer["rtt"])
    if waited_long and not viewer["shown"] and (admitted or not refused):
        found.breach("unanswered", who, since)


def check_sacrifice(history, viewer, found, whole):
    """Looks at every eighth picture, those around faults too. Outside the view, a tile that arrived counts, shown or not."""
    camera = history.calls[viewer["call"]]["camera"]
    layout = camera["projection"], *camera["grid"]
    fov = tuple(viewer["fov_deg"])
    for shown in viewer["shown"][::8]:
        now = (shown["at"] - viewer["join"]) // GAZE_STEP
        past = now - SECOND // 2 // GAZE_STEP
        if past < 0 or now >= len(viewer["gaze"]):
            continue
        gazes = [direction(yaw / 100, pitch / 100) for yaw, pitch in viewer["gaze"][past : now + 1 : 10]]
        if min(dot(gaze, gazes[-1]) for gaze in gazes) < math.cos(math.radians(STILL_DEG)):
            continue
        viewport, focus = sight(layout, fov, *(2 * round(angle / 200) for angle in viewer["gaze"][now]))
        levels = dict(divmod(track - FIRST_TILE, LEVELS) for track, _ in shown["units"] if track >= FIRST_TILE)
        better = range(min(levels.get(tile, -1) for tile in focus) + 1, LEVELS)
        outside = [tile for tile in range(math.prod(camera["grid"])) if tile not in viewport]
        keys = ((shown["take"], track_of(tile, level), shown["frame"]) for tile in outside for level in better)
        found.counts["still", viewer["cohort"]] += 1
        found.counts["outshone", viewer["cohort"]] += any(whole.get(key, math.inf) <= shown["at"] for key in keys)


def check_viewer(history, viewer):
    found, who = Findings(), f"viewer {viewer['viewer']}"
    whole = check_pictures(history, viewer, found, who)
    check_freezes(history, viewer, found, who)
    check_admission(history, viewer, found, who)
    check_sacrifice(history, viewer, found, whole)
    return found


def disks_of(history, camera, made):
    """For each disk: its relay, when it had each unit's whole chain, and when it was wiped."""
    wipes = [fault for fault in history.run["faults"] if fault["kind"] == "wipe"]
    disks = collections.defaultdict(dict)
    for at, relay, (*key, unit) in camera["synced"]:
        if made(*key) == unit:
            # A wiped relay comes back with another disk.
            ends = [wipe["at"] for wipe in wipes if wipe["relay"] == relay and at < (wipe["until"] or math.inf)]
            disk = disks[relay, min(ends, default=math.inf)]
            disk[tuple(key)] = min(at, disk.get(tuple(key), at))
    return [(relay, chain_times(times, made), wiped) for (relay, wiped), times in disks.items()]


def held_by_both(copies, holders):
    """The periods in which two distinct holders both had a frame. A copy is (relay, from, until)."""
    first, second = ([copy for copy in copies if copy[0] == relay] for relay in holders)
    periods = [(max(a[1], b[1]), min(a[2], b[2])) for a in first for b in second if a[0] != b[0]]
    return [(since, until) for since, until in periods if since < until]


def both_failed(history, saved, together, read_at):
    def is_after_save(at):
        in_flight = at >= saved["at"] - ACK_IN_FLIGHT and any(since < at <= until for since, until in together)
        return at > saved["at"] or in_flight

    failures = history.down(read_at) + [f for f in history.run["faults"] if f["kind"] == "wipe" and is_after_save(f["at"])]
    first, second = ([f["at"] for f in failures if f["relay"] == relay] for relay in saved["holders"])
    return any(abs(a - b) < FAULTS_APART for a in first for b in second)


def read_back(camera, made, found, who):
    """The units that were read back true, in their place and with their whole chains."""
    reading = camera["read_back"] or {"at": 0, "units": [], "ancestors": []}
    read, last = {}, (-1, -1)
    for take, track, frame, unit in reading["units"]:
        if (take, frame) < last or (take, track, frame) in read or made(take, track, frame) != unit:
            found.breach("misplaced", f"{who}, frame {frame}", reading["at"])
        else:
            read[take, track, frame], last = 0, (take, frame)
    # Ancestors that came with a change of level complete chains, but stand in for no frame's own units.
    ancestors = {}
    for *key, unit in reading["ancestors"]:
        if made(*key) == unit:
            ancestors[tuple(key)] = 0
        else:
            found.breach("misplaced", f"{who}, ancestor {key}", reading["at"])
    whole = chain_times(read | ancestors, made)
    return {key for key in read if whole[key] == 0}, reading["at"]


def check_recording(history, camera):
    found, made, who = Findings(), made_by(camera), f"call {camera['call']}"
    call = history.calls[camera["call"]]
    if not call["record"]:
        return found
    (read, read_at), disks = read_back(camera, made, found, who), disks_of(history, camera, made)
    for saved in camera["saved"]:
        take, level = saved["take"], saved["level"] if call["record"] == "fit" else "top"
        tiles = range(math.prod(call["camera"]["grid"]) if level else 0)
        tracks = [BASE] + [track_of(tile, LEVEL_NAMES.index(level)) for tile in tiles]
        for frame in range(saved["frames"]["start"], saved["frames"]["end"]):
            keys = [(take, track, frame) for track in tracks + [SOUND] * bool(made(take, SOUND, frame))]
            copies = [(relay, max(disk.get(key, math.inf) for key in keys), wiped) for relay, disk, wiped in disks]
            found.counts["third copy"] += len({relay for relay, since, _ in copies if since <= saved["at"] + SECOND}) > 2
            together = held_by_both(copies, saved["holders"])
            if not any(since <= saved["at"] for since, _ in together):
                found.breach("saved_early", f"{who}, frame {frame}", saved["at"])
            if read.issuperset(keys):
                found.counts["read"] += 1
            elif not both_failed(history, saved, together, read_at):
                found.breach("saved_lost", f"{who}, frame {frame}", saved["at"])
            found.counts.update(["saved", level or "base"])
    time_saving(camera, read_at, found)
    return found


def time_saving(camera, read_at, found):
    """The longest pause in saving, and the longest wait of a frame. One that never ends lasts until the reading."""
    captured = {(take["take"], frame): at for take in camera["takes"] for frame, at in enumerate(take["captured"])}
    spans = [(saved, range(saved["frames"]["start"], saved["frames"]["end"])) for saved in camera["saved"]]
    saved_at = {(saved["take"], frame): saved["at"] for saved, frames in spans for frame in frames}
    end = max([read_at, *captured.values()])
    moments = sorted(saved_at.values()) or [min(captured.values(), default=end)]
    if len(saved_at) < len(captured):
        moments.append(end)
    found.longest["saving"] = max((until - since for since, until in zip(moments, moments[1:])), default=0)
    found.longest["unsaved"] = max((saved_at.get(key, end) - at for key, at in captured.items()), default=0)
    found.counts["captured"] += len(captured)


def outshone_shares(history, found):
    cohorts = range(len(history.cohorts))
    return [found.counts["outshone", n] / max(found.counts["still", n], 1) for n in cohorts]


def close(history, found):
    """Adds the breaches that only a whole cohort shows."""
    for cohort, share in enumerate(outshone_shares(history, found)):
        if share > SACRIFICE_LIMIT:
            found.counts["sacrifice"] += 1
            found.examples.setdefault("sacrifice", f"cohort {cohort}")
    return found


def check_part(part):
    """Runs in a forked worker, which inherits the history."""
    kind, number = part
    if kind == "cameras":
        return check_recording(HISTORY, HISTORY.cameras[number])
    return check_viewer(HISTORY, HISTORY.read(kind, number))


def audit(history):
    parts = [("cameras", call) for call in range(len(history.calls))] + [("viewers", n) for n in history.viewers]
    found = Findings()
    with multiprocessing.get_context("fork").Pool() as pool:
        for part in pool.imap(check_part, parts):
            found.add(part)
    counts = close(history, found).counts
    print("{admitted} viewers admitted, {refused} refused; {pictures} pictures of {units} units".format_map(counts))
    print("{saved} of {captured} recorded frames saved, {read} read back".format_map(counts))
    print("saved at the top level {top}, middle {middle}, low {low}, base alone {base}".format_map(counts))
    print("{third copy} had a third copy within a second".format_map(counts))
    pause_ms, wait_ms = (found.longest[name] // 1000 for name in ("saving", "unsaved"))
    print(f"saving paused for at most {pause_ms} ms, and a frame waited at most {wait_ms} ms")
    at_faults = [f"{fault['kind']} {found.longest[fault['at']] // 1000}" for fault in history.run["faults"]]
    print(f"longest gap {found.longest['any'] // 1000} ms; at each fault:", ", ".join(at_faults))
    print(f"{counts['moves']} moves apart from faults; longest gap at one {found.longest['move'] // 1000} ms")
    print("still frames outshone, by cohort:", *(f"{share:.2%}" for share in outshone_shares(history, found)))
    for name, meaning in BREACHES.items():
        example = f" (first: {found.examples[name]})" if counts[name] else ""
        print(f"{name:14}{counts[name]:6}  {meaning}{example}")
    return not any(counts[name] for name in BREACHES)


def spoil(name, viewer, camera):
    """Doctors a viewer's or a camera's record so that it has the named breach."""
    shown, middle = viewer["shown"], len(viewer["shown"]) // 2
    picture, saved = shown[middle], camera["saved"][len(camera["saved"]) // 2]
    match name:
        case "sphere":
            picture["units"] = [unit for unit in picture["units"] if unit[0] != BASE]
        case "freeze":
            del shown[middle + 1 : bisect.bisect([s["at"] for s in shown], picture["at"] + LONGEST_FREEZE)]
        case "mixed":
            picture["units"][-1][1] -= 1
        case "order":
            shown.insert(middle, picture)
        case "corrupt":
            viewer["received"] = [unit for unit in viewer["received"] if unit["parent"] is not None]
        case "altered":
            viewer["received"][-1]["checksum"] ^= 1
        case "saved_early":
            camera["synced"] = [sync for sync in camera["synced"] if sync[1] != saved["holders"][0]]
        case "saved_lost":
            units = camera["read_back"]["units"]
            units.remove(next(unit for unit in units if unit[1:3] == [BASE, saved["frames"]["start"]]))
        case "saved_lost: level":
            camera["saved"] = [{**saved, "level": "low" if saved["level"] == "top" else "top"}]
        case "saved_lost: ancestors":
            camera["read_back"]["ancestors"] = []
        case "misplaced":
            camera["read_back"]["units"].append(camera["read_back"]["units"].pop(0))
        case "evicted":
            viewer["notes"].append([viewer["leave"], "dropped"])
        case "refused_early":
            viewer["notes"].insert(0, [0, "refused"])
        case "unanswered":
            shown.clear()
        case "sacrifice":
            for each in shown:
                each["units"] = [[BASE, each["frame"]]]
            take, track = camera["takes"][0], track_of(0, TOP)
            for frame, units in enumerate(take["units"]):
                back, size, checksum = units[track]
                unit = {"at": 0, "take": take["take"], "track": track, "frame": frame, "size": size, "checksum": checksum}
                viewer["received"].append(unit | {"parent": frame - back if back else None})


def doctor(history):
    """Needs a sound history with a recorded call, in a cluster that starts with room."""
    recorded = [camera for camera in history.cameras if camera["saved"]]
    camera = max(recorded, key=lambda camera: len(camera["read_back"]["ancestors"]))
    changes_level = ["saved_lost: level", "saved_lost: ancestors"] if camera["read_back"]["ancestors"] else []
    viewers = (history.read("viewers", number) for number in history.viewers)
    viewer = next(viewer for viewer in viewers if viewer["call"] == camera["call"])

    def counts(viewer, camera):
        found = check_viewer(history, viewer) if viewer else check_recording(history, camera)
        return close(history, found).counts

    before, noticed = counts(viewer, None) + counts(None, camera), {}
    for name in [*BREACHES, *changes_level]:
        breach = name.partition(":")[0]
        own_viewer = history.read("viewers", viewer["viewer"])
        own_camera = {**camera, "read_back": {**camera["read_back"], "units": list(camera["read_back"]["units"])}}
        spoil(name, own_viewer, own_camera)
        of_recording = breach in ("saved_early", "saved_lost", "misplaced")
        noticed[name] = counts(None if of_recording else own_viewer, own_camera)[breach] > before[breach]
    for name, caught in noticed.items():
        print(f"{name:23}{'caught' if caught else 'MISSED'}")
    return all(noticed.values())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", help="the folder that `panorelay bench` or `sim` was given as --out")
    parser.add_argument("--doctor", action="store_true", help="show that each check can fail")
    arguments = parser.parse_args()
    gc.disable()  # Millions of small lists, and no cycles among them.
    HISTORY = History(arguments.out)
    sys.exit(0 if (doctor if arguments.doctor else audit)(HISTORY) else 1)
