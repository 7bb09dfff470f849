"""What a Linux machine and its processes have used so far. All figures but memory are totals."""

import contextlib
import json
import os
import re
import socket
import ssl
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

Totals = dict[str, float]

CPU_KINDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512
WAITS_MS = [0, 5, 10, 20, 30, 50, 100, 200]


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine_totals() -> Totals:
    """Seconds of CPU by kind, packets and bytes by interface, and the disks' work."""
    ticks = zip(CPU_KINDS, rows("/proc/stat")[0][1:], strict=False)
    totals = {f"{kind}_s": int(count) / os.sysconf("SC_CLK_TCK") for kind, count in ticks}
    udp = dict(zip(*(row for row in rows("/proc/net/snmp") if row[0] == "Udp"), strict=True))
    totals["udp_received"] = int(udp["InDatagrams"])
    totals["udp_sent"] = int(udp["OutDatagrams"])
    totals["udp_dropped"] = int(udp["RcvbufErrors"]) + int(udp["SndbufErrors"])
    for name, *counts in rows("/proc/net/dev")[2:]:
        columns = {"bytes_in": 0, "packets_in": 1, "bytes_out": 8, "packets_out": 9, "dropped": 11}
        if int(counts[0]) > 0:
            totals |= {f"{name} {what}": int(counts[at]) for what, at in columns.items()}
    disks = [row for row in rows("/proc/diskstats") if Path(f"/sys/block/{row[2]}/device").exists()]
    totals["disk_written_bytes"] = sum(int(row[9]) for row in disks) * SECTOR_BYTES
    totals["disk_busy_s"] = sum(int(row[12]) for row in disks) / 1000
    return totals


def process_totals(pid: int) -> Totals:
    """A process's memory and kernel time, and how long its threads ran and waited for a core."""
    pages = int(rows(f"/proc/{pid}/statm")[0][1])
    system = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[12])
    totals: Totals = defaultdict(float)
    totals["memory_mib"] = pages * os.sysconf("SC_PAGE_SIZE") / 2**20
    totals["system_s"] = system / os.sysconf("SC_CLK_TCK")
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            name = (task / "comm").read_text().strip()
            ran_ns, waited_ns, _ = map(int, (task / "schedstat").read_text().split())
            totals[f"ran {name}"] += ran_ns / 1e9
            totals["waited_s"] += waited_ns / 1e9
    return {name: round(total, 3) for name, total in totals.items()}


def processes_named(name: str) -> list[int]:
    found = []
    for comm in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            found += [int(comm.parent.name)] * (comm.read_text().strip() == name)
    return found


def round_trip_ms(address: tuple[str, int]) -> float:
    """How long the other machine's kernel takes to accept or refuse a connection. At most 500."""
    began = time.monotonic()
    with contextlib.suppress(OSError):
        socket.create_connection(address, timeout=0.5).close()
    return round((time.monotonic() - began) * 1000, 2)


def ask(url: str, token: str, trust: ssl.SSLContext) -> str:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    direct = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
    return str(urllib.request.build_opener(*direct).open(request, timeout=0.5).read().decode())


def relay_waits(url: str, token: str, trust: ssl.SSLContext) -> Totals:
    """How many packets have waited for over so many milliseconds, at each shard of a relay."""
    shards = json.loads(ask(f"{url}/status/relay", token, trust))["shards"]
    totals = {
        f"shard {index} over {ms} ms": sum(
            count for us, count in shard["waits_us"].items() if int(us) > ms * 1000
        )
        for index, shard in enumerate(shards)
        for ms in WAITS_MS
    }
    return {name: total for name, total in totals.items() if total}


def relay_metrics(url: str, token: str, trust: ssl.SSLContext) -> Totals:
    """A relay's metrics under short names, without histograms and zeros."""
    text = ask(f"{url}/metrics", token, trust)
    series = re.findall(r"(?m)^panorelay_(?!turn_to_sharp|build)(\S+) ([0-9.]+)$", text)
    named = {re.sub(r'_total|"|\w+=', "", name): round(float(it), 3) for name, it in series}
    return {name: value for name, value in named.items() if value}
