#!/usr/bin/env python3
"""The real encoder behind a real bottleneck, with ten viewers. Linux only.

Usage: unshare -rn scripts/thin_uplink.py PANORELAY MBPS:SECONDS,... [FLAGS OF PUBLISH]...

The camera's packets pass through tbf, at each rate in turn. For each second it prints what tbf
passed and dropped and what the viewers showed, and at the end what the camera said.
"""

import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time

VIEWERS = 10
QUEUE_MS = 200


def tc(command):
    return subprocess.run(["tc", *command.split()], check=True, capture_output=True).stdout


def use_ports(first, last):
    """Sockets that are opened from now on get ports in this range, by which tc knows them."""
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as setting:
        setting.write(f"{first} {last}")


def shape(mbps):
    tbf = f"tbf rate {mbps}mbit burst 4kb latency {QUEUE_MS}ms"
    tc(f"qdisc replace dev lo parent 1:1 handle 10: {tbf}")


def passed_and_dropped():
    tbf = next(it for it in json.loads(tc("-s -j qdisc show dev lo")) if it["kind"] == "tbf")
    return tbf["bytes"], tbf["drops"]


def latest(log):
    with open(log.name) as file:
        lines = file.read().split("\n")[:-1]
    return json.loads(lines[-1]) if lines else None


def describe(now, before):
    """What the viewers showed between two of their summaries each."""
    gained = lambda key: sum(a[key] - b[key] for a, b in zip(now, before))
    tiles = [statistics.mean(it["tiles"][level] for it in now) for level in range(3)]
    return (
        f"{gained('frames') / VIEWERS:5.1f} frames, "
        f"{gained('sharp_frames') / max(gained('frames'), 1):4.0%} with a tile under the gaze, "
        f"low/middle/top {'/'.join(f'{it:.1f}' for it in tiles)}, "
        f"longest gap {max(it['longest_gap_ms'] for it in now):.0f} ms"
    )


def main(program, schedule, *flags):
    steps = [[float(part) for part in step.split(":")] for step in schedule.split(",")]
    subprocess.run("ip link set lo up mtu 1500 gso_max_segs 1".split(), check=True)
    tc("qdisc add dev lo root handle 1: htb")
    tc("class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 1500")
    tc("filter add dev lo parent 1: protocol ip u32 match ip sport 0xc000 0xc000 flowid 1:1")
    shape(steps[0][0])
    use_ports(20_000, 40_000)
    started = [subprocess.Popen([program, "up", "--threads", "1"], stdout=subprocess.PIPE, text=True)]
    try:
        for line in started[0].stdout:
            os.environ.update(re.findall(r"export (\w+)=(\S+)", line))
            if "Ctrl-C" in line:
                break
        logs = [tempfile.NamedTemporaryFile() for _ in range(VIEWERS)]
        for log in logs:
            watch = [program, "watch", "--call", "hall", "--json"]
            started.append(subprocess.Popen(watch, stdout=log, stderr=subprocess.DEVNULL))
        time.sleep(2)
        use_ports(0xC000, 0xFFFF)
        publish = [program, "publish", "--call", "hall", *flags]
        started.append(subprocess.Popen(publish, stdout=subprocess.PIPE, text=True))
        first = "".join(started[-1].stdout.readline() for _ in range(2))
        began, second = time.monotonic(), 0
        counters, shown = passed_and_dropped(), [latest(log) for log in logs]
        for mbps, seconds in steps:
            shape(mbps)
            for second in range(second + 1, second + 1 + int(seconds)):
                time.sleep(max(began + second - time.monotonic(), 0))
                last_counters, counters = counters, passed_and_dropped()
                last_shown, shown = shown, [latest(log) for log in logs]
                passed, dropped = (a - b for a, b in zip(counters, last_counters))
                link = f"{passed * 8e-6:5.2f} of {mbps:g} Mbit/s, {dropped} dropped"
                print(f"{second:3} s  {link}; {describe(shown, last_shown)}", flush=True)
        started[-1].send_signal(signal.SIGINT)
        print(first + started[-1].communicate()[0], end="")
    finally:
        for process in reversed(started):
            process.send_signal(signal.SIGINT)
            process.wait()


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
