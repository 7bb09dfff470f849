"""A pool of ingests, cameras that push numbered clips, and a checker of MP4s.

A clip shows each picture's number as 16 bars, and has beep number k, of 500 + 40 (k mod 100) Hz,
at k / 2 seconds. A quiet hum runs under the beeps, so that any silence in an export is lost sound.
"""

import contextlib
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

import numpy
from harness.common import PROGRAM, NoCase, need

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
AUDIO, VIDEO, DATA = 8, 9, 18


def main(case, seconds=300):
    """Runs case(lab), which returns (whether the bug is there, what it saw), and exits with 1, 0 or 2."""
    if not os.environ.get("IN_OWN_NETWORK"):
        unshare = [
            "unshare",
            "-nm" if os.geteuid() == 0 else "-rnm",
            sys.executable,
            "-B",
            *sys.argv,
        ]
        os.execvpe("unshare", unshare, {**os.environ, "IN_OWN_NETWORK": "1"})

    def stop(*_):
        raise NoCase("it was stopped, or took too long")

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGALRM, stop)
    signal.alarm(seconds)
    lab = Lab()
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        is_there, saw = case(lab)
        code, line = int(bool(is_there)), ("BUG: " if is_there else "ok: ") + saw
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"could not set up: {error!r}"
    finally:
        signal.alarm(0)
        if os.environ.get("SHOW_LOG"):
            for path in sorted(lab.folder.glob("*.log")):
                if re.search(os.environ["SHOW_LOG"], path.name) and path.stat().st_size:
                    print(f"--- {path.name}\n{path.read_text(errors='replace')[-9000:]}")
        if code and os.environ.get("KEEP_LOGS"):
            kept = pathlib.Path(tempfile.mkdtemp(dir=os.environ["KEEP_LOGS"]))
            for path in lab.folder.glob("*.log"):
                if re.search("ingest|publish|relay|watch", path.name):
                    shutil.copy(path, kept)
            print("The logs are in", kept)
        lab.close()
    print(line, flush=True)
    os._exit(code)


def until(test, seconds):
    """The first true answer of test() within so many seconds, or else its last."""
    deadline = time.monotonic() + seconds
    while not (answer := test()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return answer


def children(pid):
    found = []
    for path in pathlib.Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            found += map(int, path.read_text().split())
    return found


class Lab:
    def __init__(self):
        import ctypes

        ctypes.CDLL(None).prctl(
            36, 1, 0, 0, 0
        )  # Orphans, such as the catalog's server, become our children.
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="feed-"))
        self.count, self.relays, self.generation, self.has_groups = 0, {}, "", False
        home = str(self.folder)
        self.environment = {
            **os.environ,
            "HOME": home,
            "XDG_STATE_HOME": f"{home}/state",
            "TMPDIR": home,
        }
        self.environment.pop("STATE_DIRECTORY", None)

    def close(self):
        for _ in range(10):
            for pid in children(os.getpid()):
                try:
                    os.kill(pid, signal.SIGKILL)
                    os.waitpid(pid, 0)
                except OSError:
                    pass
        shutil.rmtree(self.folder, ignore_errors=True)

    def spawn(self, arguments, name, **more):
        """Starts a process. Its said() is all that it has printed."""
        self.count += 1
        path = self.folder / f"{self.count:03}-{name}.log"
        with open(path, "a") as log:
            options = {
                "cwd": self.folder,
                "env": self.environment,
                "stdin": subprocess.DEVNULL,
                "stdout": log,
                "stderr": log,
            }
            process = subprocess.Popen(arguments, **{**options, **more})
        process.said = lambda: path.read_text(errors="replace")
        return process

    def start(self, command, **more):
        return self.spawn([PROGRAM, *command.split()], command.split()[0], **more)

    def run(self, command):
        return (
            self.start(command, stdout=subprocess.PIPE, text=True)
            .communicate(timeout=100)[0]
            .strip()
        )

    def cluster(self, size=2):
        (self.folder / "keys").write_text(self.run("key") + "\n")
        need(self.run("catalog init --catalog catalog"), "the cluster is founded")
        for number in range(size):
            self.start_relay(number)
        return self

    def start_relay(self, number):
        ports, of = f"--port {4433 + 10 * number} --http-port {8000 + number}", self.generation
        members = self.folder / f"members{of}"
        members.touch()
        state = f"--members {members} --recordings r{number}{of} --catalog catalog{of}"
        relay = self.start(
            f"relay --id {number} {ports} --threads 1 --keys keys {state}",
            stdout=subprocess.PIPE,
            text=True,
        )
        relay.line, self.relays[number] = (
            need(relay.stdout.readline().strip(), "a relay starts"),
            relay,
        )
        (self.folder / "list").write_text("\n".join(it.line for it in self.relays.values()))
        (self.folder / "list").replace(members)

    def entries(self):
        return "--relay " + ",".join(f"127.0.0.1:{4433 + 10 * number}" for number in self.relays)

    def client(self, command, call, rights="watch,administer", **more):
        token = self.run(f"token --keys keys --call {call} --right {rights}")
        return self.start(f"{command} {self.entries()} --token {token}", **more)

    def publish(self, flags, call, **more):
        return self.client(f"publish {flags} --call {call}", call, "publish", **more)

    def key(self, call, flags="--record"):
        return self.run(f"token --keys keys --call {call} --stream-key {flags}")

    def ingest(self, flags="", number=0):
        return Ingest(self, flags, number)

    def ffmpeg(self, arguments, **more):
        return self.spawn(
            ["ffmpeg", "-v", "error", "-nostdin", "-y", *arguments.split()], "ffmpeg", **more
        )

    def clip(
        self,
        name,
        seconds,
        size="512x256",
        fps=30,
        sound="-c:a aac",
        video="-bf 0 -g 30",
        rate=48000,
    ):
        """Makes a clip. `sound` is None for none."""
        bars = "if(between(Y,2,5),50+150*mod(floor(N/pow(2,X)),2),128)"
        picture = f"color=s=16x8:r={fps},geq=lum='{bars}':cb=128:cr=128,scale={size}:flags=neighbor,setsar=1"
        inputs = f"-f lavfi -i {picture}"
        if sound:
            t = numpy.arange(int(seconds * rate)) / rate
            beeps = (
                0.5
                * (t % 0.5 < 0.1)
                * numpy.sin(2 * numpy.pi * (500 + 40 * (numpy.floor(2 * t) % 100)) * (t % 0.5))
            )
            (beeps + 0.05 * numpy.sin(2 * numpy.pi * 300 * t)).astype("<f4").tofile(
                self.folder / f"{name}.raw"
            )
            inputs += f" -f f32le -ar {rate} -ac 1 -i {name}.raw {sound}"
        encoding = (
            f"-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -sc_threshold 0 {video}"
        )
        need(
            self.ffmpeg(f"{inputs} -t {seconds} {encoding} {name}").wait() == 0,
            "ffmpeg makes a clip",
        )
        return self.folder / name

    def export(self, call, flags=""):
        export = self.client(f"recording export {call} --out {call}-out.mp4 {flags}", call)
        export.wait(200)
        movie = self.read(f"{call}-out.mp4") if export.returncode == 0 else Movie([], [], 30)
        movie.code, movie.said = export.returncode, export.said().strip()
        return movie

    def read(self, name):
        def output(arguments):
            return self.ffmpeg(f"-i {name} {arguments} -", stdout=subprocess.PIPE).communicate()[0]

        pixels = output("-fps_mode passthrough -vf scale=16:8:flags=area -pix_fmt gray -f rawvideo")
        frames = [
            sum((pixels[at + 64 + bit] > 125) << bit for bit in range(16))
            for at in range(0, len(pixels), 128)
        ]
        samples, beeps = (
            numpy.frombuffer(output("-vn -ac 1 -ar 48000 -f s16le"), "<i2").astype(float),
            [],
        )
        loud, at = numpy.flatnonzero(abs(samples) > 4000), 0
        while at < len(loud):
            middle = samples[loud[at] + 480 : loud[at] + 4320]
            if len(middle) == 3840 and middle[-200:].max() > 4000:
                hertz = abs(numpy.fft.rfft(middle, 48000)).argmax()
                beeps.append((round((hertz - 500) / 40), loud[at] / 48000))
            at = numpy.searchsorted(loud, loud[at] + 6000)
        probe = f"ffprobe -v error -select_streams v -show_entries stream=r_frame_rate -of default=nk=1:nw=1 {name}"
        over, under = (
            self.spawn(probe.split(), "ffprobe", stdout=subprocess.PIPE)
            .communicate()[0]
            .split()[0]
            .split(b"/")
        )
        is_quiet = abs(samples[: len(samples) // 240 * 240]).reshape(-1, 240).max(axis=1) < 400
        edges = (
            numpy.flatnonzero(numpy.diff(numpy.concatenate([[0], is_quiet, [0]])))
            .reshape(-1, 2)
            .tolist()
        )
        silences = [
            (start / 200, 5 * (end - start))
            for start, end in edges
            if start > 0 and end < len(is_quiet)
        ]
        return Movie(frames, beeps, int(over) / int(under), silences)


class Movie:
    """An MP4, as the number shown in each frame, and each beep's number and time, and each silence's time and ms."""

    def __init__(self, frames, beeps, fps, silences=()):
        self.frames, self.beeps, self.fps, self.silences = frames, beeps, fps, silences

    def lacks(self, numbers):
        return sorted(set(numbers) - set(self.frames))


def runs(numbers):
    """[1, 2, 3, 3, 3, 7] as '1-3 3x2 7'."""
    parts = []
    for at, number in enumerate(numbers):
        step = number - numbers[at - 1] if at else None
        if step == 1 and parts[-1][2] == 1:
            parts[-1][1] = number
        elif step == 0 and parts[-1][2] == 0:
            parts[-1][1] += 1
        else:
            parts.append([number, 1, 0] if step == 0 else [number, number, 1])
    return " ".join(
        f"{a}x{b}" if not step else f"{a}-{b}" if b > a else f"{a}" for a, b, step in parts
    )


class Ingest:
    def __init__(self, lab, flags, number):
        self.lab, self.flags, self.number = lab, flags, number
        self.token = lab.run("token --keys keys --call * --right monitor")
        self.start()

    def start(self):
        n = self.number
        ports = f"--rtmp-port {1935 + 2 * n} --rtmps-port {1936 + 2 * n} --srt-port {9000 + n} --http-port {8100 + n}"
        cores = "" if "--cores" in self.flags else "--cores 8"
        command = (
            f"ingest {ports} --keys keys {self.lab.entries()} --spool spool{n} {cores} {self.flags}"
        )
        group = {"group": 2000 + n} if self.lab.has_groups else {}
        self.process = self.lab.start(command, stdout=subprocess.PIPE, **group)
        self.ports = json.loads(need(self.process.stdout.readline(), "an ingest starts"))

    def status(self):
        url, headers = (
            f"http://127.0.0.1:{self.ports['http']}/status",
            {"Authorization": f"Bearer {self.token}"},
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.loads(
            opener.open(urllib.request.Request(url, headers=headers), timeout=5).read()
        )

    def call(self, name):
        return self.status()["calls"].get(name, {})

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self, seconds=120):
        """Drains it, and returns its exit status."""
        self.process.terminate()
        return self.process.wait(seconds)


def pool(lab, size=2):
    """A front that only holds connections, and so many tilers."""
    tilers = [lab.ingest("--catalog catalog", number + 1) for number in range(size)]
    front = lab.ingest("--catalog catalog --cores 0")

    def knows(ingest, others):
        return ingest.status()["peers_free_cores"] > 8 * others - 1

    need(
        until(lambda: knows(front, size) and all(knows(it, size - 1) for it in tilers), 20),
        "the pool forms",
    )
    return front, tilers


def api(lab, method, path, body=None):
    token = lab.run("token --keys keys --call * --right administer,publish,guide")
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(
        f"http://127.0.0.1:8000/api{path}",
        body and json.dumps(body).encode(),
        headers,
        method=method,
    )
    return json.loads(
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(request, timeout=20)
        .read()
        or "{}"
    )


def new_key(lab: Lab) -> str | None:
    """Makes the call. None while the API is not ready."""
    try:
        return api(lab, "POST", "/calls", {"title": "c", "name": "c", "record": True})["stream_key"]
    except OSError:
        return None
