#!/usr/bin/env python3
"""Records a call on four local relays, then times a fetch, a verify, and the repair after a kill.

The relays keep two copies, so that the kill leaves all of the take with one.

usage: time_recording.py PANORELAY [SECONDS]
"""

import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

program = Path(sys.argv[1]).resolve()
seconds = sys.argv[2] if len(sys.argv) > 2 else "120"
http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def start(number, folder):
    flags = f"--id {number} --port 0 --http-port 0 --threads 2 --members members --catalog catalog --recordings {number} --copies 2"
    relay = subprocess.Popen([program, "relay", *flags.split()], cwd=folder, stdout=subprocess.PIPE)
    return relay, json.loads(relay.stdout.readline())


def measure(relays, members, folder):
    def run(command):
        entry = f"127.0.0.1:{members[0]['ports'][0]}"
        began = time.monotonic()
        out = subprocess.check_output([program, *command.split(), "--relay", entry], cwd=folder)
        print(f"{time.monotonic() - began:6.1f} s  {command}")
        return out

    def lacks_copy(number):
        status = http.open(f"http://127.0.0.1:{members[number]['web']['http_port']}/status/relay")
        return bool(json.load(status)["recorder"]["lacking_copy"])

    run(f"publish --call hall --synthetic walk --record --duration-s {seconds}")
    run("recording fetch hall")
    print(f"{Path(folder, 'hall.panorec').stat().st_size / 1e6:6.0f} MB fetched")
    run("recording verify hall --two-copies")
    victim, survivor = map(int, json.loads(run("recording list --json"))["takes"][0]["held"])
    relays[victim].kill()
    killed = time.monotonic()
    for lacking, what in [(True, "noticed"), (False, "repaired")]:
        while lacks_copy(survivor) != lacking:
            time.sleep(0.05)
        print(f"{time.monotonic() - killed:6.1f} s  from the kill until it is {what}")


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "members").touch()
    subprocess.run([program, "catalog", "init", "--catalog", "catalog"], cwd=folder, check=True)
    relays, members = zip(*(start(number, folder) for number in range(4)))
    try:
        Path(folder, "members").write_text("\n".join(map(json.dumps, members)))
        time.sleep(2)
        measure(relays, members, folder)
    finally:
        for relay in relays:
            relay.kill()
            relay.wait()
