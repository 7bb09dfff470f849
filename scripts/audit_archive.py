#!/usr/bin/env python3
"""Holds real relays and commands to what docs/guide/archive.md says happens when they or their archive fail.

Usage: audit_archive.py PANORELAY. It exits 1 if it finds a wrong answer, by the rule of audit_commands.py.
"""

import time

from audit_commands import CAMERA, REPAIR_S, Cluster, attempt_all, expect, frames_in

ARCHIVED_S = 15


class Archived(Cluster):
    """A cluster whose archive is a folder."""

    def flags(self, _number):
        return f"--archive {self.folder}/store --trust-archive-disk"

    def objects(self):
        return sorted((self.folder / "store").glob("frames/*/*/*.panorec"))

    def archived(self):
        return {
            (int(each.parent.name.partition("-")[0]), frame)
            for each in self.objects()
            for (_, frame), _ in frames_in(each.read_bytes())
        }

    def take_archive_down(self):
        (self.folder / "store").rename(self.folder / "away")
        (self.folder / "store").touch()

    def bring_archive_back(self):
        (self.folder / "store").unlink()
        (self.folder / "away").rename(self.folder / "store")

    def await_archived(self):
        deadline = time.monotonic() + ARCHIVED_S
        while self.saved - self.archived():
            expect(time.monotonic() < deadline, "the archive did not get every saved frame")
            time.sleep(1)
        time.sleep(3)  # For the closed manifest, and for relays to drop their copies.


def each_holder_is_wiped_in_turn_and_then_every_disk(cluster):
    camera = cluster.client(f"{CAMERA} 30")
    for turn in range(2):
        time.sleep(REPAIR_S + 1)
        cluster.replace(cluster.holders()[turn])
    expect(cluster.hear(camera) == 0, "the camera failed")
    cluster.fetch("after the call")
    cluster.await_archived()
    cluster.replace(*cluster.all)
    cluster.fetch("from the archive alone")


def the_archive_is_down_while_a_holder_is_wiped(cluster):
    camera = cluster.client(f"{CAMERA} 30")
    time.sleep(16)
    holder = cluster.holders()[1]
    cluster.take_archive_down()
    time.sleep(6)
    cluster.kill(holder)
    cluster.wipe(holder)
    cluster.fetch("with the archive down", must_succeed=False)
    cluster.bring_archive_back()
    cluster.start(holder)
    expect(cluster.hear(camera) == 0, "the camera failed")
    cluster.fetch("with the archive back")
    cluster.await_archived()


def every_relay_is_lost_with_the_camera(cluster):
    camera = cluster.client(f"{CAMERA} 60")
    time.sleep(16)
    camera.kill()
    cluster.hear(camera)
    cluster.replace(*cluster.all)
    cluster.fetch("without the last seconds", must_succeed=False)
    cluster.saved = {key for key in cluster.saved if key[1] < 120}
    cluster.fetch("what the archive has", flags="--partial")


def an_object_rots_and_another_vanishes(cluster):
    cluster.record(14)
    cluster.fetch("at first")
    cluster.await_archived()
    cluster.replace(*cluster.all)
    first, *_, last = cluster.objects()
    sound = first.read_bytes()
    first.write_bytes(sound[:9000] + bytes([sound[9000] ^ 1]) + sound[9001:])
    cluster.fetch("with a flipped bit", must_succeed=False)
    first.write_bytes(sound)
    last.unlink()
    cluster.fetch("without an object", must_succeed=False)


def a_take_is_deleted_while_the_archive_is_down(cluster):
    cluster.record(10)
    cluster.await_archived()
    cluster.take_archive_down()
    cluster.client("recording delete hall").wait()
    cluster.kill(*cluster.all)
    cluster.bring_archive_back()
    cluster.start(*cluster.all)
    time.sleep(ARCHIVED_S)
    expect(not cluster.objects(), "its frames are still in the archive")
    cluster.replace(*cluster.all)
    expect(not cluster.takes(), "it is listed again")


CASES = [
    each_holder_is_wiped_in_turn_and_then_every_disk,
    the_archive_is_down_while_a_holder_is_wiped,
    every_relay_is_lost_with_the_camera,
    an_object_rots_and_another_vanishes,
    a_take_is_deleted_while_the_archive_is_down,
]

if __name__ == "__main__":
    attempt_all([(case, size, Archived) for case in CASES for size in (2, 4)])
