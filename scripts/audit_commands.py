#!/usr/bin/env python3
"""Mistreats real relays and their disks, and looks for a wrong answer from the commands.

Usage: audit_commands.py PANORELAY. It exits 1 if it finds one.

The rule is the same in every case. A fetch that succeeds has every frame that the camera was told is
saved, in order and unaltered. One that fails leaves no file. With at most one holder harmed, it must succeed.
"""

import concurrent.futures
import json
import pathlib
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time

PROGRAM = pathlib.Path(sys.argv[1]).resolve()
CAMERA = "publish --call hall --synthetic walk --grid 4x2 --top-mbps 2 --record --duration-s"
RECORD = struct.Struct(">4sIIQII")  # See "On disk" in docs/dev/recorder.md.
MANIFEST = 0xFFFFFFFF
SETTLE_S = 3
REPAIR_S = 10
THIRD_COPY_S = 1
LONGEST_FREEZE_MS = 500


class Wrong(Exception):
    """A wrong answer."""


def expect(truth, complaint):
    if not truth:
        raise Wrong(complaint)


def frames_in(data):
    """Each frame of a fetched file as ((take, frame), body), in the file's order."""
    at, take = 0, None
    while at < len(data):
        _, frame, length, *_ = RECORD.unpack_from(data, at)
        body = data[at + RECORD.size : at + RECORD.size + length]
        at += RECORD.size + length
        if frame == MANIFEST:
            take = json.loads(body)["take"]["id"]
        else:
            yield (take, frame), body


class Cluster:
    """Relays on a static list, and what their clients have been told."""

    def __init__(self, folder, size):
        self.folder, self.all = pathlib.Path(folder), range(size)
        self.relays, self.members, self.children = {}, {}, []
        self.saved, self.bodies = set(), {}
        self.spawn("catalog init --catalog catalog").wait()

    def spawn(self, command):
        with open(self.folder / "log", "a") as log:
            child = subprocess.Popen(
                [PROGRAM, *command.split()], cwd=self.folder, text=True, stdout=subprocess.PIPE, stderr=log
            )
        self.children.append(child)
        return child

    def flags(self, _number):
        return ""

    def start(self, *numbers):
        (self.folder / "members").touch()
        for n in numbers:
            flags = f"--id {n} --port 0 --http-port 0 --threads 1 --members members --catalog catalog --recordings {n}"
            self.relays[n] = self.spawn(f"relay {flags} {self.flags(n)}")
            self.members[n] = json.loads(self.relays[n].stdout.readline())
        (self.folder / "list").write_text("\n".join(map(json.dumps, self.members.values())))
        (self.folder / "list").replace(self.folder / "members")

    def kill(self, *numbers):
        for relay in [self.relays.pop(n) for n in numbers]:
            relay.kill()
            relay.wait()

    def others(self, number):
        return [n for n in self.all if n != number]

    def client(self, command, through=None):
        entries = ",".join(f"127.0.0.1:{self.members[n]['ports'][0]}" for n in through or self.relays)
        return self.spawn(f"{command} --relay {entries}")

    def hear(self, camera):
        """Waits for a camera to end, and notes what it last said was saved."""
        said = camera.communicate()[0]
        take = int(re.search(r"Publishing take (\d+)", said)[1])
        count = int(re.findall(r"(\d+) saved", said)[-1])
        self.saved |= {(take, frame) for frame in range(count)}
        return camera.returncode

    def record(self, seconds):
        expect(self.hear(self.client(f"{CAMERA} {seconds}")) == 0, "the camera failed")

    def takes(self):
        return json.loads(self.client("recording list --json").communicate()[0])["takes"]

    def holders(self):
        return self.takes()[-1]["account"]["manifest"]["pair"]["relays"]

    def copy_disk(self, number):
        shutil.copytree(self.folder / str(number), self.folder / f"old{number}")

    def wipe(self, number):
        shutil.rmtree(self.folder / str(number))

    def replace(self, *numbers):
        """Kills relays at once, and starts them again with empty disks."""
        self.kill(*numbers)
        for number in numbers:
            self.wipe(number)
        self.start(*numbers)

    def restore_disk(self, number):
        self.wipe(number)
        shutil.copytree(self.folder / f"old{number}", self.folder / str(number))

    def flip_bit(self, number, share):
        with open(next((self.folder / str(number)).glob("*.log")), "r+b") as log:
            at = int(log.seek(0, 2) * share)
            log.seek(at)
            byte = log.read(1)[0]
            log.seek(at)
            log.write(bytes([byte ^ 1]))

    def fetch(self, when, must_succeed=True, flags=""):
        file = self.folder / "hall.panorec"
        file.unlink(missing_ok=True)
        fetch = self.client(f"recording fetch hall {flags}")
        said = fetch.communicate()[0]
        if fetch.returncode:
            expect(not must_succeed and not file.exists(), f"{when}: the fetch failed: {said}")
            return
        frames = list(frames_in(file.read_bytes()))
        keys = [key for key, _ in frames]
        missing = self.saved - set(keys)
        expect(not missing, f"{when}: the fetch succeeded without {len(missing)} saved frames: {said}")
        expect(keys == sorted(set(keys)), f"{when}: frames out of order")
        expect(all(self.bodies.setdefault(key, body) == body for key, body in frames), f"{when}: a frame changed")

    def expect_two_copies(self):
        deadline = time.monotonic() + REPAIR_S
        while self.client("recording verify hall --two-copies").wait():
            expect(time.monotonic() < deadline, "the second copy did not come back")
            time.sleep(1)


def a_holder_is_killed_under_a_viewer(cluster):
    camera = cluster.client(f"{CAMERA} 12")
    viewer = cluster.client("watch --call hall --json --duration-s 10")
    time.sleep(6)
    ingest = cluster.holders()[0]
    cluster.kill(ingest)
    seen = json.loads(viewer.communicate()[0].splitlines()[-1])
    expect(seen["frames"] > 200 and seen["longest_gap_ms"] <= LONGEST_FREEZE_MS, f"the viewer froze: {seen}")
    cluster.start(ingest)
    expect(cluster.hear(camera) == 0, "the camera failed")
    cluster.fetch("after the call")


def the_whole_cluster_is_killed_in_mid_call(cluster):
    camera = cluster.client(f"{CAMERA} 12")
    time.sleep(4)
    cluster.kill(*cluster.all)
    time.sleep(1)
    cluster.start(*cluster.all)
    expect(cluster.hear(camera) == 0, "the camera failed")
    cluster.fetch("after the call")
    cluster.kill(*cluster.all)
    cluster.start(*cluster.all)
    cluster.fetch("right after a second restart")


def return_with_old_disk(cluster, old, good):
    """The whole cluster restarts, with one holder's disk old and the other holder late."""
    cluster.kill(*cluster.all)
    cluster.restore_disk(old)
    cluster.start(*cluster.others(good))
    cluster.fetch("with only the old disk", must_succeed=False)
    cluster.start(good)
    cluster.fetch("with the good disk back")
    cluster.expect_two_copies()
    cluster.kill(good)
    cluster.fetch("after catching up", must_succeed=len(cluster.all) > 2)


def a_disk_returns_from_the_middle_of_a_take(cluster):
    camera = cluster.client(f"{CAMERA} 6")
    time.sleep(3)
    old, good = cluster.holders()
    cluster.copy_disk(old)
    cluster.hear(camera)
    cluster.fetch("at first")
    return_with_old_disk(cluster, old, good)


def a_disk_returns_from_the_middle_of_a_take_whose_camera_died(cluster):
    camera = cluster.client(f"{CAMERA} 60")
    time.sleep(2)
    good, old = cluster.holders()
    cluster.copy_disk(old)
    time.sleep(10)
    camera.kill()
    cluster.hear(camera)
    cluster.fetch("at first")
    cluster.kill(*cluster.all)
    cluster.restore_disk(old)
    cluster.start(*cluster.others(good))
    cluster.fetch("with only the old disk", must_succeed=False)
    cluster.start(good)
    cluster.fetch("with the good disk back")


def a_disk_returns_from_before_the_last_take(cluster):
    cluster.record(2)
    for number in cluster.all:
        cluster.copy_disk(number)
    cluster.record(2)
    cluster.fetch("at first")
    return_with_old_disk(cluster, *cluster.holders())


def both_copies_rot_in_different_places(cluster):
    cluster.record(4)
    cluster.fetch("at first")
    first, second = cluster.holders()
    cluster.flip_bit(first, 0.3)
    cluster.flip_bit(second, 0.7)
    cluster.fetch("with both damaged")
    cluster.expect_two_copies()
    cluster.kill(first)
    cluster.fetch("after the repair")


def the_only_copy_in_reach_is_corrupted(cluster):
    cluster.record(4)
    cluster.fetch("at first")
    rotten, good = cluster.holders()
    cluster.kill(*cluster.all)
    for number in set(cluster.all) - {rotten, good}:
        cluster.wipe(number)
    for share in 0, 0.5, 0.99999:
        cluster.flip_bit(rotten, share)
    cluster.start(*cluster.others(good))
    cluster.fetch("with only the damaged disk", must_succeed=False)
    expect(cluster.client("recording verify hall").wait() != 0, "verify passed a damaged copy")
    cluster.start(good)
    cluster.fetch("with the good disk back")
    cluster.expect_two_copies()


def a_deleted_take_returns_on_an_old_disk(cluster):
    cluster.record(2)
    old = cluster.holders()[0]
    cluster.copy_disk(old)
    expect(cluster.client("recording delete hall").wait() == 0, "the delete failed")
    cluster.kill(*cluster.all)
    cluster.restore_disk(old)
    cluster.start(*cluster.all)
    expect(not cluster.takes(), "it is listed again")
    time.sleep(REPAIR_S)
    cluster.kill(*cluster.others(old))
    expect(not cluster.takes(), "the old disk never learned of the deletion")


def every_disk_is_wiped_twice_under_a_running_camera(cluster):
    camera = cluster.client(f"{CAMERA} 20")
    time.sleep(5)
    cluster.fetch("at first")
    cluster.saved = set(cluster.bodies)
    for _ in range(2):
        cluster.replace(*cluster.all)
        cluster.fetch("while only the camera has it", must_succeed=False)
        time.sleep(5)
    expect(cluster.hear(camera) == 0, "the camera failed")
    cluster.fetch("after the call")
    cluster.expect_two_copies()


def every_disk_is_wiped_just_before_the_call_ends(cluster):
    camera = cluster.client(f"{CAMERA} 8")
    time.sleep(7)
    cluster.replace(*cluster.all)
    expect(cluster.hear(camera) == 0, "the camera failed")
    cluster.fetch("after the call")


def a_take_is_deleted_in_mid_call_and_a_holder_wiped(cluster):
    camera = cluster.client(f"{CAMERA} 14")
    time.sleep(4)
    ingest = cluster.holders()[0]
    # A recording is not deleted while its camera is heard.
    camera.send_signal(signal.SIGSTOP)
    time.sleep(4)
    expect(cluster.client("recording delete hall").wait() == 0, "the delete failed")
    camera.send_signal(signal.SIGCONT)
    cluster.replace(ingest)
    camera.communicate()
    expect(not cluster.takes(), "it is listed again")
    kept = [key for log in cluster.folder.glob("*/*.log") for key, _ in frames_in(log.read_bytes())]
    expect(not kept, f"{len(kept)} frames are on the disks")


def both_first_holders_are_wiped_with_the_camera_a_second_after_a_save(cluster):
    camera = cluster.client(f"{CAMERA} 60")
    time.sleep(5)
    manifest = cluster.takes()[-1]["account"]["manifest"]
    cluster.saved = {(manifest["take"]["id"], frame) for span in manifest["saved"] for frame in range(*span)}
    expect(len(cluster.saved) > 60, "next to nothing was saved")
    time.sleep(THIRD_COPY_S)
    camera.kill()
    cluster.replace(*manifest["pair"]["relays"])
    # Frames of the last second may be lost, so only a partial fetch need succeed.
    cluster.fetch("from the third copy", flags="--partial")


def a_take_is_handed_on_as_two_disks_after_two_are_wiped(cluster):
    cluster.record(4)
    cluster.fetch("at first")
    time.sleep(THIRD_COPY_S)
    for turn in range(3):
        held = cluster.takes()[-1]["held"]
        holders = [int(number) for number in held if held[number]]
        victims = (holders * 2)[turn : turn + 2]
        cluster.replace(*victims)
        cluster.fetch(f"after wiping {victims}")
        time.sleep(REPAIR_S)


THIRD_COPY_CASES = [
    both_first_holders_are_wiped_with_the_camera_a_second_after_a_save,
    a_take_is_handed_on_as_two_disks_after_two_are_wiped,
]
CASES = [
    a_holder_is_killed_under_a_viewer,
    the_whole_cluster_is_killed_in_mid_call,
    a_disk_returns_from_the_middle_of_a_take,
    a_disk_returns_from_the_middle_of_a_take_whose_camera_died,
    a_disk_returns_from_before_the_last_take,
    both_copies_rot_in_different_places,
    the_only_copy_in_reach_is_corrupted,
    a_deleted_take_returns_on_an_old_disk,
    every_disk_is_wiped_twice_under_a_running_camera,
    every_disk_is_wiped_just_before_the_call_ends,
    a_take_is_deleted_in_mid_call_and_a_holder_wiped,
]


def attempt(case, size, kind=Cluster):
    with tempfile.TemporaryDirectory() as folder:
        cluster = kind(folder, size)
        try:
            cluster.start(*cluster.all)
            time.sleep(SETTLE_S)
            case(cluster)
            print(f"ok     {size} relays: {case.__name__}")
            return True
        except Wrong as wrong:
            print(f"WRONG  {size} relays: {case.__name__}: {wrong}")
            return False
        finally:
            for child in cluster.children:
                child.kill()
                child.wait()


def attempt_all(trials):
    with concurrent.futures.ThreadPoolExecutor(len(trials)) as pool:
        sys.exit(0 if all(list(pool.map(lambda trial: attempt(*trial), trials))) else 1)


if __name__ == "__main__":
    attempt_all(
        [(case, size) for case in CASES for size in (2, 3, 5)]
        + [(case, size) for case in THIRD_COPY_CASES for size in (3, 5)]
    )
