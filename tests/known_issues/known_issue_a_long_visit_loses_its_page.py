"""A visit that goes on has no page and is not listed, once its `call.started` has expired (P342,
P343).

A camera stays live while the wall clocks of all relays are set 31 days ahead, in place of that
wait. A viewer then comes and goes. With --control they are set 29 days ahead.
"""

import glob
import pathlib
import time

from harness import bills
from harness.common import CONTROL, need, wait


def case():
    offset, days = pathlib.Path("offset").absolute(), 29 if CONTROL else 31
    offset.write_text("+0\n")
    library = need(
        glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed"
    )[0]
    env = {
        "LD_PRELOAD": library,
        "FAKETIME_TIMESTAMP_FILE": str(offset),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    c = bills.Cluster([1, 2, 3], bills.Etcd(), env=env)
    c.await_safe()
    camera = c.start_run(f"publish --call site {bills.CAMERA} --fps 10")
    bills.until("the call starts", lambda: c.kinds("site"))
    offset.write_text(f"+{days}d\n")
    time.sleep(20)
    c.run("watch --call site --duration-s 5")
    bills.until("the stay's event", lambda: "participants.left" in c.kinds("site"))
    wait(lambda: "call.started" not in c.kinds("site"), 80, 2)
    need(camera.poll() is None and "call.ended" not in c.kinds("site"), "the call has ended")
    listed = c.must("GET", "visits/site")
    status, page = c.api("GET", f"visits/site/{int((time.time() + days * 86400) * 1000)}")
    return (
        not listed["visits"] or status != 200,
        f"the call is live, and its events are {c.kinds('site')}; its visits are {listed}, and its page gets {status} {page.get('error', '')}",
    )


bills.main(case)
