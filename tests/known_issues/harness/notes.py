"""A cluster or `serve` with a bucket, a client of the API, and viewers who write."""

import base64
import contextlib
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.common import PROGRAM, NoCase, family, need, until

BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def each(work, items, at_once=8):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


def run(case):
    """Runs `case(world)` in a network namespace. It returns whether the bug showed, and a sentence."""
    if not os.environ.get("NOTES_FINDS_INSIDE"):
        os.environ["NOTES_FINDS_INSIDE"] = "1"
        flags = "-n" if os.geteuid() == 0 else "-rn"
        os.execvp("unshare", ["unshare", flags, sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: need(False, "it was stopped"))
    world = World()
    try:
        is_bug, sentence = case(world)
        code, sentence = int(bool(is_bug)), ("BUG: " if is_bug else "OK: ") + sentence
    except NoCase as why:
        code, sentence = 2, f"NO CASE: {why}"
    except BaseException as why:
        traceback.print_exc()
        code, sentence = 2, f"NO CASE: {why!r}"
    finally:
        world.close()
    print(sentence, flush=True)
    os._exit(code)


class World:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="notes-"))
        self.processes = []

        def is_own(name):
            return name.startswith(("PANORELAY", "AWS_")) or "proxy" in name.lower()

        self.env = {k: v for k, v in os.environ.items() if not is_own(k)}
        self.env.update(
            HOME=str(self.folder),
            XDG_STATE_HOME=str(self.folder / "state"),
            TMPDIR=str(self.folder),
        )

    def start(self, name, *arguments, **env):
        path = self.folder / f"{name}-{len(self.processes)}"
        with open(f"{path}.out", "w") as out, open(f"{path}.err", "w") as err:
            process = subprocess.Popen(
                [str(it) for it in arguments],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                env={**self.env, **env},
                cwd=self.folder,
                start_new_session=True,
            )
        process.out = Path(f"{path}.out").read_text
        process.err = Path(f"{path}.err").read_text
        self.processes.append(process)
        return process

    def call(self, *arguments, timeout=200):
        """The exit status of a command, and all that it has printed."""
        done = subprocess.run(
            [str(it) for it in arguments],
            capture_output=True,
            text=True,
            env=self.env,
            cwd=self.folder,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *arguments):
        code, text = self.call(*arguments)
        need(code == 0, f"{arguments[1:3]} failed: {text}")
        return text

    def close(self):
        for process in reversed(self.processes):
            kill(process)
        if os.environ.get("KEEP_FILES"):
            say("the files are in", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)


def kill(process):
    """Kills a process and all that it has started, as a crash of its machine would."""
    if process.poll() is None:
        for pid in family(process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        process.wait()


def finish(process):
    """Stops a camera or a server in order."""
    process.send_signal(signal.SIGINT)
    process.wait(60)


def b64(data):
    return base64.b64encode(data).decode()


class Service:
    """What a cluster and `serve` have in common."""

    def request(
        self, method, path, body=None, relay=0, key=None, token=None, timeout=60, headers=None
    ):
        """The status and the body of one answer. The status is 0 if none came."""
        headers = {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
        if key:
            headers["Idempotency-Key"] = key
        if body is not None:
            headers["Content-Type"] = "application/json"
            body = json.dumps(body)
        connection = self.connect(relay, timeout)
        try:
            connection.request(
                method, path if path.startswith("/") else f"/api/{path}", body, headers
            )
            answer = connection.getresponse()
            text = answer.read()
        except (OSError, http.client.HTTPException) as why:
            return 0, {"error": repr(why)}
        finally:
            connection.close()
        try:
            return answer.status, json.loads(text or "null")
        except ValueError:
            return answer.status, text

    def ask(self, method, path, body=None, **more):
        """A request that must succeed. It is sent again after a 503, as the guide says."""
        key = str(uuid.uuid4())
        for _ in range(40):
            status, answer = self.request(method, path, body, key=key, **more)
            if status not in (0, 503):
                break
            time.sleep(0.5)
        need(200 <= status < 300, f"{method} {path}: {status} {answer}")
        return answer

    def sign(self, call, right, life_s=86400, **more):
        """A token, as docs/guide/access.md describes it."""

        def text(data):
            return base64.urlsafe_b64encode(data).decode().rstrip("=")

        claims = {"call": call, "right": right, "exp": int(time.time()) + life_s, **more}
        signed = ".".join(
            text(json.dumps(part).encode()) for part in [{"alg": "HS256", "typ": "JWT"}, claims]
        )
        key = self.keys.read_text().split()[0]
        return f"{signed}.{text(hmac.digest(key.encode(), signed.encode(), hashlib.sha256))}"

    def recordings(self, call, relay=0):
        return sorted(
            self.ask("GET", f"recordings?call={call}", relay=relay)["recordings"],
            key=lambda it: it["id"],
        )

    def notes(self, call, query="", **more):
        return self.ask("GET", f"calls/{call}/notes{query}", **more)["notes"]

    def command(self, *arguments, timeout=200):
        return self.world.call(
            PROGRAM, *arguments, "--relay", self.entries, f"--token={self.token}", timeout=timeout
        )

    def publish(self, call, *more, **env):
        """A camera without pictures, which takes almost no CPU."""
        return self.world.start(
            "publish",
            PROGRAM,
            "publish",
            "--call",
            call,
            "--synthetic",
            "still",
            "--top-mbps",
            "0.3",
            "--fps",
            "10",
            "--grid",
            "4x2",
            *more,
            "--relay",
            self.entries,
            f"--token={self.token}",
            **env,
        )

    def record(self, call, seconds=2):
        """Makes a short recording, and returns it."""
        before = {take for it in self.recordings(call) for take in it["takes"]}

        def new():
            return next((it for it in self.recordings(call) if set(it["takes"]) - before), None)

        camera = self.publish(call, "--record")
        until("the camera records", lambda: (new() or {}).get("seconds", 0) >= seconds)
        finish(camera)
        return until("the recording has ended", lambda: (it := new())["ended"] and it)

    def push(self, call, *more):
        """ffmpeg as a camera that pushes RTMP. `call` is the API's description."""
        return self.world.start(
            "ffmpeg",
            "ffmpeg",
            "-v",
            "error",
            "-nostdin",
            "-re",
            "-f",
            "lavfi",
            "-i",
            "testsrc2=s=384x192:r=10",
            *more,
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-tune",
            "zerolatency",
            "-g",
            "10",
            "-f",
            "flv",
            f"{call['rtmp_url']}/{call['stream_key']}",
        )


class Cluster(Service):
    """Relays with keys and one etcd. Each relay has a port of its own at etcd, so that it can be cut off."""

    def __init__(self, world, count=3, *more, settings=(), first=0):
        """One whose `first` is not 0 is a second cluster, with keys and an etcd of its own."""
        self.world, self.more, self.first, self.count, self.relays = world, more, first, count, {}
        self.settings = [word for it in settings for word in ("--set", it)]
        self.keys = world.folder / f"keys-{first}"
        self.keys.write_text(world.must(PROGRAM, "key") + "\n")
        self.keys.chmod(0o600)
        self.token = self.sign("*", ["administer", "publish", "guide"])
        self.entries = ",".join(self.place(it)[1] for it in range(count))
        self.etcd_url = f"http://127.0.0.1:{2379 + 100 * first}"
        self.start_etcd()
        self.id = re.search(
            r"\d{6,}", world.must(PROGRAM, "catalog", "init", "--etcd", self.etcd_url)
        )[0]
        for relay in range(count):
            self.start_relay(relay)
        for relay in range(count):
            self.await_relay(relay)
        time.sleep(1.5)

    def place(self, relay=0):
        """The port for HTTP, and the address of the shard."""
        return 8100 + self.first + relay, f"127.0.0.1:{4400 + 10 * (self.first + relay)}"

    def connect(self, relay, timeout):
        return http.client.HTTPConnection("127.0.0.1", self.place(relay)[0], timeout=timeout)

    def start_etcd(self):
        urls = ",".join(
            [
                self.etcd_url,
                *(f"http://127.0.0.1:{2400 + self.first + it}" for it in range(self.count)),
            ]
        )
        self.etcd = self.world.start(
            "etcd",
            "etcd",
            "--data-dir",
            f"etcd-{self.first}",
            "--listen-client-urls",
            urls,
            "--advertise-client-urls",
            self.etcd_url,
            "--listen-peer-urls",
            f"http://127.0.0.1:{2380 + 100 * self.first}",
        )
        until("etcd serves", lambda: "ready to serve" in self.etcd.err())

    def start_relay(self, relay, **env):
        n = self.first + relay
        self.relays[relay] = self.world.start(
            f"relay{n}",
            PROGRAM,
            *self.settings,
            "relay",
            "--id",
            n,
            "--port",
            4400 + 10 * n,
            "--http-port",
            8100 + n,
            "--threads",
            1,
            "--keys",
            self.keys,
            "--recordings",
            f"disk-{n}",
            "--etcd",
            f"http://127.0.0.1:{2400 + n}",
            *self.more,
            **env,
        )

    def await_relay(self, relay):
        until(
            "the API answers",
            lambda: self.request("GET", "recordings?call=none", relay=relay)[0] == 200,
            60,
        )


class Serve(Service):
    def __init__(self, world, *more, settings=()):
        self.world, self.more = world, more
        self.settings = [word for it in settings for word in ("--set", it)]
        self.keys, self.entries = world.folder / "data/keys", "127.0.0.1:4433,127.0.0.1:4436"
        self.start()

    def start(self, waits=True):
        self.process = self.world.start(
            "serve",
            PROGRAM,
            *self.settings,
            "serve",
            "--data",
            "data",
            "--address",
            "127.0.0.1",
            "--keep-size",
            "--cores",
            16,
            *self.more,
        )

        def link():
            return re.search(r"#token=([\w.-]+)", self.process.out() + self.process.err())

        self.token = until("serve prints its link", link, 60, 0.02)[1]
        if waits:
            until(
                "the API answers", lambda: self.request("GET", "recordings?call=none")[0] == 200, 60
            )

    def connect(self, _relay, timeout):
        return http.client.HTTPSConnection(
            "127.0.0.1", 8443, timeout=timeout, context=ssl._create_unverified_context()
        )


def cut(*rules):
    """Drops the packets that match these rules of nftables, in this namespace. Without any it mends all."""
    text = "flush ruleset\ntable inet cut {\n chain in {\n  type filter hook input priority 0;\n"
    text += "".join(f"  {rule} drop\n" for rule in rules) + " }\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def unsigned(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


class Connection:
    """One WebSocket to one shard. A thread collects its messages."""

    def __init__(self, place, first):
        self.socket, self.mutex = (
            socket.create_connection(("127.0.0.1", place[0])),
            threading.Lock(),
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if place[0] == 8443:
            self.socket = ssl._create_unverified_context().wrap_socket(self.socket)
        self.socket.sendall(
            f"GET /ws?shard={place[1]} HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode()
        )
        self.file = self.socket.makefile("rb")
        need(b" 101 " in self.file.readline(), "no WebSocket")
        while self.file.readline().strip():
            pass
        self.messages, self.posts, self.arrivals, self.answers, self.voices = [], [], [], {}, []
        self.closed, self.room, self.ticket, self.token = (
            False,
            None,
            first.get("ticket"),
            first["token"],
        )
        self.page, self.turn, self.confirmed = int.from_bytes(os.urandom(3), "big"), 0, 0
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
                if head[0] & 15 == 9:
                    self.frame(data, 10)
                elif data[:2] == b"\0{":
                    self.on_message(json.loads(data[1:]))
                elif data[:2] == b"\1\x08":
                    self.voices.append(data)
                elif data[:2] in (b"\1\1", b"\1\x10", b"\1\x11"):
                    length = next(at for at, byte in enumerate(data[2:]) if byte < 128) + 1
                    number = sum(
                        (byte & 127) << 7 * at for at, byte in enumerate(data[2 : 2 + length])
                    )
                    self.arrivals.append((number, time.monotonic_ns() // 1000))
        except (OSError, IndexError, ValueError):
            pass
        self.closed = True

    def on_message(self, message):
        self.ticket = message.get("ticket", self.ticket)
        if message["type"] == "room":
            self.room = message
        elif message["type"] == "heard":
            self.posts.append(json.loads(message["post"]))
        elif message["type"] == "said":
            self.answers[message["turn"][1]] = message.get("refusal") or "confirmed"
        self.messages.append(message)

    def first(self, *types, seconds=4):
        """The first message of one of these types, or {}."""

        def find():
            return next((it for it in self.messages if it["type"] in types), None)

        return until("", find, seconds, 0.02, must=False) or {}

    def report(self):
        """Looks straight ahead, asks for the base only, and confirms the packets that have come."""

        def signed(it):
            return 2 * it if it >= 0 else -2 * it - 1

        now, arrivals = time.monotonic_ns() // 1000, self.arrivals[-30:]
        steps, tick, times = b"", now // 32, dict(arrivals)
        numbers = range(arrivals[0][0], arrivals[-1][0] + 1)[-300:] if arrivals else range(0)
        for number in numbers:
            step = times[number] // 32 - tick if number in times else None
            steps += unsigned(0 if step is None else 1 + signed(step))
            tick += step or 0
        feedback = unsigned(signed(now)) + unsigned(numbers.start) + unsigned(len(numbers)) + steps
        begin = b"" if arrivals else b"".join(map(unsigned, [1, 20_000_000, 1000, 0]))
        self.frame(
            bytes([1, 2, 1 if arrivals else 5])
            + feedback
            + bytes(5)
            + bytes([90, 90, 1, 0, 0])
            + begin
        )

    def keep_watching(self):
        while not self.closed:
            self.report()
            time.sleep(0.08)

    def say(self, text, to="everyone"):
        """Sends a message as the player does. It returns `confirmed`, a refusal, or `unconfirmed`."""
        self.turn += 1
        for _ in range(10):
            draft = json.dumps({"text": text, "to": to})
            self.send(
                {
                    "type": "say",
                    "turn": [self.page, self.turn],
                    "after": self.confirmed,
                    "draft": draft,
                }
            )
            if answer := until("", lambda: self.answers.get(self.turn), 1, 0.01, must=False):
                self.confirmed = self.turn if answer == "confirmed" else self.confirmed
                return answer
        return "unconfirmed"


def enter(place, call, token, name="Viewer", ticket=None, seconds=15, guide=False):
    """A viewer that is admitted, gets pictures and is in the room."""

    def assigned():
        entry = Connection(
            place,
            {
                "type": "join",
                "call": call,
                "token": token,
                "ticket": ticket,
                "newcomer": {"name": name},
            },
        )
        answer = entry.first("assignment", "refused", seconds=3)
        entry.close()
        return answer.get("type") == "assignment" and answer

    return follow(until(f"{name} is admitted", assigned, seconds), call, token, name, guide)


def follow(answer, call, token, name, guide=False):
    """Goes to the edge of an assignment, as the player does."""
    edge = answer["endpoints"][0]
    viewer = Connection(
        (edge["web"]["http_port"], edge["address"]),
        {"type": "join", "call": call, "token": token, "ticket": answer["ticket"]},
    )
    viewer.relay, viewer.assignment = edge["relay"], answer
    threading.Thread(target=viewer.keep_watching, daemon=True).start()
    viewer.send({"type": "presence", "name": name, "guide": guide})
    until(f"{name} is in the room", lambda: viewer.arrivals and viewer.room, 10)
    return viewer
