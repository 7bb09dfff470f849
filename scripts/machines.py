#!/usr/bin/env python3
"""Plays one machine's part in a scenario that runs on many, and strikes its faults there.

Make the secrets once, and copy them to every machine with the program and the scenario:

    scripts/machines.py secrets DIR

Then run this on all machines at once, with the same arguments but for --here:

    scripts/machines.py run scenarios/cluster/event.toml --secrets DIR --start-at SECONDS \\
        --etcd a,b,c --relays d,e,f,... --drivers x,y,... --here d --out out --data data

The machines need Linux, wall clocks that agree, and a test network. Those of etcd need `etcd`.
Leave a minute before --start-at. The first driver judges the run, and leaves the report and the
cluster's status in --out. Every machine leaves its logs there, and what it used in each second.
Gather those folders, and `scripts/phases.py` says where the time went.

To lose unsynced writes too, cut a machine's power during its fault, and give it the command again.
Its log of syncs is not synced itself, so give --sync-logs a folder that the cut spares.
"""

import argparse
import contextlib
import json
import math
import os
import random
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import machine_usage as usage

UDP_PORT, HTTP_PORT, LEAD_PORT, ETCD_PORT, ETCD_PEER_PORT = 4433, 8080, 7000, 2379, 2380
WITNESS_PORT = 4533
SERVER_NAME = "relay.test"
STATUS_INTERVAL_S = 2
LEAD_AHEAD_S = 8
DRIVER_LOG = (
    "panorelay=info,panorelay_lab::bench=debug,panorelay_lab::judge=trace,"
    "panorelay_lab::actor::camera=debug"
)


def make_secrets(folder: Path, program: str) -> None:
    folder.mkdir(mode=0o700, parents=True)
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 7"
    for subject in [
        "-subj /CN=authority -keyout ca-key.pem -out ca.pem",
        "-subj /CN=relay -CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE "
        f"-addext subjectAltName=DNS:{SERVER_NAME} -keyout key.pem -out certificate.pem",
    ]:
        subprocess.run(f"{request} {subject}".split(), cwd=folder, check=True, capture_output=True)
    (folder / "keys").touch(mode=0o600)
    (folder / "keys").write_bytes(subprocess.check_output([program, "key"]))


class Run:
    """The scenario, the machines, and the processes that this one has started."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.scenario = tomllib.loads(args.scenario.read_text())
        self.cluster = self.scenario["cluster"]
        events = (it for it in self.scenario.get("events", []) if "fault" in it)
        self.events = sorted(events, key=lambda it: it["at_s"])
        if len(args.relays) != self.cluster["relays"]:
            sys.exit(f"the scenario has {self.cluster['relays']} relays, not {len(args.relays)}")
        if any(event["fault"]["kind"] != "kill" for event in self.events):
            sys.exit("of a scenario's faults, this script strikes only `kill`")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.ended = threading.Event()
        self.trust = ["--server-name", SERVER_NAME, "--ca", args.secrets / "ca.pem"]
        rights = ["--call", "*", "--right", "publish,watch,read,administer"]
        token = [args.program, "token", "--keys", args.secrets / "keys", *rights]
        self.token = subprocess.check_output(token, text=True).strip()

    def now_s(self) -> float:
        return float(time.time() - self.args.start_at)

    def wait_until(self, second: float) -> bool:
        """Says whether the run is still going."""
        return not self.ended.wait(second - self.now_s())

    def start(self, name: str, command: list[object], **variables: str) -> subprocess.Popen[bytes]:
        words = list(map(str, command))
        env = os.environ | {"STATE_DIRECTORY": str(self.args.data)} | variables
        with open(self.args.out / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(words, stdout=log, stderr=log, env=env)
        return self.processes[name]

    def stop(self) -> None:
        self.ended.set()
        for process in list(self.processes.values()):
            process.kill()

    def places(self, index: int) -> tuple[str, str]:
        """The region and zone of a relay or a member of etcd, as scenarios name them."""
        regions, zones = self.cluster.get("regions", 1), self.cluster.get("zones", 1)
        return f"region:{index % regions}", f"zone:{index % (regions * zones)}"

    def dies_for_good(self, relay: int) -> bool:
        faults = (it["fault"] for it in self.events if "for_s" not in it["fault"])
        return any(fault.get("relay") in (relay, *self.places(relay)) for fault in faults)

    def uptimes(self, targets: list[object]) -> Iterator[tuple[float, float]]:
        """From when until when a server runs, if faults name it by any of these targets."""
        from_s = self.now_s()
        for event in self.events:
            if event["fault"].get("relay") in targets:
                yield from_s, event["at_s"]
                if "for_s" not in event["fault"]:
                    return
                from_s = event["at_s"] + event["fault"]["for_s"]
        yield from_s, self.scenario["duration_s"] + self.args.linger_s

    def serve(self, name: str, command: list[object], targets: list[object]) -> int:
        """Runs a server, and kills it at its faults. Returns 1 if it has ended by itself."""
        for from_s, until_s in self.uptimes(targets):
            if self.now_s() < until_s and self.wait_until(from_s):
                process = self.start(name, command)
                if self.wait_until(until_s) and process.poll() is not None:
                    print(f"{name} ended by itself, with {process.returncode}", file=sys.stderr)
                    return 1
                process.kill()
                process.wait()
        return 0


def addresses(hosts: list[str], port: int, scheme: str = "") -> list[str]:
    return [f"{scheme}{socket.gethostbyname(host)}:{port}" for host in hosts]


def run_etcd(run: Run, index: int) -> int:
    peers = addresses(run.args.etcd, ETCD_PEER_PORT, "http://")
    client = addresses(run.args.etcd, ETCD_PORT, "http://")[index]
    name = f"etcd{index}"
    command: list[object] = ["etcd", "--name", name, "--data-dir", run.args.data / name]
    command += ["--initial-cluster", ",".join(f"etcd{n}={url}" for n, url in enumerate(peers))]
    command += ["--listen-client-urls", client, "--advertise-client-urls", client]
    command += ["--listen-peer-urls", peers[index], "--initial-advertise-peer-urls", peers[index]]
    command += ["--heartbeat-interval", 40, "--election-timeout", 400]  # As in deploy/etcd.env.
    struck = [it["at_s"] for it in run.events if it["fault"].get("relay") in run.places(index)]
    if struck and run.now_s() < struck[0]:
        threading.Thread(target=take_lead, args=[run, index, struck[0]], daemon=True).start()
    return run.serve(name, command, [*run.places(index)])


def take_lead(run: Run, index: int, struck_at_s: float) -> None:
    """Makes a member of etcd the leader shortly before it is struck, which is the harder case."""
    members = addresses(run.args.etcd, ETCD_PORT, "http://")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(member: str, verb: str, **body: str) -> Any:
        url = f"{member}/v3/maintenance/{verb}"
        return json.load(opener.open(url, json.dumps(body).encode(), timeout=2))

    if run.wait_until(struck_at_s - LEAD_AHEAD_S):
        own = ask(members[index], "status")["header"]["member_id"]
        for member in members:
            with contextlib.suppress(OSError):  # Only the leader agrees.
                ask(member, "transfer-leadership", targetID=own)
        print(f"etcd{index} leads:", ask(members[index], "status")["leader"] == own, flush=True)


def run_relay(run: Run, index: int) -> int:
    args, name, (region, zone) = run.args, f"relay{index}", run.places(index)
    command = [args.program, "relay", "--id", index, *run.trust]
    command += ["--listen", socket.gethostbyname(args.relays[index])]
    command += ["--keys", args.secrets / "keys", "--certificate", args.secrets / "certificate.pem"]
    command += ["--certificate-key", args.secrets / "key.pem"]
    command += ["--sync-log", (args.sync_logs or args.data) / f"{name}.syncs"]
    alone = list(command)
    command += ["--region", region.replace(":", ""), "--zone", zone.replace(":", "")]
    command += ["--etcd", ",".join(addresses(args.etcd, ETCD_PORT, "http://"))]
    command += ["--recordings", args.data / name]
    for key in run.cluster.keys() & {"threads", "egress_mbps", "floor"}:
        command += [f"--{key.replace('_', '-')}", run.cluster[key]]
    command += [f"--set={it}" for it in args.set]
    if index == 0:
        found_cluster(run)
    status = run.serve(name, command, [index, region, zone])
    if status == 0 and run.dies_for_good(index) and run.wait_until(run.scenario["duration_s"]):
        return run_witness(run, f"witness{index}", alone)
    return status


def run_witness(run: Run, name: str, relay: list[object]) -> int:
    """Serves a dead relay's sync log to the judge, as a cluster of its own without recordings."""
    catalog = ["--catalog", run.args.data / name]
    run.start(name, [run.args.program, "catalog", "init", *catalog]).wait()
    return run.serve(name, [*relay, *catalog, "--port", WITNESS_PORT, "--threads", 1], [])


def found_cluster(run: Run) -> None:
    """Tries until etcd answers. The other relays wait for this by themselves."""
    etcd = ",".join(addresses(run.args.etcd, ETCD_PORT, "http://"))
    command: list[object] = [run.args.program, "catalog", "init", "--etcd", etcd]
    # Status 2 says that the cluster has been founded already.
    while run.start("init", command).wait() == 1 and not run.ended.wait(0.2):
        pass


def run_driver(run: Run, index: int) -> int:
    args = run.args
    command = [args.program, "bench", args.scenario, "--token", run.token, *run.trust]
    command += ["--relay", ",".join(addresses(args.relays, UDP_PORT))]
    command += ["--threads", args.driver_threads, *(f"--set={it}" for it in args.set)]
    command += ["--traces", args.traces] if args.traces else []
    command += ["--footage", args.footage] if args.footage else []
    leader = addresses(args.drivers[:1], LEAD_PORT)[0]
    if index > 0:
        command += ["--follow", leader]
        return run.start(f"driver{index}", command, PANORELAY_LOG=DRIVER_LOG).wait()
    command += ["--lead", leader, "--drivers", len(args.drivers), "--start-at", args.start_at]
    command += ["--witness", ",".join(addresses(args.relays, HTTP_PORT))]
    command += ["--out", args.data / "judged"]
    process = run.start("driver0", command, PANORELAY_LOG=DRIVER_LOG)
    for event in run.events:
        run.wait_until(event["at_s"] - STATUS_INTERVAL_S)
        keep_status(run, f"status-before-{event['at_s']}s")
    await_safety(run)
    code = process.wait()
    for report in (args.data / "judged").glob("report.*"):
        (args.out / report.name).write_bytes(report.read_bytes())
    lines = (args.out / "driver0.log").read_text().splitlines()
    print(*(line for line in lines if " TRACE " not in line), sep="\n")
    return code


def await_safety(run: Run) -> None:
    """Prints the catalog's counts after the run, until the recordings are safe."""
    end_s = math.ceil(run.scenario["duration_s"])
    run.wait_until(end_s)
    while run.now_s() < end_s + run.args.linger_s - 2 * STATUS_INTERVAL_S:
        if not run.wait_until(run.now_s() + STATUS_INTERVAL_S):
            break
        status = keep_status(run, "status-after")
        if status.get("recordings_are_safe"):
            print(f"{run.now_s():.0f} s: the recordings are safe", flush=True)
            return
        print(f"{run.now_s():.0f} s:", status.get("catalog", {}).get("counts"), flush=True)
    print("the recordings are not known to be safe: see status-after.json")


def keep_status(run: Run, name: str) -> dict[str, Any]:
    """Stores and returns the cluster's status, which is empty if no relay gives it."""
    lasting = [it for index, it in enumerate(run.args.relays) if not run.dies_for_good(index)]
    entries = ",".join(addresses(lasting, HTTP_PORT))
    command = [run.args.program, "status", "--json", "--http", entries, "--token", run.token]
    status = subprocess.run([*command, *run.trust], stdout=subprocess.PIPE)
    (run.args.out / f"{name}.json").write_bytes(status.stdout)
    return dict(json.loads(status.stdout or "{}"))


def log_usage(run: Run) -> None:
    """Writes a line for each second, with a round trip to some relay's machine."""
    args = run.args
    trust = ssl.create_default_context(cafile=args.secrets / "ca.pem")
    trust.check_hostname = False
    hosts = [socket.gethostbyname(it) for it in args.relays]
    others = {name: usage.processes_named(name) for name in args.watch}
    with open(args.out / "usage.jsonl", "a", buffering=1) as log:
        for second in range(max(0, math.ceil(run.now_s())), int(run.scenario["duration_s"]) + 1):
            if not run.wait_until(second):
                return
            line: dict[str, Any] = {"second": round(run.now_s(), 3), "cores": os.cpu_count()}
            line["machine"] = usage.machine_totals()
            ours = {name: [process.pid] for name, process in list(run.processes.items())}
            for name, pids in (others | ours).items():
                with contextlib.suppress(OSError, IndexError):  # It has been killed.
                    line[name] = usage.process_totals(pids[0])
            for index in (n for n in range(len(hosts)) if f"relay{n}" in line):
                with contextlib.suppress(OSError):
                    url = f"https://{hosts[index]}:{HTTP_PORT}"
                    line[f"relay{index}"] |= usage.relay_metrics(url, run.token, trust)
                    line[f"relay{index}"] |= usage.relay_waits(url, run.token, trust)
            line["round_trip_ms"] = usage.round_trip_ms((random.choice(hosts), HTTP_PORT))
            print(json.dumps(line, separators=(",", ":")), file=log)


def play(args: argparse.Namespace) -> int:
    args.out.mkdir(parents=True, exist_ok=True)
    args.data.mkdir(parents=True, exist_ok=True)
    run = Run(args)
    roles = [(run_etcd, args.etcd), (run_relay, args.relays), (run_driver, args.drivers)]
    parts = [(role, n) for role, hosts in roles for n, it in enumerate(hosts) if it in args.here]
    if not parts:
        sys.exit("--here names no machine of --etcd, --relays or --drivers")
    for stop_signal in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop_signal, lambda *_: run.stop())
    threading.Thread(target=log_usage, args=[run], daemon=True).start()
    with ThreadPoolExecutor(len(parts)) as pool:
        try:
            started = [pool.submit(role, run, index) for role, index in parts]
            return max(abs(it.result()) for it in started)
        finally:
            run.stop()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.set_defaults(program=os.environ.get("PANORELAY", "target/release/panorelay"))
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("secrets").add_argument("folder", type=Path)
    add = commands.add_parser("run").add_argument
    add("scenario", type=Path)
    for flag, text in [
        ("--etcd", "the machines of etcd, which are dealt out to the zones as relays are"),
        ("--relays", "a machine or address for each of the scenario's relays"),
        ("--drivers", "the machines that play cameras and viewers"),
        ("--here", "those of all these names that stand for this machine"),
    ]:
        add(flag, required=True, type=lambda it: it.split(","), metavar="HOST,...", help=text)
    add("--secrets", required=True, type=Path, help="the folder that `secrets` made")
    add("--start-at", required=True, type=int, help="the Unix time of the scenario's second 0")
    add("--out", required=True, type=Path, help="a folder for logs and results")
    add("--data", required=True, type=Path, help="a new folder for disks and the history")
    add("--sync-logs", type=Path, help="a folder for the judge's evidence, in place of --data")
    add("--traces", help="as for `panorelay bench`")
    add("--footage", help="likewise")
    add("--set", action="append", default=[], help="as for `panorelay`")
    add("--watch", action="append", default=[], help="log this program's use too, such as a tunnel")
    add("--driver-threads", type=int, default=2)
    add("--linger-s", type=int, default=60, help="how long servers outlast the run, for reading")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    if arguments.command == "secrets":
        make_secrets(arguments.folder, arguments.program)
    else:
        sys.exit(play(arguments))
