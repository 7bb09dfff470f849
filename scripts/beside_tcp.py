#!/usr/bin/env python3
"""A viewer and the kernel's own TCP on one real bottleneck. Linux only.

Usage: unshare -rn scripts/beside_tcp.py PANORELAY MBPS FLOW...

Each flow is `viewer`, or a congestion control of the kernel such as `cubic` or `bbr`. They start
5 s apart, in the order given, and share a tbf with 200 ms of buffer on a path with an RTT of 40 ms.
It prints each one's share of the link, the queue and the loss, over 40 s.
"""

import json
import os
import re
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time

RTT_MS, BUFFER_MS = 40, 200
APART_S, MEASURE_S = 5, 40
# The share of a full TCP packet that is payload.
TCP_PAYLOAD = 1448 / 1514

SERVER = """
import socket, sys
listener = socket.socket()
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, sys.argv[1].encode())
listener.bind(("127.0.0.1", 0))
listener.listen()
print(listener.getsockname()[1], flush=True)
connection = listener.accept()[0]
while True:
    connection.sendall(bytes(1 << 16))
"""


def run(command):
    return subprocess.run(command.split(), check=True, capture_output=True).stdout


def shape(mbps):
    """Shapes what arrives. At the sender, TCP would see its own qdisc and keep it empty."""
    run("ip link add shaper up type ifb")
    run(f"tc qdisc add dev shaper root tbf rate {mbps}mbit burst 1600 latency {BUFFER_MS}ms")
    run("tc qdisc add dev far ingress")
    run("tc filter add dev far ingress u32 match u32 0 0 action mirred egress redirect dev shaper")


def counters():
    return json.loads(run("tc -s -j qdisc show dev shaper"))[0]


class Download(threading.Thread):
    def __init__(self, port):
        super().__init__(daemon=True)
        self.connection, self.bytes = socket.create_connection(("127.0.0.1", port)), 0
        self.start()

    def run(self):
        while data := self.connection.recv(1 << 16):
            self.bytes += len(data) / TCP_PAYLOAD


def measure(mbps, downloads):
    first, received, queues = counters(), [it.bytes for _, it in downloads], []
    began = time.monotonic()
    while time.monotonic() < began + MEASURE_S:
        time.sleep(0.1)
        queues.append(counters()["backlog"] * 8e-3 / mbps)
    last, capacity = counters(), mbps * 125_000 * (time.monotonic() - began)
    used, packets, drops = (last[key] - first[key] for key in ["bytes", "packets", "drops"])
    for (name, download), before in zip(downloads, received):
        print(f"{name} {(download.bytes - before) / capacity:.0%}", end=", ")
        used -= download.bytes - before
    print(
        f"viewers {max(used, 0) / capacity:.0%}; queue {statistics.median(queues):.0f} ms, "
        f"p95 {statistics.quantiles(queues, n=20)[-1]:.0f}; {drops / (packets + drops):.1%} lost"
    )


def main(program, mbps, *flows):
    started, downloads = [], []

    def start(*command, output=subprocess.PIPE):
        quiet = {"stdin": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        started.append(subprocess.Popen(command, stdout=output, text=True, **quiet))
        return started[-1]

    try:
        link = start(os.path.join(os.path.dirname(__file__), "far_link.py"), str(RTT_MS))
        link.stdout.readline()
        far = ["nsenter", "-t", str(link.pid), "-n"]
        shape(mbps)
        for line in start(*far, program, "up", "--threads", "1").stdout:
            os.environ.update(re.findall(r"export (\w+)=(\S+)", line))
            if "Ctrl-C" in line:
                break
        # At this rate a viewer alone could fill the link.
        camera = ["--synthetic", "walk", "--top-mbps", str(float(mbps) * 5)]
        start(*far, program, "publish", "--call", "hall", *camera, output=subprocess.DEVNULL)
        for flow in flows:
            if flow == "viewer":
                start(program, "watch", "--call", "hall", output=subprocess.DEVNULL)
            else:
                port = start(*far, sys.executable, "-c", SERVER, flow).stdout.readline()
                downloads.append((flow, Download(int(port))))
            time.sleep(APART_S)
        measure(float(mbps), downloads)
    finally:
        for process in reversed(started):
            process.send_signal(signal.SIGINT)
            process.wait()


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 else sys.exit(__doc__)
