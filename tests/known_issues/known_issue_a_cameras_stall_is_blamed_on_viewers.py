"""A camera that sends nothing for 2 s at a time gets no finding, and its viewer's link is blamed
instead (P346, P347).

One viewer watches over a perfect link. The camera stands still three times for 2 s. With
--control it does not.
"""

import signal
import time

from harness import bills
from harness.common import CONTROL


def case():
    c = bills.Cluster([1, 2, 3], bills.Etcd())
    c.await_safe()
    camera = c.start_run(f"publish --call hall {bills.CAMERA} --duration-s 35")
    viewer = c.start_run("watch --call hall")
    bills.until("the viewer is in", lambda: "participants.joined" in c.kinds("hall"))
    for _ in range(3 * (not CONTROL)):
        time.sleep(5)
        camera.send_signal(signal.SIGSTOP)
        time.sleep(2)
        camera.send_signal(signal.SIGCONT)
    camera.wait(), viewer.wait()
    visit = bills.until(
        "the visit's end",
        lambda: [it for it in c.must("GET", "visits/hall")["visits"] if it["end_ms"]],
    )[0]
    page = c.must("GET", f"visits/hall/{visit['began_ms']}")
    findings = [(it["cause"], it["problem"]) for it in page["findings"]]
    minutes = [
        {key: it[key] for key in ("freezes", "frozen_ms", "loss", "lag_ms", "problems")}
        for it in page["minutes"]
    ]
    return (
        any(cause in ("viewer_link", "audience") for cause, _ in findings),
        f"the findings are {findings}, and the minutes {minutes}; the camera was live for {visit['live_seconds']} s",
    )


bills.main(case)
