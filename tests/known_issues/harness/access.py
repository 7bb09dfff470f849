"""A cluster whose links can be cut and whose clocks can be set, and scripted viewers."""

import base64
import contextlib
import glob
import hashlib
import hmac
import json
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from http.client import HTTPConnection, HTTPException

from harness.common import PROGRAM, NoCase, need

REAL_TIME = "--real-time" in sys.argv
FPS = 15
CAMERA = f"publish --synthetic walk --grid 4x2 --top-mbps 0.5 --fps {FPS}"
ETCD = "http://127.0.0.1:2379"
# The address from which the scripts themselves dial.
CLIENT = "127.0.0.9"
CHILDREN = []


def wait(test, seconds, step=0.02):
    """The first true result of `test` within so long, or None."""
    until = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < until:
        time.sleep(step)
    return result or None


def main(case, seconds=300):
    """Runs `case(folder)`, which returns (whether the bug is there, what it saw), and exits."""
    if "OWN_NAMESPACE" not in os.environ:
        os.environ["OWN_NAMESPACE"] = "1"
        flags = "-n" if os.geteuid() == 0 else "-rn"
        os.execvp("unshare", ["unshare", flags, sys.executable, "-B", *sys.argv])
    for name in [it for it in os.environ if it.startswith("PANORELAY") or "proxy" in it.lower()]:
        del os.environ[name]
    folder = pathlib.Path(tempfile.mkdtemp(prefix="doors-"))
    os.environ.update(HOME=str(folder), XDG_STATE_HOME=str(folder / "state"))
    for number in signal.SIGALRM, signal.SIGTERM:
        signal.signal(number, lambda *_: need(False, "out of time"))
    signal.alarm(1500 if REAL_TIME else seconds)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        is_bug, saw = case(folder)
        code, line = int(bool(is_bug)), f"{'BUG' if is_bug else 'OK'}: {saw}"
    except Exception as error:
        if not isinstance(error, NoCase):
            traceback.print_exc()
        code, line = 2, f"NOT SET UP: {error}"
    for child in CHILDREN:
        kill(child)
    if "KEEP_LOGS" in os.environ:
        os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
        for log in folder.glob("*.log"):
            shutil.copy(log, os.environ["KEEP_LOGS"])
    shutil.rmtree(folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)


def kill(child):
    """Kills a child with whatever it has started."""
    if child.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()


def start(folder, name, words, environment=None, pipe=False):
    with open(folder / f"{name}.log", "a") as log:
        child = subprocess.Popen(
            words,
            cwd=folder,
            text=True,
            env=os.environ | (environment or {}),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE if pipe else log,
            stderr=log,
            start_new_session=True,
        )
    CHILDREN.append(child)
    return child


def sign(key, call, right, life_s=3600, **more):
    """A token, as docs/guide/access.md describes it."""

    def text(data):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    claims = {"call": call, "right": right, "exp": int(time.time()) + life_s, **more}
    signed = ".".join(
        text(json.dumps(part).encode()) for part in [{"alg": "HS256", "typ": "JWT"}, claims]
    )
    return f"{signed}.{text(hmac.digest(key.encode(), signed.encode(), hashlib.sha256))}"


def token_of(link):
    return link.split("#token=")[1]


def http(url, token="", method="GET", body=None, headers=None):
    """The status and the JSON of an answer."""
    headers = {"Authorization": f"Bearer {token}", **(headers or {})}
    if body is not None:
        headers["Content-Type"] = "application/json"
    url = urllib.parse.urlsplit(url)
    connection = HTTPConnection(url.netloc, timeout=30, source_address=(CLIENT, 0))
    try:
        connection.request(
            method,
            f"{url.path}?{url.query}".rstrip("?"),
            None if body is None else json.dumps(body),
            headers,
        )
        answer = connection.getresponse()
        text = answer.read().decode(errors="replace")
    except (OSError, HTTPException) as error:
        return 0, str(error)
    finally:
        connection.close()
    return answer.status, json.loads(text) if text[:1] in ("{", "[") else text


class Cluster:
    """Relays with keys, disks and one etcd. A place is (HTTP port, shard's address)."""

    def __init__(self, folder, size=2, settings=(), flags="", clocks=None, threads=1):
        self.folder, self.flags, self.relays = folder, flags, {}
        self.clocks, self.threads, self.skipped = clocks, threads, 0
        if clocks is not None:
            self.skip(0)
        self.settings = [word for setting in settings for word in ("--set", setting)]
        self.key = os.urandom(32).hex()
        self.write_keys(self.key)
        self.owner = self.token(["administer", "publish", "guide"], "*")
        self.start_etcd()
        need(
            self.spawn("init", f"catalog init --etcd {ETCD}").wait() == 0,
            "the cluster was not founded",
        )
        self.start(*range(size))
        need(wait(lambda: self.api("GET", "calls")[0] == 200, 30, 0.3), "the API does not answer")
        time.sleep(1.5)

    def clock_of(self, relay):
        """The environment of a process whose machine's clock is off by `clocks[relay]` seconds, or is right."""
        if self.clocks is None:
            return {}
        library = need(
            glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "it needs the package faketime"
        )[0]
        file = self.folder / f"clock{relay if relay in self.clocks else ''}"
        return {
            "LD_PRELOAD": library,
            "FAKETIME_TIMESTAMP_FILE": str(file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def skip(self, seconds):
        """Has so much time pass on every wall clock of the product."""
        self.skipped += seconds
        for relay, error in {"": 0, **self.clocks}.items():
            (self.folder / "new-clock").write_text(f"{self.skipped + error:+d}\n")
            (self.folder / "new-clock").replace(self.folder / f"clock{relay}")

    def start_etcd(self):
        # Each relay has a port of its own, so that one can be cut off.
        urls = ",".join([ETCD, *(f"http://127.0.0.1:{2400 + n}" for n in range(8))])
        self.etcd = start(
            self.folder,
            "etcd",
            [
                "etcd",
                "--data-dir",
                "etcd",
                "--listen-client-urls",
                urls,
                "--advertise-client-urls",
                ETCD,
                "--listen-peer-urls",
                "http://127.0.0.1:2380",
                "--initial-advertise-peer-urls",
                "http://127.0.0.1:2380",
                "--initial-cluster",
                "default=http://127.0.0.1:2380",
            ],
        )
        need(wait(lambda: http(f"{ETCD}/health")[0] == 200, 30, 0.2), "etcd did not start")

    def spawn(self, name, command, token="", pipe=False, relay=None):
        environment = self.clock_of(relay) | ({"PANORELAY_TOKEN": token} if token else {})
        return start(
            self.folder, name, [PROGRAM, *self.settings, *command.split()], environment, pipe
        )

    def start(self, *numbers, await_ready=True):
        for n in numbers:
            flags = f"--id {n} --port {4400 + 10 * n} --http-port {8000 + n} --threads {self.threads} --keys keys"
            flags += f" --etcd http://127.0.0.1:{2400 + n}"
            command = f"relay {flags} --recordings disk{n} {self.flags}"
            self.relays[n] = self.spawn(f"relay{n}", command, relay=n)
        for n in numbers if await_ready else ():
            need(
                wait(lambda: http(f"http://127.0.0.1:{8000 + n}/ready")[0] == 200, 30, 0.1),
                "a relay did not start",
            )

    def kill(self, *numbers):
        for n in numbers:
            kill(self.relays.pop(n))

    def cut(self, relay, from_etcd=False):
        """Drops all UDP to and from one relay. It still answers by HTTP."""
        ports = f"{4400 + 10 * relay}-{4409 + 10 * relay}"
        chain = (
            f"type filter hook input priority 0; udp dport {ports} drop; udp sport {ports} drop;"
        )
        chain += f" tcp dport {2400 + relay} drop; tcp sport {2400 + relay} drop;" * from_etcd
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"table inet cut {{\nchain in {{ {chain} }}\n}}\n",
            text=True,
            check=True,
        )

    def write_keys(self, *lines):
        (self.folder / "new-keys").write_text("\n".join(lines) + "\n")
        (self.folder / "new-keys").chmod(0o600)
        (self.folder / "new-keys").replace(self.folder / "keys")

    def token(self, right, call="hall", life_s=30 * 86400, **more):
        return sign(self.key, call, right, life_s, **more)

    def place(self, relay=None):
        relay = min(self.relays) if relay is None else relay
        return 8000 + relay, f"127.0.0.1:{4400 + 10 * relay}"

    def entries(self):
        return ",".join(self.place(relay)[1] for relay in sorted(self.relays))

    def api(self, method, path, body=None, token=None, relay=None, headers=None):
        return http(
            f"http://127.0.0.1:{self.place(relay)[0]}/api/{path}",
            token or self.owner,
            method,
            body,
            headers,
        )

    def must(self, method, path, body=None, **more):
        status, answer = self.api(method, path, body, **more)
        need(200 <= status < 300, f"{method} {path} was answered {status} {answer}")
        return answer

    def make_call(self, name="hall", **fields):
        return self.must("POST", "calls", {"name": name, **fields})

    def order(self, order="", call="hall", relay=None):
        """What `panorelay call` prints."""
        child = self.spawn(
            "call",
            f"call {call} {order} --http 127.0.0.1:{self.place(relay)[0]}",
            self.owner,
            pipe=True,
        )
        text = child.communicate()[0]
        need(child.returncode == 0, f"`panorelay call {call} {order}` failed")
        return json.loads(text)

    def command(self, name, command, token, pipe=False):
        return self.spawn(name, f"{command} --relay {self.entries()}", token, pipe)

    def camera(self, more="", call="hall", token=None):
        child = self.command(
            "camera", f"{CAMERA} --call {call} {more}", token or self.token("publish", call)
        )
        need(wait(lambda: self.homes(call), 15, 0.2), "the camera did not connect")
        time.sleep(1.5)
        return child

    def calls_at(self, relay):
        status = http(f"http://127.0.0.1:{8000 + relay}/status/relay", self.owner)[1]
        return [call for shard in status["shards"] for call in shard["shard"]["calls"]]

    def homes(self, call="hall"):
        """The relays that have the camera."""

        def is_it(it):
            return it["camera"] and call in (it.get("name"), it.get("call"))

        return [relay for relay in self.relays if any(map(is_it, self.calls_at(relay)))]

    def push(self, stream_key, seconds=120, ingest=0):
        return push(self.folder, stream_key, seconds, 1935 + 10 * ingest)


def push(folder, stream_key, seconds=120, port=1935):
    """A small camera that pushes by RTMP."""
    return start(
        folder,
        "ffmpeg",
        (
            f"ffmpeg -v error -re -f lavfi -i testsrc2=size=384x192:rate=10 -t {seconds} -c:v libx264 -preset ultrafast"
            f" -tune zerolatency -g 10 -pix_fmt yuv420p -f flv rtmp://127.0.0.1:{port}/live/{stream_key}"
        ).split(),
    )


def finish(camera):
    """Has a camera end its take, as at Ctrl-C."""
    camera.send_signal(signal.SIGINT)
    camera.wait(30)


def u(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def s(number):
    return u(2 * number if number >= 0 else -2 * number - 1)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        return self.data[self.at - count : self.at]

    def u(self):
        number = shift = 0
        while True:
            byte = self.take(1)[0]
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number


class Connection:
    """One WebSocket to one shard. A thread collects what comes."""

    def __init__(self, place, first):
        self.socket = socket.create_connection(("127.0.0.1", place[0]), source_address=(CLIENT, 0))
        self.mutex = threading.Lock()
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(
            f"GET /ws?shard={place[1]} HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode()
        )
        self.file = self.socket.makefile("rb")
        need(b" 101 " in self.file.readline(), "no WebSocket")
        while self.file.readline().strip():
            pass
        self.messages, self.closed, self.room, self.listed = [], False, None, []
        self.ticket, self.marks, self.outline, self.closed_at = first.get("ticket"), {}, None, None
        self.frames = {}  # When the first bytes of each (take, frame) of the base came.
        self.voices = []  # Who each packet of voice was from.
        self.pieces = []  # The pieces of snapshots.
        self.tracks, self.bytes = [], []  # When how many bytes came: of which track, and in all.
        self.decoders, self.yaw_deg = 1, 0
        self.arrivals, self.signals, self.turns, self.due = [], 0, 0, None
        self.page = int.from_bytes(os.urandom(3), "big")
        self.send({"version": 5, **first})
        threading.Thread(target=self.read, daemon=True).start()

    def frame(self, data, opcode=2):
        length = bytes([128 | len(data)]) if len(data) < 126 else struct.pack(">BH", 254, len(data))
        with self.mutex:
            try:
                self.socket.sendall(bytes([128 | opcode]) + length + bytes(4) + data)
            except OSError:
                self.closed = True

    def send(self, message):
        self.frame(b"\0" + json.dumps(message).encode())

    def close(self):
        self.closed = True
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def read(self):
        try:
            while len(head := self.file.read(2)) == 2 and head[0] & 15 != 8:
                size = {126: 2, 127: 8}.get(head[1])
                data = self.file.read(
                    int.from_bytes(self.file.read(size), "big") if size else head[1]
                )
                self.bytes.append((time.monotonic(), len(data), data[:2]))
                if head[0] & 15 == 9:
                    self.frame(data, 10)
                elif data[:2] == b"\0{":
                    self.on_message(json.loads(data[1:]))
                elif data[:2] == b"\0\0":
                    self.pieces.append(data[2:])
                elif data[:2] in (b"\1\1", b"\1\x10", b"\1\x11"):
                    self.on_media(data[1], Reader(data[2:]))
                elif data[:2] == b"\1\x08":
                    self.voices.append(Reader(data[2:]).u())
        except (OSError, IndexError, ValueError):
            pass
        self.closed, self.closed_at = True, time.monotonic()
        self.file.close()
        self.socket.close()

    def on_message(self, message):
        self.ticket = message.get("ticket", self.ticket)
        if message["type"] == "room":
            self.listed = (
                self.listed if message.get("participants") is None else message["participants"]
            )
            self.room = message
        elif message["type"] == "marks":
            self.marks = message
        elif message["type"] == "replay" and "outline" in message:
            self.outline = message["outline"]
        self.messages.append(message)

    def on_media(self, kind, reader):
        self.arrivals.append((reader.u(), time.monotonic_ns() // 1000))
        if kind == 17:
            return
        take = reader.u()
        while reader.at < len(reader.data) and (size := reader.u()):
            track, form = reader.u(), reader.u()
            if form & 1:
                frame, _ = reader.u(), reader.u()
            _, length = (
                (reader.u(), int.from_bytes(reader.take(2), "big")) if form & 2 else (0, size)
            )
            reader.take(4 + length)
            self.tracks.append((time.monotonic(), track, length))
            if track == 0:
                self.frames.setdefault((take, frame), time.monotonic())

    def first(self, *types, seconds=3):
        """The first message of one of these types, or {}."""
        return (
            wait(lambda: next((it for it in self.messages if it["type"] in types), None), seconds)
            or {}
        )

    def refusal(self):
        return self.first("refused", seconds=0).get("reason")

    def frames_in(self, seconds):
        """How many new frames of the base come in the next seconds."""
        before = len(self.frames)
        time.sleep(seconds)
        return len(self.frames) - before

    def report(self, active=True):
        """Looks straight ahead, asks for the base only unless `decoders` is changed, and confirms the packets that have come."""
        now, arrivals = time.monotonic_ns() // 1000, self.arrivals[-30:]
        steps, tick = b"", now // 32
        times = dict(arrivals)
        numbers = range(arrivals[0][0], arrivals[-1][0] + 1)[-300:] if arrivals else range(0)
        for number in numbers:
            step = times[number] // 32 - tick if number in times else None
            steps += u(0 if step is None else 1 + (2 * step if step >= 0 else -2 * step - 1))
            tick += step or 0
        starts = active and not arrivals
        feedback = s(now) + u(numbers.start) + u(len(numbers)) + steps
        due = u(self.due[0]) + u(self.due[1]) + s(50_000) if self.due else b""
        begin = u(1) + u(20_000_000) + u(1000) + u(0) if starts else b""
        gaze = s(0) + s(100 * self.yaw_deg) + bytes(3)
        flags = active | 18 * bool(due) | 4 * starts
        self.frame(
            bytes([1, 2, flags])
            + feedback
            + gaze
            + bytes([90, 90, self.decoders, 0, 0])
            + due
            + begin
        )

    def watch(self, active=True):
        """Keeps reporting, until it is closed."""

        def run():
            while not self.closed:
                self.report(active)
                time.sleep(0.06 if active else 0.4)

        threading.Thread(target=run, daemon=True).start()
        return self

    def play(self, take, frames):
        """Plays these frames of a recorded take at their own speed, and returns those whose base came."""
        self.turns += 1
        self.send({"type": "replay", "cue": {"number": self.turns, "take": take, "speed": 1}})
        for frame in frames:
            self.due = (self.turns, frame)
            time.sleep(1 / FPS)
        return [frame for frame in frames if (self.turns, frame) in self.frames]


# One packet of Opus that can be recognised in a recording.


def join(place, token, ticket=None, call="hall", **more):
    return Connection(
        place, {"type": "join", "call": call, "token": token, "ticket": ticket, **more}
    )


def place_of(endpoint):
    return endpoint["web"]["http_port"], endpoint["address"]


def ask(place, token, ticket=None, call="hall", seconds=4, **presence):
    """What a newcomer is told: an assignment, a refusal, that it knocks or waits, or {}."""
    connection = join(place, token, ticket, call, newcomer=presence)
    answer = connection.first(
        "assignment", "refused", "knocking", seconds=seconds
    ) or connection.first("waiting", seconds=0)
    connection.close()
    return answer


def word(answer):
    """An answer in short."""
    return (
        f"{answer['reason']} ({answer['detail']})"
        if "reason" in answer
        else answer.get("type", "nothing")
    )


def follow(answer, token, call="hall", active=True, index=0, **presence):
    """Goes to the edge of an assignment, as the player does."""
    endpoint = answer["endpoints"][index]
    viewer = join(place_of(endpoint), token, answer["ticket"], call).watch(active)
    viewer.relay = endpoint["relay"]
    viewer.send({"type": "presence", **presence})
    return viewer


def enter(place, token, call="hall", ticket=None, **presence):
    """A viewer that is admitted and gets pictures. With a name, it is in the room too."""
    answer = ask(place, token, ticket, call, **presence)
    need(answer.get("type") == "assignment", f"a viewer was not admitted: {word(answer)}")
    viewer = follow(answer, token, call, **presence)
    need(wait(lambda: viewer.frames, 8), "a viewer got no picture")
    need(not presence or wait(lambda: viewer.room, 5), "a viewer is not in the room")
    return viewer
