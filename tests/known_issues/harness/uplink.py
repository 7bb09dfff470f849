"""A far or lossy link for a camera by SRT, as a proxy on loopback."""

import heapq
import random
import select
import socket
import time

from harness.pool import in_background


def padded_clip(lab, seconds, kbps):
    """Small pictures at a constant bitrate."""
    rate = f"-b:v {kbps}k -maxrate {kbps}k -bufsize {kbps // 4}k -x264-params nal-hrd=cbr"
    return lab.clip("a.ts", seconds, size="384x192", fps=15, video=f"-bf 0 -g 15 {rate}")


class Way:
    """`cuts` are (seconds after the first packet, length). `is_lost(packet, is_up)` may lose single packets."""

    def __init__(self, port, round_trip_s=0.0, loss=0.0, limit_kbps=0):
        self.delay, self.loss, self.limit, self.cuts, self.began = (
            round_trip_s / 2,
            loss,
            limit_kbps,
            [],
            None,
        )
        self.is_lost = lambda packet, is_up: False
        self.near, self.far = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
        for it in self.near, self.far:
            it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            it.bind(("127.0.0.1", 0))
            it.setblocking(False)
        self.ingest = ("127.0.0.1", port)
        in_background(self.carry)

    def carry(self):
        held, count, dice, free_at, camera = [], 0, random.Random(1), 0, None
        while True:
            for end in select.select(
                [self.near, self.far], [], [], max(0, held[0][0] - time.monotonic()) if held else 1
            )[0]:
                for _ in range(200):
                    try:
                        packet, sender = end.recvfrom(2000)
                    except OSError:
                        break
                    now, is_up = time.monotonic(), end is self.near
                    self.began = self.began or now
                    camera = sender if is_up else camera
                    is_cut = any(at <= now - self.began < at + length for at, length in self.cuts)
                    if is_cut or self.is_lost(packet, is_up) or dice.random() < self.loss:
                        continue
                    if is_up and self.limit:
                        if free_at > now + 0.2:
                            continue
                        now = free_at = max(free_at, now) + len(packet) * 8 / 1000 / self.limit
                    count += 1
                    heapq.heappush(
                        held,
                        (
                            now + self.delay,
                            count,
                            *((self.far, self.ingest) if is_up else (self.near, camera)),
                            packet,
                        ),
                    )
            while held and held[0][0] <= time.monotonic():
                _, _, end, to, packet = heapq.heappop(held)
                end.sendto(packet, to)

    def push(self, lab, key, clip, more="", is_encrypted=False):
        groups = key.split("-")
        who = (
            f"streamid={'-'.join(groups[:-3])}&passphrase={'-'.join(groups[-3:])}"
            if is_encrypted
            else f"streamid={key}"
        )
        url = f"srt://127.0.0.1:{self.near.getsockname()[1]}?{who}{more}"
        return lab.ffmpeg(f"-re -i {clip} -c copy -f mpegts -pes_payload_size 0 {url}")
