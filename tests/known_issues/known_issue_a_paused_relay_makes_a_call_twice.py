"""One `POST /api/calls` with one Idempotency-Key makes two calls (P253).

The request reaches a relay that stands still. It is sent again to another, as the guide says,
and the call that this makes is recorded. The first relay then goes on, and carries the request
out again. With --control nothing is recorded meanwhile.
"""

import concurrent.futures
import signal
import time

from harness import bills
from harness.common import CONTROL, need

TITLES = ["Hall", "Roof", "Yard"]


def case():
    c = bills.Cluster([1, 2, 3, 4], bills.Etcd())
    c.await_safe()
    c.must("GET", "calls", relay=4)
    paused = c.relays.pop(4)
    paused.send_signal(signal.SIGSTOP)

    def make(title, relay):
        return c.api("POST", "calls", {"title": title, "record": True}, key=title, relay=relay)

    with concurrent.futures.ThreadPoolExecutor() as threads:
        first = [threads.submit(make, title, 4) for title in TITLES]
        time.sleep(5)
        again = [make(title, 1) for title in TITLES]
        need(all(status == 201 for status, _ in again), f"the retries got {again}")
        names = [call["name"] for _, call in again]
        list(threads.map(lambda name: c.record(name, 2, "" if CONTROL else "--record"), names))
        paused.send_signal(signal.SIGCONT)
        late = [
            (status, call["name"] if status == 201 else call)
            for status, call in (it.result() for it in first)
        ]
    listed = sorted(it["name"] for it in c.must("GET", "calls")["calls"])
    return len(listed) > len(
        TITLES
    ), f"three requests made {listed}; the retries were given {names}, and the first tries {late}"


bills.main(case)
