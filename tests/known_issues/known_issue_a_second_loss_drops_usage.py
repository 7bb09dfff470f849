"""The catalog is lost twice, and the relays are restarted in order while the first rebuild waits.
No disk is lost.

A call that goes on throughout is billed for a part of its time, with `may_be_short`. The
control leaves out the restarts.

It shows only now and then.
"""

import signal
import time

from harness.bills import CAMERA, Cluster, Etcd, main, until
from harness.common import CONTROL, need


def case():
    c = Cluster([1, 2, 3], Etcd(), flags=lambda n: f"--zone z{n} --drain-s 2")
    c.await_safe()
    cluster_id, started = c.catalog("id")[1], time.monotonic()
    camera = c.start_run(f"publish --call hall {CAMERA} --fps 5")
    until("the call starts", lambda: c.kinds("hall"))
    time.sleep(6)

    def lose(relays):
        c.etcd.lose()
        until("it is restored", lambda: c.catalog(f"restore --id {cluster_id} {relays}")[0] == 0)

    lose("1 2 3 9")  # The rebuild waits for a relay that does not run.
    time.sleep(20)
    for n in [] if CONTROL else [1, 2, 3]:
        c.stop(n)
        c.start(n)
        time.sleep(3)
    lose("1 2 3")
    until("events are listed", lambda: c.api("GET", "events")[0] == 200, 60)
    time.sleep(12)
    need(camera.poll() is None, "the camera has failed")
    camera.send_signal(signal.SIGINT)
    seconds = time.monotonic() - started
    until("the call ends", lambda: "call.ended" in c.kinds("hall"))
    time.sleep(18)
    events, is_short = c.events("hall")
    billed = sum(it.get("usage", it).get("live_seconds", 0) for it in events)
    return (
        billed < seconds - 8,
        f"a call of {seconds:.0f} s is billed {billed:.0f} s, and may_be_short is {is_short}",
    )


main(case)
