"""Each time etcd is slow to answer, a relay opens another connection to it, and never closes the
old one.
"""

import os
import signal
import time

from harness.common import CONTROL
from harness.pages import Cluster, main, request, run, spawn, until

URL, STALLS = "http://127.0.0.1:2379", 12


def case():
    etcd = spawn(
        f"etcd --data-dir etcd --listen-client-urls {URL} --advertise-client-urls {URL}".split(),
        "etcd.log",
    )
    until("etcd answers", lambda: request(f"{URL}/health")[0] == 200)
    cluster = Cluster(etcd=URL)
    cluster.must("GET", "calls")
    time.sleep(5)

    def connections():
        lines = run(
            ["ss", "-tnpH", "state", "established", "dport", "=", ":2379"]
        ).stdout.splitlines()
        return [sum(f"pid={relay.pid}," in it for it in lines) for relay in cluster.relays.values()]

    before = connections()
    for _ in range(STALLS):
        if not CONTROL:
            os.kill(etcd.pid, signal.SIGSTOP)
        time.sleep(1.5)
        os.kill(etcd.pid, signal.SIGCONT)
        time.sleep(3)
    time.sleep(45)
    after = connections()
    saw = f"the relays had {before} connections to etcd, and {after} 45 s after {0 if CONTROL else STALLS} stalls of 1.5 s"
    return max(after) >= max(before) + STALLS / 2, saw


main(case)
