"""The links of a deleted recording count against their call's 256, although nothing lists them and
none works (P287, P264).

A recording is shared 256 times and deleted. The call's next recording is then shared once. With
--control the first is shared 200 times.
"""

from harness import bills
from harness.common import CONTROL


def case():
    c = bills.Cluster([1, 2, 3], bills.Etcd())
    c.await_safe()
    c.must("POST", "calls", {"name": "hall", "record": True})

    def record():
        c.record("hall")
        return bills.until(
            "the recording has ended", lambda: [it for it in c.recordings("hall") if it["ended"]]
        )[0]["id"]

    first = record()
    for _ in range(200 if CONTROL else 256):
        c.must("POST", f"recordings/hall/{first}/shares", {"valid_s": 365 * 86400})
    c.must("DELETE", f"recordings/hall/{first}")
    c.must("POST", "calls/hall/end")
    second = record()
    listed = sum(len(it["shares"]) for it in c.recordings("hall"))
    status, answer = c.api("POST", f"recordings/hall/{second}/shares", {})
    return (
        status != 201,
        f"the call lists {listed} links, and a new one gets {status} {answer.get('error', '')}",
    )


bills.main(case)
