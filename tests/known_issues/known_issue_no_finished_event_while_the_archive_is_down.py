"""While the archive is down, no `recording.finished` is made (P480, P272).

The bucket is stopped, and a call is recorded and confirmed on the relays' disks. With --control
the bucket runs.
"""

from harness import bills
from harness.common import CONTROL, wait


def case():
    bucket, hook = bills.Bucket(), bills.Webhook()
    c = bills.Cluster(
        [1, 2, 3], bills.Etcd(), flags=lambda n: f"{bucket.flags} {hook.flags}", env=bucket.env
    )
    c.await_safe()
    c.must("POST", "calls", {"name": "hall", "record": True})

    def told():
        return [it["recording"]["id"] for it in hook.events if it["type"] == "recording.finished"]

    c.record("hall")
    bills.until("the first recording is told", told)
    c.must("POST", "calls/hall/end")
    if not CONTROL:
        bucket.stop()
    take, saved = c.record("hall", 3)
    wait(lambda: take in told(), 90)
    kinds = [it["type"] for it in hook.events]
    return (
        take not in told(),
        f"a second recording had {saved} frames saved; its event has come within 90 s: {take in told()}; the webhook has {kinds}",
    )


bills.main(case)
