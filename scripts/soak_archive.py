#!/usr/bin/env python3
"""Records one call into an archive for a long time, and prints each relay's disk use every minute.

Usage: soak_archive.py PANORELAY ARCHIVE [MINUTES] [TOP_MBPS]

Halfway, one relay is killed for a minute. At the end all are, and the archive alone is verified.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

program, archive = str(Path(sys.argv[1]).resolve()), sys.argv[2]
minutes = int(sys.argv[3]) if len(sys.argv) > 3 else 20
top_mbps = sys.argv[4] if len(sys.argv) > 4 else "60"


def start(number, folder):
    flags = f"--id {number} --port 0 --http-port 0 --threads 1 --members members --catalog catalog --recordings {number} --log warn --trust-archive-disk"
    relay = subprocess.Popen([program, "relay", *flags.split(), "--archive", archive], cwd=folder, stdout=subprocess.PIPE)
    return relay, json.loads(relay.stdout.readline())


def publish_members(members, folder):
    Path(folder, "members").write_text("\n".join(map(json.dumps, members)))


def megabytes(folder):
    sizes = []
    for path in folder.iterdir():
        try:
            sizes.append(path.stat().st_size)
        except FileNotFoundError:
            pass
    return sum(sizes) / 1e6


def record(relays, members, folder):
    entries = ",".join(f"127.0.0.1:{member['ports'][0]}" for member in members)
    flags = f"--call soak --synthetic walk --top-mbps {top_mbps} --record=top --duration-s {60 * minutes}"
    camera = subprocess.Popen([program, "publish", *flags.split(), "--relay", entries], stdout=subprocess.DEVNULL)
    print("minute  the most on each disk, MB", flush=True)
    for minute in range(1, minutes + 1):
        most, until = [0] * len(relays), time.monotonic() + 60
        while time.monotonic() < until:
            most = [max(old, megabytes(Path(folder, str(number)))) for number, old in enumerate(most)]
            time.sleep(0.5)
        print(f"{minute:6}", *(f"{size:6.0f}" for size in most), flush=True)
        if minute == minutes // 2:
            relays[0].kill()
        elif minute == minutes // 2 + 1:
            relays[0], members[0] = start(0, folder)
            publish_members(members, folder)
    print("the camera ended with status", camera.wait())
    time.sleep(20)


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "members").touch()
    subprocess.run([program, "catalog", "init", "--catalog", "catalog"], cwd=folder, check=True)
    relays, members = map(list, zip(*(start(number, folder) for number in range(3))))
    try:
        publish_members(members, folder)
        time.sleep(2)
        record(relays, members, folder)
    finally:
        for relay in relays:
            relay.kill()
            relay.wait()
sys.exit(subprocess.call([program, "recording", "verify", "soak", "--archive", archive]))
