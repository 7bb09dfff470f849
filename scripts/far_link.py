#!/usr/bin/env python3
"""A link with a delay, which can be cut, for programs that know nothing of it.

Usage: far_link.py ROUND_TRIP_MS, inside `unshare -rn`.

It moves to a network namespace of its own, and 127.0.0.1 in the one that it leaves then leads
there, across the link. Start servers with `nsenter -t PID -n`. On standard input, the line `cut`
has it lose every packet, and any other line ends that. It ends when its input does.
"""

import collections
import ctypes
import fcntl
import os
import select
import struct
import subprocess
import sys
import time

CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
# A loopback address too, or a relay would insist on HTTPS.
NEAR = "127.0.0.2"
MAX_PACKETS = 10_000


def open_end(*commands):
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN_NO_PI))
    with open("/proc/sys/net/ipv4/conf/all/route_localnet", "w") as setting:
        setting.write("1")
    for command in ["link set far up", *commands]:
        subprocess.run(["ip", *command.split()], check=True)
    return end


def carry(near, far, delay_s):
    queue, is_cut = collections.deque(), False
    while True:
        wait_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
        for end in select.select([0, near, far], [], [], wait_s)[0]:
            data = os.read(end, 2048)
            if not data:
                return
            if end == 0:
                is_cut = data.split()[-1:] == [b"cut"]
            elif not is_cut and len(queue) < MAX_PACKETS:
                queue.append((time.monotonic() + delay_s, far if end == near else near, data))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])


def main():
    near = open_end(f"address add {NEAR}/32 scope global dev far", "route add 127.0.0.1 dev far")
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("cannot make a network namespace")
    far = open_end("link set lo up", "route delete local 127.0.0.0/8 table local", f"route add {NEAR} dev far")
    print("ready", flush=True)
    carry(near, far, float(sys.argv[1]) / 2000)


if __name__ == "__main__":
    main()
