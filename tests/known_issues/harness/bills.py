"""A cluster whose events are read as a back end reads them."""

import asyncio
import contextlib
import json
import os
import pathlib
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import uuid

from harness.common import PROGRAM, S3S_FS, kill, listens, need, request, wait

CAMERA = "--synthetic walk --grid 4x2 --top-mbps 0.5"
children, began = [], time.monotonic()


def main(case, seconds=230):
    """Runs `case` in a temporary folder and in namespaces of its own. It returns (is_bug, what it saw)."""
    if "IN_NAMESPACE" not in os.environ:
        # The namespace of processes ends with this script, and so nothing that it has started is left.
        flags = ["-nmpf" if os.geteuid() == 0 else "-rnmpf", "--mount-proc", "--kill-child"]
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, "-B", *sys.argv],
            {**os.environ, "IN_NAMESPACE": "1"},
        )
    for name in list(os.environ):
        if name.startswith(("PANORELAY", "AWS_", "ETCD", "RUST_")) or name.lower().endswith(
            "_proxy"
        ):
            del os.environ[name]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True
    )  # faketime names files there by the ids of processes.
    folder = tempfile.mkdtemp(prefix="bills-")
    os.chdir(folder)
    os.environ.update(HOME=folder, TMPDIR=folder, XDG_STATE_HOME=folder + "/state", ETCDCTL_API="3")
    for number in signal.SIGALRM, signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda *_: need(False, "out of time"))
    signal.alarm(seconds)
    try:
        is_bug, saw = case()
        status, saw = int(bool(is_bug)), ("BUG: " if is_bug else "OK: ") + saw
    except Exception as error:
        traceback.print_exc()
        status, saw = 2, f"NO CASE: {error}"
    signal.alarm(0)
    for child in list(children):
        kill(child)
    if "KEEP" in os.environ:
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(" ".join(saw.split()), flush=True)
    os._exit(status)


def spawn(words, log="log", env=None, **more):
    streams = {
        "stdin": subprocess.DEVNULL,
        "stdout": subprocess.PIPE,
        "stderr": open(log, "a"),
        **more,
    }
    child = subprocess.Popen(words, text=True, env={**os.environ, **(env or {})}, **streams)
    children.append(child)
    return child


def run(command, env=None, program=None, timeout=100, before=()):
    """Runs `panorelay COMMAND`, and returns its status, its output and its errors."""
    child = spawn([*before, program or PROGRAM, *command.split()], env=env, stderr=subprocess.PIPE)
    out, err = child.communicate(timeout=timeout)
    children.remove(child)
    return child.returncode, out.strip(), err.strip()


def until(what, test, seconds=40):
    return need(wait(test, seconds), f"waited in vain until {what}")


class Bucket:
    """s3s-fs, whose buckets are the folders in s3."""

    flags = "--archive s3://bucket/recordings --trust-archive-disk"
    env = {
        "AWS_ENDPOINT": "http://127.0.0.1:9100",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "id",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }

    def __init__(self):
        os.makedirs("s3/bucket", exist_ok=True)
        self.start()

    def start(self):
        self.process = spawn(
            [
                S3S_FS,
                *[
                    "--host",
                    "127.0.0.1",
                    "--port",
                    "9100",
                    "--access-key",
                    "id",
                    "--secret-key",
                    "secret",
                    "s3",
                ],
            ],
            stdout=subprocess.DEVNULL,
        )
        until("the S3 server listens", lambda: listens(9100))

    def stop(self):
        kill(self.process)


class Etcd:
    """An etcd of one member."""

    def __init__(self, folder="etcd", port=2379):
        self.folder, self.url, self.peer = (
            folder,
            f"http://127.0.0.1:{port}",
            f"http://127.0.0.1:{port + 1}",
        )
        self.identity = f"--data-dir {folder} --name one --initial-cluster one={self.peer} --initial-advertise-peer-urls {self.peer}"
        self.start()

    def start(self):
        urls = f"--listen-client-urls {self.url} --advertise-client-urls {self.url} --listen-peer-urls {self.peer}"
        self.process = spawn(f"etcd {self.identity} {urls}".split(), self.folder + ".log")
        until("etcd answers", lambda: self.ctl("get x").returncode == 0)

    def stop(self):
        kill(self.process)

    def ctl(self, command):
        return subprocess.run(
            f"etcdctl --endpoints {self.url} {command}".split(),
            capture_output=True,
            text=True,
            errors="replace",
        )


class Owner:
    """What the owner of a cluster or of `serve` does, by the API and the commands."""

    def must(self, method, path, body=None, seconds=40, **more):
        """A request that must succeed. It is sent again after a 503, as the guide says."""
        key, last = str(uuid.uuid4()), []
        wait(
            lambda: (
                last.append(self.api(method, path, body, key=key, **more))
                or last[-1][0] not in (0, 503)
            ),
            seconds,
        )
        need(last[-1][0] // 100 == 2, f"{method} {path} got {last[-1]}")
        return last[-1][1]

    def run(self, command, program=None, **more):
        return run(command, self.variables(), program or self.program, **more)

    def record(self, call, seconds=2, flags="--record", **more):
        """Publishes a take, and returns its number and how many frames the camera was told are saved."""
        status, out, err = self.run(
            f"publish --call {call} {CAMERA} {flags} --duration-s {seconds}", **more
        )
        need(status == 0, f"the camera failed: {out} {err}")
        return int(re.search(r"take (\d+)", out + err)[1]), int(
            (re.findall(r"(\d+) saved", err + out) or [0])[-1]
        )

    def start_run(self, command, **variables):
        """Starts `panorelay COMMAND`, and leaves it running."""
        return spawn(
            [PROGRAM, *command.split()],
            "clients.log",
            {**self.variables(), **variables},
            stdout=subprocess.DEVNULL,
        )

    def kinds(self, call):
        return [it["type"] for it in (self.events(call) or [[]])[0]]

    def recordings(self, call):
        return self.must("GET", f"recordings?call={call}")["recordings"]

    def events(self, call=None, **more):
        """All events and whether any page says `may_be_short`, or None if a page fails for 10 s."""
        found, is_short, after = [], False, ""
        while True:

            def ask():
                return self.api(
                    "GET", "events?limit=1000" + (f"&call={call}" if call else "") + after, **more
                )

            if not (page := wait(lambda: (it := ask())[0] == 200 and it[1], 10)):
                return None
            found, is_short = found + page["events"], is_short or page.get("may_be_short", False)
            if not page["next"]:
                return found, is_short
            after = f"&after={page['next']}"


class Cluster(Owner):
    """Relays with keys, founded as the guide says. Relay n keeps its recordings in NAME/n."""

    def __init__(
        self,
        ids,
        etcd=None,
        name="main",
        base=4000,
        flags=lambda n: "",
        env=None,
        program=None,
        edges=(),
    ):
        self.edges = edges  # These keep no recordings, and have NAME/n as their state folder.
        self.etcd, self.name, self.base, self.flags, self.env, self.program = (
            etcd,
            name,
            base,
            flags,
            env,
            program,
        )
        self.relays, self.lines, self.before = {}, {}, lambda n: []
        os.makedirs(name, exist_ok=True)
        pathlib.Path(f"{name}/keys").write_text(run("key")[1] + "\n")
        self.new_token()
        need(self.catalog("init")[0] == 0, "`catalog init` failed")
        self.start(*ids)

    def new_token(self):
        self.token = run(
            f"token --keys {self.name}/keys --call * --right publish,watch,guide,administer --valid 90days"
        )[1]

    def folder(self, n):
        return f"{self.name}/{n}"

    def port(self, n):
        return self.base + 10 * n

    def place(self):
        return (
            f"--etcd {self.etcd.url} --cluster {self.name}"
            if self.etcd
            else f"--catalog {self.name}/catalog"
        )

    def catalog(self, command):
        return run(f"catalog {command} {self.place()}")

    def start(self, *ids, program=None):
        members = pathlib.Path(f"{self.name}/members")
        for n in ids:
            flags = f"relay --id {n} --port {self.port(n)} --http-port {self.port(n)} --threads 1 --keys {self.name}/keys"
            flags += f" {self.flags(n)} {self.place()}" + f" --recordings {self.folder(n)}" * (
                n not in self.edges
            )
            env = {
                **(self.env or {}),
                **({"STATE_DIRECTORY": os.path.abspath(self.folder(n))} if n in self.edges else {}),
            }
            if not self.etcd:
                members.touch()
                flags += f" --members {members}"
            relay = spawn(
                [*self.before(n), program or self.program or PROGRAM, *flags.split()],
                f"{self.name}/{n}.log",
                env,
            )
            need(line := relay.stdout.readline(), f"relay {n} did not start: {self.log(n)[-500:]}")
            self.relays[n], self.lines[n] = relay, line
        self.write_members()

    def write_members(self):
        if not self.etcd:
            pathlib.Path(f"{self.name}/list").write_text("".join(self.lines.values()))
            os.replace(f"{self.name}/list", f"{self.name}/members")

    def log(self, n):
        return pathlib.Path(f"{self.name}/{n}.log").read_text(errors="replace")

    def kill(self, *ids):
        for n in ids:
            relay = self.relays.pop(n)
            relay.kill()
            relay.wait()

    def stop(self, *ids):
        """Sends SIGTERM to them all, and returns their exit statuses."""
        relays = [self.relays.pop(n) for n in ids]
        for relay in relays:
            relay.terminate()
        return [relay.wait(90) for relay in relays]

    def variables(self):
        addresses = ",".join(f"127.0.0.1:{self.port(n)}" for n in list(self.relays))
        return {
            "PANORELAY_RELAY": addresses,
            "PANORELAY_HTTP": addresses,
            "PANORELAY_TOKEN": self.token,
        }

    def status(self):
        status, out, _ = self.run("status --json")
        return json.loads(out) if out.startswith("{") else {}

    def is_safe(self):
        return self.status().get("recordings_are_safe")

    def await_safe(self, seconds=50):
        need(
            wait(self.is_safe, seconds),
            f"`status` does not say that the recordings are safe: {self.run('status')}",
        )

    def api(self, method, path, body=None, key=None, relay=None, token=None):
        port = self.port(relay or min(self.relays, default=1))
        return request(
            f"http://127.0.0.1:{port}/api/{path}", method, body, token or self.token, key
        )


class Viewer:
    """A viewer on a WebSocket, as docs/dev/protocol.md describes it. It takes part in a call, and asks for no video."""

    @staticmethod
    async def dial(port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(
            (
                f"GET /ws?shard=127.0.0.1:{port} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
            ).encode()
        )
        if b" 101 " not in await reader.readuntil(b"\r\n\r\n"):
            raise ConnectionError("no WebSocket")
        return reader, writer

    def write(self, payload):
        size = (
            bytes([128 | len(payload)])
            if len(payload) < 126
            else b"\xfe" + struct.pack(">H", len(payload))
        )
        self.writer.write(b"\x82" + size + bytes(4) + payload)

    def say(self, **message):
        self.write(b"\0" + json.dumps(message).encode())

    async def message(self):
        while True:
            kind, size = await self.reader.readexactly(2)
            size = (
                size
                if size < 126
                else int.from_bytes(await self.reader.readexactly(2 if size == 126 else 8), "big")
            )
            payload = await self.reader.readexactly(size)
            if kind & 15 == 2 and payload[0] == 0:
                return json.loads(payload[1:])

    async def join(self, port, call, token):
        """Gets a ticket at one relay, and takes its place there."""
        while True:
            self.reader, self.writer = await self.dial(port)
            self.say(type="join", version=5, call=call, token=token)
            while (answer := await self.message())["type"] not in ("assignment", "refused"):
                pass
            self.writer.close()
            if answer["type"] == "assignment":
                break
            await asyncio.sleep(0.5)
        self.reader, self.writer = await self.dial(port)
        self.say(type="join", version=5, call=call, token=token, ticket=answer["ticket"])
        self.tasks = [asyncio.create_task(self.report()), asyncio.create_task(self.listen())]
        return self

    async def report(self):
        while not self.writer.is_closing():
            sent, digits = 2 * int((time.monotonic() - began) * 1e6), b""
            while sent >= 128:
                sent, digits = sent >> 7, digits + bytes([sent & 127 | 128])
            self.write(
                bytes([1, 2, 0]) + digits + bytes([sent, 0, 0, 0, 0, 0, 0, 0, 90, 90, 0, 0, 0])
            )
            await asyncio.sleep(0.5)

    async def listen(self):
        with contextlib.suppress(OSError):
            while await self.reader.read(65536):
                pass
        self.writer.close()
