"""A call with a `keep_s` is made in a new cluster, and a recording that is older than that is
imported into it.

The guide says that the call's retention counts from the recording's date. It is never erased,
although a take that is recorded in that call afterwards is. The control records the first take
in the new cluster itself. With --expire, a take of 40 days ago is imported, and `recording
expire --keep 30days` keeps it. That needs faketime.
"""

import sys
import time

from harness.common import CONTROL, need, wait
from harness.procedures import Cluster, clock, main, until


def case():
    old, new = Cluster([1, 2], name="old"), Cluster([1, 2], name="new", base=5000)
    old.await_safe()
    new.await_safe()
    take = old.record("hall", before=clock("-40d") if "--expire" in sys.argv else [])[0]
    need(old.run("recording fetch hall")[0] == 0, "the fetch failed")
    time.sleep(12)
    new.must(
        "POST",
        "calls",
        {"name": "hall", "record": True, "keep_s": None if "--expire" in sys.argv else 10},
    )
    if CONTROL:
        take = new.record("hall")[0]
    else:
        need(new.run("recording import hall.panorec")[0] == 0, "the import failed")

    def find(take):
        return [it for it in new.recordings("hall") if take in it["takes"]]

    if "--expire" in sys.argv:
        said = new.run(f"recording expire --keep {'0s' if CONTROL else '30days'}")
        days = [round((time.time() - it["end_ms"] / 1000) / 86400) for it in find(take)]
        return (
            days,
            f"`expire` said {said}, and the ages in days of the recordings that are left are {days}",
        )

    new.must("POST", "calls/hall/close")
    new.must("POST", "calls/hall/open")
    time.sleep(2)
    later = new.record("hall")[0]
    until("the later recording has expired", lambda: not find(later), 90)
    wait(lambda: not find(take), 40)
    ages = [round(time.time() - it["end_ms"] / 1000) for it in find(take)]
    return (
        ages,
        f"with a keep_s of 10, a later recording has expired, and the ages in seconds of those that are left are {ages}",
    )


main(case)
