"""A camera that pushes an FLV file by RTMP, at a pace that a test sets."""

import socket
import struct
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.common import need

CHUNK_SIZE, COMMAND = 1, 20


def tags(path: Path) -> Iterator[tuple[int, int, bytes]]:
    """An FLV file's tags, as (kind, milliseconds, body)."""
    data, at = path.read_bytes(), 13
    while at < len(data):
        size, ms = (int.from_bytes(data[at + it : at + it + 3], "big") for it in (1, 4))
        yield data[at], ms, data[at + 11 : at + 11 + size]
        at += 15 + size


def text(words: str) -> bytes:
    """A string of AMF."""
    return b"\2" + struct.pack(">H", len(words)) + words.encode()


class Camera:
    def __init__(self, port: int, key: str) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=20)
        self.socket.sendall(b"\3" + bytes(2 * 1536))
        self.send(CHUNK_SIZE, 0, struct.pack(">I", 0xFFFFFF))
        self.send(COMMAND, 0, text("publish") + bytes(9) + b"\5" + text(key))
        heard = b""
        while b"NetStream.Publish" not in heard:
            # Each later chunk of a message begins with this byte.
            heard += need(self.socket.recv(65536), "the ingest answers").replace(b"\xc3", b"")

    def send(self, kind: int, ms: int, body: bytes) -> None:
        """Sends a message as one chunk."""
        sizes = ms.to_bytes(3, "big") + len(body).to_bytes(3, "big")
        self.socket.sendall(b"\4" + sizes + bytes([kind, 1, 0, 0, 0]) + body)

    def play(self, path: Path, when: Callable[[float], float]) -> None:
        """Sends each tag `when(its own seconds)` after the start, and hangs up."""
        began = time.monotonic()
        for kind, ms, body in tags(path):
            time.sleep(max(0, began + when(ms / 1000) - time.monotonic()))
            self.send(kind, ms, body)
        self.socket.shutdown(socket.SHUT_WR)
