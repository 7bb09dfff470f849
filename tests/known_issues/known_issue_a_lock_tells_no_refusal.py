"""Someone whom a lock keeps out makes no `participants.refused` (P491).

A call is locked, and a newcomer with the viewers' link tries for 10 s. With --control the call
is full instead.
"""

from harness import bills
from harness.common import CONTROL, need, wait


def case():
    c = bills.Cluster([1, 2, 3], bills.Etcd())
    c.await_safe()
    token = c.must("POST", "calls", {"name": "hall", "max_viewers": 1 if CONTROL else 10})[
        "viewer_link"
    ].split("#token=")[1]
    c.start_run(f"publish --call hall {bills.CAMERA}")
    c.start_run("watch --call hall", PANORELAY_TOKEN=token)
    bills.until("a viewer is in", lambda: "participants.joined" in c.kinds("hall"))
    if not CONTROL:
        c.must("POST", "calls/hall/lock")
    status, _, err = bills.run(
        "watch --call hall --duration-s 10", {**c.variables(), "PANORELAY_TOKEN": token}
    )
    need(status != 0, "the newcomer got in")
    reasons = wait(
        lambda: [
            it["reason"] for it in c.events("hall")[0] if it["type"] == "participants.refused"
        ],
        30,
    )
    return (
        not reasons,
        f"the newcomer was told: {err.splitlines()[-1]}; the refusals that were told within 30 s: {reasons}",
    )


bills.main(case)
