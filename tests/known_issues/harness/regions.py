"""Adds to the three zones a second region behind a slow link, and disks whose power can be cut.

Every packet between a far node and a near one waits in a TUN device of the router. Each disk is
ext4, with default options, on a loop device. A power cut takes the node off the network, stops
its processes, shuts its file system down without flushing anything (as xfstests do), and kills
them.
"""

import os
import sys

from harness import zones
from harness.zones import address

DELAY = r"""
import collections, fcntl, os, select, struct, sys, time
tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"ocean", 0x1001))
print("ready", flush=True)
queue, delay = collections.deque(), float(sys.argv[1]) / 2000
while True:
    select.select([tun], [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1)
    try:
        for _ in range(200):
            packet = os.read(tun, 2048)
            queue.append((time.monotonic() + delay, packet))
    except OSError:
        pass
    while queue and queue[0][0] <= time.monotonic():
        os.write(tun, queue.popleft()[1])
"""


class World(zones.Cluster):
    def __init__(
        self, folder, *arguments, far=(), round_trip_ms=0, disks=(), own_flags=None, **more
    ):
        self.far, self.round_trip_ms, self.disks = list(far), round_trip_ms, list(disks)
        own_flags = dict(own_flags or {})
        for node in (f"r{n}" for n in range(12) if far):
            own_flags[node] = (
                own_flags.get(node, "") + f" --region {'far' if node in far else 'near'}"
            )
        super().__init__(folder, *arguments, own_flags=own_flags, **more)

    def make_network(self):
        super().make_network()
        self.shell(
            "nft add chain ip faults power '{ type filter hook forward priority 1; }'; nft add set ip faults off '{ type ipv4_addr; }'; "
            "nft add rule ip faults power ip saddr @off drop; nft add rule ip faults power ip daddr @off drop",
            "router",
        )
        self.near = self.others(self.far)
        if self.far and self.round_trip_ms:
            self.separate(self.round_trip_ms)
        if self.disks:
            self.shell("mkdir images && mount -t tmpfs -o size=1500m images images")
        for node in self.disks:
            self.shell(
                f"mkdir disk-{node} && truncate -s 6G images/{node} && mkfs.ext4 -q -J size=16 -N 20000 -E lazy_itable_init=1 images/{node} && "
                f"mount -o loop,noinit_itable images/{node} disk-{node} && rmdir disk-{node}/lost+found && chmod 700 disk-{node} && sync -f disk-{node}"
            )

    def separate(self, round_trip_ms):
        (self.folder / "delay.py").write_text(DELAY)
        child = self.spawn("quiet", f"{sys.executable} delay.py {round_trip_ms}", "router")
        zones.wait_for("the slow link", lambda: child.lines, 10, 0.02)
        batch = ["link set ocean up txqueuelen 20000"]
        for table, here, there in (100, self.far, self.near), (101, self.near, self.far):
            batch += [f"route add {address(node)} dev ocean table {table}" for node in there] + [
                f"rule add iif v{node} table {table}" for node in here
            ]
        self.shell(
            "sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.ocean.rp_filter=0; ip -batch -",
            "router",
            "\n".join(batch) + "\n",
        )

    def spawn(self, name, command, node="me", **variables):
        if node in self.disks:
            variables.pop("ETCD_UNSAFE_NO_FSYNC", None)
        return super().spawn(name, command, node, **variables)

    def close(self):
        super().close()
        for name in [f"disk-{node}" for node in self.disks] + ["images"] * bool(self.disks):
            os.system(f"umount -l {self.folder}/{name} 2>/dev/null")
