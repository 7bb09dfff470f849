"""A call has 120 notes in a bucket that answers in 60 ms. A relay that has not read them yet is
asked for them as the player and the report ask: they wait for 20 s, and try again. It never
answers, since it reads them one by one, and forgets what it has read when its client goes. With
--control the call has 12 notes.
"""

import time

from harness.common import CONTROL, need, until
from harness.notes import ARCHIVE, Cluster, each, run, start_s3


def case(world):
    bucket, count = start_s3(world), 12 if CONTROL else 120
    cluster = Cluster(world, 3, *ARCHIVE)
    at = dict(take=cluster.record("hall")["id"], at_s=1)

    def add(nth):
        note = {"text": f"note {nth}", **at}
        until(
            "a note is added",
            lambda: cluster.request("POST", "calls/hall/notes", note, key="key")[0] == 201,
            120,
            2,
        )

    each(add, range(count), 3)
    until("only the bucket has the notes", lambda: not world.files_with('"note ', "disk-*"), 90, 1)
    bucket.delay_s, before = 0.06, bucket.requests
    for tries in range(1, 4):
        began = time.monotonic()
        status, answer = cluster.request("GET", "calls/hall/notes", relay=1, timeout=20)
        if status == 200:
            need(len(answer["notes"]) == count, "the list is short")
            return False, f"try {tries} listed {count} notes in {time.monotonic() - began:.1f} s"
        time.sleep(1)
    return (
        True,
        f"three tries of 20 s listed none of {count} notes, and sent the bucket {bucket.requests - before} requests",
    )


run(case)
