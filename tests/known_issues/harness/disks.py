"""Relays whose disks, archive and logs a test can reach into."""

import collections
import functools
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

from harness.common import PROGRAM, need

ETCD = os.environ.get("ETCD_PROGRAM", "etcd")
VERBOSE = "--verbose" in sys.argv
HEAD = struct.Struct(">4sIIIIII")  # See "On disk" in docs/dev/recorder.md.
UNIT = struct.Struct(">QHIBqII")
MANIFEST = 0xFFFFFFFF
CRC_STEPS = [
    functools.reduce(lambda it, _: it >> 1 ^ 0x82F63B78 * (it & 1), range(8), byte)
    for byte in range(256)
]
FOLDER_ARCHIVE = "--archive archive --trust-archive-disk"
SMALL = "--synthetic walk --grid 4x2 --top-mbps 1 --record"
BEGAN = time.monotonic()


def option(name, default):
    """The value of --name=VALUE on the command line."""
    given = [it.split("=", 1)[1] for it in sys.argv if it.startswith(f"--{name}=")]
    return type(default)(given[-1]) if given else default


def note(text):
    print(f"[{time.monotonic() - BEGAN:6.1f}] {text}", flush=True)


def comes_true(holds, seconds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def wait_for(what, holds, seconds=40):
    need(comes_true(holds, seconds), f"it never came true that {what}")


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def count(runs):
    """The size of a set of frames as JSON has it."""
    return sum(end - first for first, end in runs)


def records_in(path):
    """Each record of a fetched file or a log, as (offset, frame, body)."""
    data, at = pathlib.Path(path).read_bytes(), 0
    while at + HEAD.size <= len(data) and data[at : at + 4] == b"Pan1":
        _, frame, length, *_ = HEAD.unpack_from(data, at)
        yield at, frame, data[at + HEAD.size : at + HEAD.size + length]
        at += HEAD.size + length


def crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC_STEPS[(value ^ byte) & 255] ^ value >> 8
    return value ^ 0xFFFFFFFF


def renumbered(body, take):
    """The record of a frame, as another take's."""
    body, at = bytearray(body), 0
    while at < len(body):
        _, _, frame, _, _, size, _ = UNIT.unpack_from(body, at)
        body[at : at + 8], at = take.to_bytes(8, "big"), at + UNIT.size + size
    head = HEAD.pack(b"Pan1", frame, len(body), 0, 0, crc32c(body), 0)[:-4]
    return head + crc32c(head).to_bytes(4, "big") + body


def listens(port, host="127.0.0.1"):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


class Replay:
    """A viewer of a recording, by WebSocket, as docs/dev/protocol.md has it. It reads only what the relay says of the time line."""

    def __init__(self, cluster, call, recording):
        host = cluster.host(min(cluster.relays))
        join = {
            "version": 5,
            "type": "join",
            "call": call,
            "token": cluster.env.get("PANORELAY_TOKEN", ""),
            "replay": {"recording": recording},
        }
        self.outline, self.refusal, self.outline_bytes = None, None, 0
        with (
            socket.create_connection((host, 8080), timeout=20) as link,
            link.makefile("rb") as file,
        ):
            upgrade = f"Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13"
            link.sendall(
                f"GET /ws?shard={host}:4433 HTTP/1.1\r\nHost: {host}\r\n{upgrade}\r\n\r\n".encode()
            )
            need(b" 101 " in file.readline(), "the relay gave no WebSocket")
            while file.readline().strip():
                pass
            data = b"\0" + json.dumps(join).encode()
            link.sendall(
                (
                    bytes([130, 128 | len(data)])
                    if len(data) < 126
                    else struct.pack(">BBH", 130, 254, len(data))
                )
                + bytes(4)
                + data
            )
            while not self.outline and not self.refusal and len(head := file.read(2)) == 2:
                size = {126: 2, 127: 8}.get(head[1])
                data = file.read(int.from_bytes(file.read(size), "big") if size else head[1])
                message = json.loads(data[1:]) if data[:2] == b"\0{" else {}
                self.outline, self.outline_bytes = message.get("outline"), len(data)
                self.refusal = message.get("detail") if message.get("type") == "refused" else None

    def frames(self):
        """How many frames it can play."""
        return sum(count(it["saved"]) for it in self.outline["takes"]) if self.outline else 0


class Camera:
    """A running `panorelay publish`."""

    def __init__(self, child, log):
        self.child, self.log = child, log

    def said(self):
        return self.log.read_text()

    def take(self):
        wait_for("the camera names its take", lambda: "Publishing take" in self.said())
        return int(re.search(r"Publishing take (\d+)", self.said())[1])

    def wait(self, timeout=120):
        status = self.child.wait(timeout)
        if VERBOSE:
            note(f"publish exited with {status}:\n{self.said()}")
        return status

    def kill(self):
        self.child.kill()
        return self.wait()


class Cluster:
    """Relay N listens on 127.0.0.(10+N), and keeps its recordings in the folder N. Clients are at 127.0.0.1."""

    def __init__(self, folder):
        self.folder = pathlib.Path(folder)
        self.relays, self.members, self.etcds, self.children, self.mounts, self.cameras = (
            {},
            {},
            {},
            [],
            [],
            0,
        )
        self.flags, self.etcd_flags, self.own_flags, self.own_env = "", "", {}, {}
        self.env = {
            key: value
            for key, value in os.environ.items()
            if not re.match("PANORELAY|AWS_|ETCD|.*_PROXY$", key.upper())
        }
        self.env.update(
            HOME=str(folder), XDG_STATE_HOME=str(self.folder / "state"), TMPDIR=str(folder)
        )

    def host(self, number):
        return f"127.0.0.{10 + number}"

    def launch(self, words, env=None, **streams):
        child = subprocess.Popen(
            words,
            cwd=self.folder,
            text=True,
            env={**self.env, **(env or {})},
            start_new_session=True,
            **streams,
        )
        self.children.append(child)
        return child

    def found(self, members=1):
        """Starts etcd with the settings of deploy/etcd.env, and founds the cluster. Member N is at 127.0.1.(1+N)."""
        self.etcd_size = members
        self.etcd_urls = ",".join(f"http://127.0.1.{1 + n}:2379" for n in range(members))
        self.membership = f"--etcd {self.etcd_urls}"
        self.start_etcd(*range(members))
        said = []
        wait_for(
            "the cluster is founded",
            lambda: (
                said.append(self.command(f"catalog init {self.membership}")) or said[-1][0] == 0
            ),
        )
        self.id = re.search(r"\d{6,}", said[-1][1])[0]

    def start_etcd(self, *numbers, state="new"):
        peers = ",".join(f"m{n}=http://127.0.1.{1 + n}:2380" for n in range(self.etcd_size))
        for n in numbers:
            url, peer = f"http://127.0.1.{1 + n}:2379", f"http://127.0.1.{1 + n}:2380"
            words = f"--name m{n} --data-dir etcd-{n} --listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer}"
            words += f" --initial-advertise-peer-urls {peer} --initial-cluster {peers} --initial-cluster-state {state}"
            words += f" --heartbeat-interval 40 --election-timeout 400 --pre-vote {self.etcd_flags}"
            with open(self.folder / f"etcd-{n}.log", "a") as log:
                self.etcds[n] = self.launch([ETCD, *words.split()], stdout=log, stderr=log)
        wait_for("etcd listens", lambda: all(listens(2379, f"127.0.1.{1 + n}") for n in numbers))

    def etcdctl(self, words, member=None):
        urls = self.etcd_urls if member is None else self.etcd_urls.split(",")[member]
        command = ["etcdctl", f"--endpoints={urls}", *words.split()]
        return subprocess.run(
            command,
            cwd=self.folder,
            env={**self.env, "ETCDCTL_API": "3"},
            capture_output=True,
            text=True,
        ).stdout

    def start(self, *numbers):
        for n in numbers:
            command = f"relay --id {n} --listen {self.host(n)} --threads 1 --recordings {n} {self.membership} {self.flags}"
            with open(self.folder / f"relay-{n}.log", "a") as log:
                words = [PROGRAM, *command.split(), *self.own_flags.get(n, "").split()]
                self.relays[n] = self.launch(
                    words, self.own_env.get(n), stdout=subprocess.PIPE, stderr=log
                )
        for n in numbers:
            line = self.relays[n].stdout.readline()
            need(line, f"relay {n} did not start: {last_line(self.log(n))}")
            self.members[n] = json.loads(line)

    def start_all(self, relays=3, zones=""):
        """`zones` has a letter for each relay."""
        for n, zone in enumerate(zones):
            self.own_flags[n] = f"{self.own_flags.get(n, '')} --zone {zone}"
        self.start(*range(relays))
        wait_for("all relays are up and the recordings are safe", self.is_safe)

    def log(self, number):
        return (self.folder / f"relay-{number}.log").read_text()

    def kill(self, *numbers, how=signal.SIGKILL):
        relays = [self.relays.pop(n) for n in numbers]
        for relay in relays:
            relay.send_signal(how)
        return [relay.wait(120) for relay in relays]

    def entries(self, through=None, port=4433):
        return ",".join(f"{self.host(n)}:{port}" for n in through or list(self.members))

    def command(self, command, env=None, timeout=120):
        """A command's exit status, and all that it printed."""
        child = self.launch(
            [PROGRAM, *command.split()], env, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        out, err = child.communicate(timeout=timeout)
        self.children.remove(child)
        if VERBOSE and "--json" not in command:
            note(f"`{command}` exited with {child.returncode}:\n{(out + err)[-1500:]}".strip())
        return child.returncode, out or err if "--json" in command else out + err

    def run(self, command, through=None, **options):
        return self.command(f"{command} --relay {self.entries(through)}", **options)

    def api(self, method, path, body=None, timeout=60):
        """The status and the JSON of an answer from the first relay that runs."""
        data = None if body is None else json.dumps(body).encode()
        headers = {
            "Content-Type": "application/json",
            "Authorization": f"Bearer {self.env.get('PANORELAY_TOKEN', '')}",
        }
        request = urllib.request.Request(
            f"http://{self.host(min(self.relays))}:8080{path}", data, headers, method=method
        )
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=timeout
            )
        except urllib.error.HTTPError as error:
            answer = error
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] in (b"{", b"[") else text

    def use_keys(self):
        """Gives the cluster a key, which the API needs, and every command a token."""
        (self.folder / "keys").write_text(self.command("key")[1])
        self.env["PANORELAY_KEYS"] = "keys"
        self.env["PANORELAY_TOKEN"] = self.command(
            "token --call * --right publish,watch,guide,read,administer,monitor --valid 8h"
        )[1].strip()

    def status(self):
        said = self.command(f"status --json --http {self.entries(list(self.relays), 8080)}")[1]
        return json.loads(said) if said.startswith("{") else {}

    def is_safe(self):
        status = self.status()
        ready = [it for it in status.get("relays", []) if it["health"] == "ready"]
        return status.get("recordings_are_safe") and len(status["catalog"]["up"]) == len(
            ready
        ) == len(self.relays)

    def publish(self, flags="", call="hall", env=None, source=SMALL, through=None):
        self.cameras += 1
        log = self.folder / f"camera-{call}-{self.cameras}.log"
        with open(log, "w") as out:
            words = [
                PROGRAM,
                *f"publish --call {call} {source} {flags} --relay {self.entries(through)}".split(),
            ]
            return Camera(self.launch(words, env, stdout=out, stderr=out), log)

    def record(self, seconds, flags="", **options):
        """Records a take of which every frame is saved. Returns its camera."""
        camera = self.publish(f"--duration-s {seconds} {flags}", **options)
        need(camera.wait() == 0, f"the camera failed: {last_line(camera.said())}")
        return camera

    def add_past(self, archive, calls):
        """Stands in for weeks of recording, since a call may begin only one take a second. It records one take of one frame, writes
        copies of that into the folder of the archive, and has the catalog rebuilt. `calls` gives each call's recordings, each a list of take numbers."""
        self.record(
            0.03, call="seed", source="--synthetic still --grid 2x1 --top-mbps 0.01 --record=top"
        )
        root = self.folder / archive
        wait_for(
            "the take is in the archive",
            lambda: any(
                json.loads(it.read_text())["ended"] for it in root.glob("manifests/seed/*/*.json")
            ),
        )
        wait_for("its frames are too", lambda: list(root.glob("frames/seed/*/*.panorec")))
        body = next(records_in(min(root.glob("frames/seed/*/*.panorec"))))[2]
        seed, camera = (
            self.takes("seed")[0]["account"]["manifest"],
            next(root.glob("frames/seed/*")).name.split("-")[1],
        )
        seed.pop("archived")
        numbers = [
            (call, recording[0], take)
            for call, recordings in calls.items()
            for recording in recordings
            for take in recording
        ]
        for call, first, take in numbers:
            manifest = {
                **seed,
                "call": call,
                "take": {**seed["take"], "id": take},
                "visit": {**seed["visit"], "id": first},
                "stream": [take >> 32, take & MANIFEST],
            }
            manifest.update(
                saved=[[0, 1]],
                saved_by_level=[0, 0, 0, 1],
                settled=1,
                ended=1,
                rank=take,
                began_ms=take,
                heard_ms=take + 100,
            )
            text = json.dumps(manifest).encode()
            for kind, name, data in (
                ("manifests", f"{1:010}-{crc32c(text):08x}.json", text),
                ("frames", f"{0:010}-{1:010}.panorec", renumbered(body, take)),
            ):
                (root / kind / call / f"{take}-{camera}").mkdir(parents=True)
                (root / kind / call / f"{take}-{camera}" / name).write_bytes(data)
        need(
            self.command(f"catalog rebuild {self.membership}")[0] == 0, "the rebuild did not begin"
        )

        def retired():
            return json.loads(
                self.etcdctl("get --prefix /panorelay/catalog/retired/ --limit 1 -w json") or "{}"
            ).get("count", 0)

        wait_for("the catalog has those takes", lambda: retired() >= len(numbers), 150)
        wait_for("the recordings are safe", self.is_safe)

    def takes(self, flags="", through=None):
        """The rows of `recording list --json`."""
        said = self.run(f"recording list --json {flags}", through)[1]
        return json.loads(said)["takes"] if said.startswith("{") else []

    def close(self):
        for child in list(self.children):
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])


def main(case):
    """Runs `case(cluster)`, which returns whether the bug is there, and a line that says what it saw."""
    if not os.environ.get("IN_OWN_NETWORK"):
        flags = "-nm" if os.geteuid() == 0 else "-rnm"
        os.execvpe(
            "unshare",
            ["unshare", flags, sys.executable, "-B", *sys.argv],
            {**os.environ, "IN_OWN_NETWORK": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        # In memory, so that a disk which other work keeps busy does not slow etcd.
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "tmpfs", folder], check=True
        )
        cluster = Cluster(folder)
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            is_there, line = case(cluster)
            status, line = int(bool(is_there)), f"{'BUG' if is_there else 'OK'}: {line}"
        except Exception as error:
            traceback.print_exc()
            status, line = 2, f"COULD NOT SET UP: {last_line(str(error))}"
        finally:
            cluster.close()
            if VERBOSE:
                for n in cluster.members:
                    note(f"relay {n} logged:\n" + "\n".join(cluster.log(n).splitlines()[-12:]))
            if option("keep", ""):
                os.makedirs(option("keep", ""), exist_ok=True)
                for log in cluster.folder.glob("*.log"):
                    shutil.copy(log, option("keep", ""))
            subprocess.run(["umount", "-l", folder])
    print(line)
    sys.exit(status)


Unit = collections.namedtuple("Unit", "track frame is_keyframe payload")
Sequence = collections.namedtuple("Sequence", "level columns rows")


def film(cluster, graph, seconds, name="input.mkv"):
    """Writes a lossless video from a graph of ffmpeg's filters."""
    words = [
        "ffmpeg",
        "-v",
        "error",
        "-y",
        "-filter_complex",
        graph,
        "-t",
        str(seconds),
        "-pix_fmt",
        "yuv420p",
    ]
    subprocess.run(
        [*words, "-c:v", "libx264", "-preset", "ultrafast", "-qp", "0", cluster.folder / name],
        check=True,
    )
    return name


def start(cluster):
    cluster.found()
    cluster.start_all()


def units_of(cluster, source, call="hall"):
    """Publishes and records a video, and returns every unit of pictures that the relays have of it."""
    camera = cluster.publish(call=call, source=f"{source} --keep-size --record=top")
    need(camera.wait(200) == 0, f"the camera failed: {last_line(camera.said())}")
    status, said = cluster.run(f"recording fetch {call} --out {call}.panorec")
    need(status == 0, f"the fetch failed: {last_line(said)}")
    units = []
    for _, frame, body in records_in(cluster.folder / f"{call}.panorec"):
        at = 0
        while frame != MANIFEST and at < len(body):
            _, track, number, _, _, size, _ = UNIT.unpack_from(body, at)
            payload, at = body[at + UNIT.size : at + UNIT.size + size], at + UNIT.size + size
            if payload.startswith(b"\0\0\0\1"):
                units.append(Unit(track, number, payload[4] & 31 == 7, payload))
    (cluster.folder / f"{call}.panorec").unlink()
    need(units, "the recording has no pictures")
    return units


def sequence_of(keyframe):
    """The level and the size in macroblocks that a keyframe declares. It reads sets without scaling matrices."""
    data = re.sub(b"\0\0\3", b"\0\0", keyframe.payload[5:60])
    bits = iter("".join(f"{byte:08b}" for byte in data[3:]))

    def read(count):
        return int("0" + "".join(next(bits) for _ in range(count)), 2)

    def number():
        zeros = 0
        while not read(1):
            zeros += 1
        return (1 << zeros) - 1 + read(zeros)

    number()
    if data[0] >= 100:
        number(), number(), number(), read(2)
    number()
    if number() == 0:
        number()
    number(), read(1)
    return Sequence(data[2], number() + 1, number() + 1)


def with_sequences(units):
    """Each unit with what its keyframe declares."""
    latest = {}
    for unit in units:
        if unit.is_keyframe:
            latest[unit.track] = sequence_of(unit)
        if unit.track in latest:
            yield unit, latest[unit.track]
