"""People who talk in a call of the pool's cluster, by WebSocket, and a checker of what an MP4 has
of that.

A voice is real Opus. Its word number k is a tone of 600 + 16 k Hz, which lasts 200 ms.
"""

import json
import os
import pathlib
import subprocess
import time

import numpy
from harness import access
from harness.common import need
from harness.pool import until

WORD_S = 0.2


def speech(lab, seconds):
    t = numpy.arange(int(seconds * 48000)) / 48000
    (
        0.3 * numpy.sin(2 * numpy.pi * numpy.cumsum(600 + 16 * numpy.floor(t / WORD_S)) / 48000)
    ).astype("<f4").tofile(lab.folder / "voice.raw")
    need(
        lab.ffmpeg(
            "-f f32le -ar 48000 -ac 1 -i voice.raw -c:a libopus -b:a 24k -vbr off -application lowdelay voice.opus"
        ).wait()
        == 0,
        "Opus",
    )
    data, at, packets = (lab.folder / "voice.opus").read_bytes(), 0, []
    while at < len(data):
        sizes, at = data[at + 27 : at + 27 + data[at + 26]], at + 27 + data[at + 26]
        for size in sizes:
            packets.append(data[at : at + size])
            at += size
    return packets[2:]


class Link(access.Connection):
    """It also keeps when each packet of voice came, and each change of the mark *Recording*."""

    def __init__(self, *arguments):
        self.heard, self.marked = {}, []
        super().__init__(*arguments)

    def on_message(self, message):
        super().on_message(message)
        if message["type"] == "marks":
            self.marked.append((time.monotonic(), message.get("recorded", False)))

    def read(self):
        read = self.file.read

        class Spy:
            close = self.file.close

            def read(_, count):
                data = read(count)
                if data[:2] == b"\1\x08" and len(data) > 8:
                    it = access.Reader(data[2:])
                    who, _, _kind = it.u(), it.u(), it.u()
                    self.heard.setdefault((who, it.u()), time.monotonic())
                elif data[:2] == b"\1\x09" and len(data) > 8:
                    it, index = access.Reader(data[2:]), 0
                    while it.at < len(it.data):
                        head = it.u()
                        who, index = (it.u(), it.u()) if head & 1 else (who, index + 1)
                        it.take(head >> 1)
                        self.heard.setdefault((who, index), time.monotonic())
                return data

        self.file = Spy()
        super().read()


class Person:
    """Has an edge and a standby, and sends its signals to both, as the player does."""

    def __init__(self, lab, call, name, right="speak"):
        token, self.number = lab.run(f"token --keys keys --call {call} --right {right}"), 0

        def ask():
            return (it := access.ask((8000, "127.0.0.1:4433"), token, None, call, name=name)).get(
                "type"
            ) == "assignment" and it

        answer, self.links = need(until(ask, 30), "a viewer is admitted"), []
        for nth, endpoint in enumerate(answer["endpoints"][:2]):
            link = Link(
                access.place_of(endpoint),
                {"type": "join", "call": call, "token": token, "ticket": answer["ticket"]},
            ).watch(nth == 0)
            link.send(
                {
                    "type": "presence",
                    "name": name,
                    "microphone": True,
                    "bundles": True,
                    "listening": nth == 1,
                    "guide": right == "guide",
                }
            )
            link.relay = endpoint["relay"]
            self.links.append(link)
        need(
            until(lambda: self.links[0].room and self.is_marked(), 15),
            "a viewer is in the room of a recorded call",
        )

    def is_marked(self):
        return any(it.marks.get("recorded") for it in self.links if not it.closed)

    def say(self, index, packet, previous=b""):
        self.number += 1
        for link in self.links:
            link.frame(
                b"\1\x08\0"
                + access.u(self.number)
                + b"\0"
                + access.u(1000 + index)
                + access.u(len(packet))
                + packet
                + access.u(len(previous))
                + previous
            )

    def talk(self, packets, is_spoken=lambda s: True):
        """Says the packets at their pace. `said` has, for each, when that was and whether the mark stood."""
        self.began, self.said = time.monotonic(), {}
        for index, packet in enumerate(packets):
            time.sleep(max(0, self.began + 0.02 * (index + 1) - time.monotonic()))
            if is_spoken(index * 0.02):
                self.say(index, packet, packets[index - 1] if index - 1 in self.said else b"")
                self.said[index] = (time.monotonic(), self.is_marked())

    def words(self, marked_only=True):
        """The words that it said whole, under the mark."""
        return [
            k
            for k in range(max(self.said) // 10 + 1)
            if all(
                i in self.said and (self.said[i][1] or not marked_only)
                for i in range(10 * k, 10 * k + 10)
            )
        ]

    def unheard(self, speaker):
        heard = {index - 1000 for link in self.links for _, index in link.heard}
        return sorted(set(speaker.said) - heard)


def words_in(lab, name):
    """Each word in an MP4's sound, as {number: [each time at which it begins]}. Words may be on top of each other."""
    raw = lab.ffmpeg(
        f"-i {name} -vn -ac 1 -ar 16000 -f f32le -", stdout=subprocess.PIPE
    ).communicate()[0]
    samples, window, seen = numpy.frombuffer(raw, "<f4"), numpy.hanning(1600), {}
    for at in range(0, len(samples) - 1600, 320):
        power = abs(numpy.fft.rfft(samples[at : at + 1600] * window, 8000)) / 400
        for peak in (
            numpy.flatnonzero(
                (power[1:-1] > 0.12) & (power[1:-1] >= power[:-2]) & (power[1:-1] > power[2:])
            )
            + 1
        ):
            if peak > 290 and abs((2 * peak - 600) / 16 - round((2 * peak - 600) / 16)) < 0.3:
                seen.setdefault(round((2 * peak - 600) / 16), []).append(at / 16000)
    found = {}
    for word, times in seen.items():
        groups = numpy.split(numpy.array(times), numpy.flatnonzero(numpy.diff(times) > 0.15) + 1)
        if starts := [round(float(it[0]), 2) for it in groups if len(it) >= 4]:
            found[word] = starts
    return found


def judge(lab, call, speaker, camera_began=None):
    """Exports the call. The result also has the words that it has `lost`, has `twice` or `on_top` of others."""
    movie = lab.export(call)
    need(movie.code == 0, f"the export succeeds: {movie.said}")
    found = movie.words = words_in(lab, f"{call}-out.mp4")
    movie.lost = [k for k in speaker.words() if k not in found]
    movie.twice = sorted(k for k in found if len(found[k]) > 1)
    movie.on_top = sorted(
        k
        for k in found
        if any(
            abs(k - j) > 1 and abs(a - b) < 0.11 for j in found for a in found[k] for b in found[j]
        )
    )
    steps, last = [], None
    for k in sorted(found):
        shift = found[k][0] - k * WORD_S
        if last is None or abs(shift - last) > 0.13:
            picture = movie.frames[min(int(found[k][0] * movie.fps), len(movie.frames) - 1)]
            late = (
                ""
                if camera_began is None
                else f" ({picture / movie.fps - (speaker.began + k * WORD_S - camera_began):+.1f} to picture)"
            )
            steps.append(f"word {k} at {found[k][0]}{late}")
            last = shift
    movie.steps = steps
    if camera_began is not None:

        def shown_s(at):
            return movie.frames[min(int(at * movie.fps), len(movie.frames) - 1)] / movie.fps

        movie.late_s = {
            k: shown_s(at[0]) - (speaker.began + k * WORD_S - camera_began)
            for k, at in found.items()
        }
    return movie


class Page:
    """The player in Chromium. It has a group of its own, so that its link alone can be held up."""

    def __init__(self, lab, call, right, settings, relay=0):
        token = lab.run(f"token --keys keys --call {call} --right {right}")
        link = f"http://127.0.0.1:{8000 + relay}/?call={call}&{settings}#token={token}"
        pipes = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "text": True,
            "env": {**lab.environment, "PROJECT": os.getcwd(), "TMPDIR": "/tmp"},
        }
        self.process = lab.spawn(
            ["node", str(pathlib.Path(__file__).with_name("page.mjs")), link],
            "page",
            group=2009,
            **pipes,
        )

    def __call__(self, code):
        print(code, file=self.process.stdin, flush=True)
        return json.loads(
            need(self.process.stdout.readline(), "the page answers: " + self.process.said()[-500:])
        )

    def stall(self, is_stalled):
        """Nothing that it sends gets through meanwhile. TCP keeps that, and delivers it afterwards."""
        rules = "table inet page { chain out { type filter hook postrouting priority 0; meta skgid 2009 meta mark set 9; };"
        rules += " chain in { type filter hook input priority 0; meta mark 9 drop; }; }\n"
        subprocess.run(
            ["nft", "-f", "-"],
            input="table inet page\ndelete table inet page\n" + rules * is_stalled,
            text=True,
            check=True,
        )
