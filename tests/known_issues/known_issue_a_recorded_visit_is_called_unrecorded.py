"""A visit that has a recording says `record` false (P343).

A camera publishes without --record, and a second one with it takes its place. With --control
the first has finished by then.
"""

import time

from harness import bills
from harness.common import CONTROL


def case():
    c = bills.Cluster([1, 2, 3], bills.Etcd())
    c.await_safe()
    first = c.start_run(f"publish --call hall {bills.CAMERA}" + " --duration-s 3" * CONTROL)
    bills.until("the call starts", lambda: c.kinds("hall"))
    first.wait() if CONTROL else time.sleep(2)
    c.record("hall", 5)
    bills.until("the recording's event", lambda: "recording.finished" in c.kinds("hall"))
    visits = c.must("GET", "visits/hall")["visits"]
    starts = [it["record"] for it in c.events("hall")[0] if it["type"] == "call.started"]
    seconds = [it["seconds"] for it in c.recordings("hall")]
    return (
        not any(it["record"] for it in visits),
        f"the recordings have {seconds} s; `record` is {[it['record'] for it in visits]} in the visits, and {starts} in `call.started`",
    )


bills.main(case)
