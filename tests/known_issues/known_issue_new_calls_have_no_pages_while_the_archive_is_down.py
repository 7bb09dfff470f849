"""While the archive is down, a call that has nothing there has no events and no visits (P480,
P342).

Some calls move the oldest events to the bucket, in batches that `--set events.batch_kb` makes
small. The bucket is then stopped, and a new call is made and watched. With --control the bucket
runs.
"""

import concurrent.futures
import pathlib
import time

from harness import bills
from harness.common import CONTROL


def case():
    bucket = bills.Bucket()
    c = bills.Cluster(
        [1, 2, 3],
        bills.Etcd(),
        flags=lambda n: f"{bucket.flags} --set events.batch_kb=2",
        env=bucket.env,
    )
    c.await_safe()
    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda number: c.record(f"old{number}", 1, ""), range(12)))
    bills.until("the bucket has events", lambda: list(pathlib.Path("s3").rglob("all/*/*.gz")))
    time.sleep(15)
    last = c.events()[0][-1]["id"]
    if not CONTROL:
        bucket.stop()
    c.must("POST", "calls", {"name": "new"})
    c.record("new", 3, "")
    bills.until("the new events", lambda: len(c.must("GET", f"events?after={last}")["events"]) >= 2)
    paths = [
        f"events?after={last}",
        "events?call=new",
        "visits/new",
        f"visits/new/{int(time.time() * 1000)}",
    ]
    answers = {path.split("=")[0].rstrip("0123456789"): c.api("GET", path)[0] for path in paths}
    return set(answers.values()) != {
        200
    }, f"a call whose events are all in the catalog gets {answers}"


bills.main(case)
