#!/usr/bin/env python3
"""Measures the delay from a camera's push to a native viewer, and the threads that tiling takes.

Run it from the project's root, with the program in $PANORELAY. It is the camera itself, and sends
each picture and each packet of sound at its timestamp. So the figure has neither the camera's
encoder, nor a network, nor the viewer's decoder and screen. It needs ffmpeg, and libsrt for SRT.
Viewers report once a second, so the figure is good to about half a frame.
"""

import argparse
import ctypes
import ctypes.util
import heapq
import itertools
import json
import os
import re
import signal
import socket
import statistics
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

PROGRAM = os.environ.get("PANORELAY", "target/release/panorelay")
CLIP_PICTURES = 120
# Each codec's Mbit/s at 8K, and how a camera codes it: one slice, no B-frames, closed groups.
CODECS = {
    "h264": (100, "libx264 -preset veryfast -bf 0 -g 60 -sc_threshold 0"),
    "hevc": (
        60,
        "libx265 -preset ultrafast -x265-params log-level=error:bframes=0:keyint=60:open-gop=0"
        ":scenecut=0:repeat-headers=1:frame-threads=6:wpp=0",
    ),
}
SOUND = "-f lavfi -i anoisesrc=r=48000:a=0.1"
# When it is due in seconds, whether it begins a picture, and its bytes.
Packet = tuple[float, bool, bytes]
# When a viewer reported, and what.
Sample = tuple[float, dict[str, Any]]
# When a frame was on show, in seconds, and how many milliseconds after its push.
Delay = tuple[float, float]


def make_clip(clip: Path, codec: str, width: int) -> None:
    mbps, encoder = CODECS[codec]
    rate = f"{mbps * (width / 7680) ** 1.5:.0f}M"
    paint = f"cargo run -q -p panorelay-media --example hall -- {width} {CLIP_PICTURES}"
    encode = (
        f"ffmpeg -y -v error -f rawvideo -pix_fmt yuv420p -s {width}x{width // 2} -r 30 -i - "
        f"-c:v {encoder} -b:v {rate} -maxrate {rate} -bufsize {rate} -f mp4"
    )
    clip.parent.mkdir(parents=True, exist_ok=True)
    with subprocess.Popen(paint.split(), stdout=subprocess.PIPE) as painter:
        subprocess.run([*encode.split(), f"{clip}.part"], stdin=painter.stdout, check=True)
    if painter.returncode:
        raise SystemExit("the hall could not be painted")
    os.rename(f"{clip}.part", clip)


def track_of(path: Path) -> tuple[str, bytes, list[tuple[bool, bytes]]]:
    """The codec of an MP4's first track, its setup, and its packets after whether each is a key."""
    probe = ["ffprobe", "-v", "error", "-select_streams", "0", "-of", "json", "-show_entries"]
    said = subprocess.check_output([*probe, "stream=codec_name,extradata", "-show_data", path])
    stream = json.loads(said)["streams"][0]
    setup = bytes.fromhex("".join(line[10:49] for line in stream["extradata"].splitlines()))
    places = json.loads(subprocess.check_output([*probe, "packet=pos,size,flags", path]))
    data = path.read_bytes()
    packets = [
        ("K" in it["flags"], data[int(it["pos"]) : int(it["pos"]) + int(it["size"])])
        for it in places["packets"]
    ]
    return stream["codec_name"], setup, packets


class Rtmp:
    """A camera's end of RTMP. ffmpeg before 6.1 cannot send HEVC that way."""

    CHUNK_BYTES = 4096

    def __init__(self, clip: Path, fps: int, pictures: int, folder: Path):
        sound = folder / "sound.mp4"
        make = f"ffmpeg -y -v error {SOUND} -t 4 -ac 2"
        subprocess.run([*make.split(), sound], stdin=subprocess.DEVNULL, check=True)
        (codec, setup, shots), (_, sound_setup, sounds) = track_of(clip), track_of(sound)
        number = {"h264": 7, "hevc": 12}[codec]

        def video(at_s: float, is_key: bool, kind: int, data: bytes) -> Packet:
            head = bytes([(0x10 if is_key else 0x20) | number, kind, 0, 0, 0])
            return at_s, kind == 1, self.message(9, at_s, head + data)

        def audio(at_s: float, kind: int, data: bytes) -> Packet:
            return at_s, False, self.message(8, at_s, bytes([0xAF, kind]) + data)

        seen = zip(range(pictures), itertools.cycle(shots))
        heard = zip(range(pictures * 48000 // (1024 * fps)), itertools.cycle(sounds))
        self.packets: Iterator[Packet] = itertools.chain(
            [video(0, True, 0, setup), audio(0, 0, sound_setup)],
            heapq.merge(
                (video(nth / fps, is_key, 1, data) for nth, (is_key, data) in seen),
                (audio(nth * 1024 / 48000, 1, data) for nth, (_, data) in heard),
            ),
        )

    def message(self, kind: int, at_s: float, body: bytes) -> bytes:
        head = round(at_s * 1000).to_bytes(3, "big") + len(body).to_bytes(3, "big")
        chunks = (body[at : at + self.CHUNK_BYTES] for at in range(0, len(body), self.CHUNK_BYTES))
        return b"\3" + head + struct.pack("<BI", kind, 1) + b"\xc3".join(chunks)

    def connect(self, host: str, port: int, key: str) -> None:
        def text(words: str) -> bytes:
            return struct.pack(">BH", 2, len(words)) + words.encode()

        self.socket = socket.create_connection((host, port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send(b"\3" + bytes(1536))
        self.send(self.socket.recv(1 + 2 * 1536, socket.MSG_WAITALL)[1:1537])
        self.send(self.message(1, 0, struct.pack(">I", self.CHUNK_BYTES)))
        for name, rest in [
            ("connect", b"\3\0\3app" + text("live") + b"\0\0\x09"),
            ("createStream", b"\5"),
            ("publish", b"\5" + text(key) + text("live")),
        ]:
            self.send(self.message(20, 0, text(name) + struct.pack(">Bd", 0, 1) + rest))
        answers = b""
        while b"Publish.Start" not in answers:
            if not (more := self.socket.recv(4096)):
                raise SystemExit(f"the ingest refuses: {answers[-200:]!r}")
            answers += more

    def send(self, data: bytes) -> None:
        self.socket.sendall(data)

    def close(self) -> None:
        self.socket.shutdown(socket.SHUT_WR)


class Srt:
    """A camera's end of SRT. It sends the end of each picture at once, in a short datagram."""

    DATAGRAM_BYTES = 7 * 188
    STREAM_ID_OPTION = 46

    def __init__(self, clip: Path, fps: int, pictures: int, folder: Path):
        names = map(ctypes.util.find_library, ["srt", "srt-gnutls", "srt-openssl"])
        self.library = ctypes.CDLL(next(filter(None, names), "libsrt.so"))
        self.library.srt_startup()
        self.socket = self.library.srt_create_socket()
        before = f"ffmpeg -nostdin -v fatal -itsscale {30 / fps} -stream_loop -1 -i"
        after = f"{SOUND} -t {pictures / fps + 1} -c:v copy -ac 2 -c:a aac -pes_payload_size 0"
        command = [*before.split(), str(clip), *after.split(), "-f", "mpegts", "-"]
        self.muxer = subprocess.Popen(command, stdout=subprocess.PIPE)
        last_sound_s = pictures / fps - 1024 / 48000
        packets = itertools.takewhile(lambda it: it[0] <= last_sound_s, self.split())
        self.packets: Iterator[Packet] = itertools.chain([next(packets)], packets)

    def split(self) -> Iterator[Packet]:
        """Each PES packet, with any tables that come before it. The first picture is due at 0."""
        assert self.muxer.stdout
        held, due, first_s = bytearray(), (0.0, False), None
        while block := self.muxer.stdout.read(188 * 256):
            taken = 0
            for start in re.finditer(rb"[\x40-\x5f]", block[1::188]):
                at = 188 * start.start()
                yield *due, bytes(held + block[taken:at])
                held, taken, due = bytearray(), at, (due[0], False)
                pes = block[at + (5 + block[at + 4] if block[at + 3] & 0x20 else 4) :][:14]
                if pes.startswith(b"\0\0\1"):
                    high, middle, low = struct.unpack(">BHH", pes[9:])
                    at_s = ((high >> 1 & 7) << 30 | middle >> 1 << 15 | low >> 1) / 90000
                    if first_s is None and pes[3] >= 0xE0:
                        first_s = at_s
                    due = (0.0 if first_s is None else at_s - first_s, pes[3] >= 0xE0)
            held += block[taken:]

    def connect(self, host: str, port: int, key: str) -> None:
        self.library.srt_setsockflag(self.socket, self.STREAM_ID_OPTION, key.encode(), len(key))
        place = struct.pack("!H4s8x", port, socket.inet_aton(host))
        if self.library.srt_connect(self.socket, struct.pack("H", socket.AF_INET) + place, 16):
            raise SystemExit("the ingest refuses SRT")

    def send(self, data: bytes) -> None:
        for at in range(0, len(data), self.DATAGRAM_BYTES):
            part = data[at : at + self.DATAGRAM_BYTES]
            self.library.srt_send(self.socket, part, len(part))

    def close(self) -> None:
        time.sleep(0.2)
        self.library.srt_close(self.socket)
        self.muxer.kill()
        self.muxer.wait()


def film(camera: Rtmp | Srt, began: float) -> list[float]:
    """Sends all in real time, and returns when each picture was due."""
    pushed_s = []
    for due_s, is_picture, data in camera.packets:
        time.sleep(max(0, began + due_s - time.monotonic()))
        camera.send(data)
        pushed_s += [due_s] * is_picture
    camera.close()
    return pushed_s


def start(stack: ExitStack, *arguments: str, **options: Any) -> subprocess.Popen[str]:
    """Runs the program until the stack closes."""
    process = stack.enter_context(subprocess.Popen([PROGRAM, *arguments], text=True, **options))
    stack.callback(process.send_signal, signal.SIGINT if arguments[0] == "up" else signal.SIGKILL)
    return process


def start_relays(stack: ExitStack, folder: Path) -> None:
    """Starts a cluster, and sets the environment in which commands find it."""
    os.environ.update(XDG_STATE_HOME=str(folder), TMPDIR=str(folder))
    for line in start(stack, "up", "--threads=1", stdout=subprocess.PIPE).stdout or []:
        os.environ.update(re.findall(r"export (PANORELAY_RELAY|PANORELAY_TOKEN)=(\S+)", line))
        if "PANORELAY_TOKEN" in line:
            break
    os.environ["PANORELAY_KEYS"] = str(next(folder.glob("panorelay-*/keys")))


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def start_ingest(stack: ExitStack, port: int, log: Path, *flags: str) -> subprocess.Popen[str]:
    ports = [f"--rtmp-port={port}", f"--srt-port={port}", "--rtmps-port=0", "--http-port=0"]
    file = stack.enter_context(log.open("w"))
    flags += ("--keep-size", f"--spool={log.with_suffix('.spool')}")
    return start(stack, "ingest", *ports, *flags, stdout=file, stderr=file)


def stream_key(is_recorded: bool) -> str:
    command = [PROGRAM, "token", "--call=site", "--stream-key"] + ["--record"] * is_recorded
    return subprocess.check_output(command, text=True).split()[0]


def start_viewer(stack: ExitStack, samples: list[Sample]) -> None:
    watch = ["watch", "--call=site", "--json"]
    viewer = start(stack, *watch, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def listen() -> None:
        for line in viewer.stdout or []:
            samples.append((time.monotonic(), json.loads(line)))

    threading.Thread(target=listen, daemon=True).start()


def cpu_s(pid: int) -> float:
    """The CPU time of a process, with that of its children."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for it in lists for child in it.read_text().split()]
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_s, children))


def delays_ms(samples: list[Sample], began: float, pushed_s: list[float]) -> list[Delay]:
    """The delay of each frame that a viewer has reported of its last take."""
    shown = [(at - began, it["frame"]) for at, it in samples if it["frame"] is not None]
    restarts = [nth for nth in range(1, len(shown)) if shown[nth][1] < shown[nth - 1][1]]
    first = 0
    if restarts:
        # A later take counts from a picture that is not known, but it ends with the camera's last.
        shown, first = shown[restarts[-1] :], len(pushed_s) - 1 - shown[-1][1]
    # On average, a frame has been on show for half its time when it is reported.
    half_s = (pushed_s[1] - pushed_s[0]) / 2
    return [(at_s, 1000 * (at_s - half_s - pushed_s[first + frame])) for at_s, frame in shown]


def describe(delays: list[Delay], from_s: float, until_s: float) -> str:
    found = [ms for at_s, ms in delays if from_s <= at_s <= until_s]
    figures = f"{statistics.median(found):.0f} ms, at most {max(found):.0f}" if found else "unknown"
    return f"Delay in seconds {from_s:.0f} to {until_s:.0f}: {figures}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("width", type=int)
    parser.add_argument("--codec", choices=CODECS, default="h264")
    parser.add_argument("--protocol", choices=["rtmp", "srt"], default="rtmp")
    parser.add_argument("--fps", type=int, default=30, help="the clip is slowed down to this")
    parser.add_argument("--record", action="store_true")
    parser.add_argument("--viewers", type=int, default=4)
    parser.add_argument("--settle-s", type=int, default=45, help="a viewer settles in 40 s")
    parser.add_argument("--measure-s", type=int, default=15)
    parser.add_argument("--clips", type=Path, default=Path("target/clips"), help="kept here")
    args = parser.parse_args()
    clip = args.clips / f"{args.codec}-{args.width}.mp4"
    if not clip.exists():
        make_clip(clip, args.codec, args.width)
    pictures, port = (args.settle_s + args.measure_s) * args.fps, free_port()
    viewers: list[list[Sample]] = [[] for _ in range(args.viewers)]
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        start_relays(stack, folder)
        # With cores to spare on paper, the picture keeps its width on any machine.
        ingest = start_ingest(stack, port, folder / "ingest.log", "--cores=64")
        for samples in viewers:
            start_viewer(stack, samples)
            time.sleep(1 / args.viewers)
        camera = (Rtmp if args.protocol == "rtmp" else Srt)(clip, args.fps, pictures, folder)
        key = stream_key(args.record)
        time.sleep(2)
        camera.connect("127.0.0.1", port, key)
        began = time.monotonic()
        used_s: list[float] = []
        for at_s in [args.settle_s, args.settle_s + args.measure_s - 1]:
            threading.Timer(at_s, lambda: used_s.append(cpu_s(ingest.pid))).start()
        pushed_s = film(camera, began)
        freeze_ms = max(samples[-1][1]["longest_gap_ms"] for samples in viewers)
        time.sleep(2)
        while any(it[-1][1]["frames"] != it[-2][1]["frames"] for it in viewers):
            time.sleep(0.5)
        log = (folder / "ingest.log").read_text()
    delays = [delay for it in viewers for delay in delays_ms(it, began, pushed_s)]
    if not delays:
        raise SystemExit(f"no picture came:\n{log}")
    first_s = min(at for samples in viewers for at, it in samples if it["frame"] is not None)
    print(f"{args.width} wide, {args.codec} by {args.protocol}, {args.fps} frames/s")
    print(f"Takes: {log.count('Publishing take')}")
    print(f"Frames in the last take: {viewers[0][-1][1]['frame'] + 1}, of {pictures} pictures")
    print(f"First picture: within {first_s - began:.2f} s")
    print(f"Longest freeze: {freeze_ms:.0f} ms")
    print(describe(delays, 5, 10))
    print(describe(delays, args.settle_s, pushed_s[-1]))
    print(f"Threads: {(used_s[1] - used_s[0]) / (args.measure_s - 1):.1f}")


if __name__ == "__main__":
    main()
