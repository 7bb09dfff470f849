"""A take whose number is 40 days old is fetched, and imported into the call `moved`. `recording
expire --keep 30days` is run. The guide says that its retention counts from the date of its
number. The camera's clock is set by libfaketime.

It is right to erase the imported take.

--control: `--keep` is shorter than the time since the import.
"""

import pathlib
import time

from harness.common import CONTROL, need
from harness.disks import last_line, main


def case(cluster):
    library = next(pathlib.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "libfaketime is not installed")
    cluster.found()
    cluster.start_all(3)
    past = {
        "LD_PRELOAD": str(library),
        "FAKETIME": "-40d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    take = cluster.record(1, env=past).take()
    need(cluster.run("recording fetch hall")[0] == 0, "the take was not fetched")
    need(
        cluster.run("recording import hall.panorec --call moved")[0] == 0,
        "the take was not imported",
    )
    time.sleep(6)
    status, said = cluster.run(f"recording expire --keep {'3s' if CONTROL else '30days'}")
    left, days = len(cluster.takes("moved")), (time.time() - take / 1000) / 86_400
    return (
        left,
        f"expire exited with {status} ({last_line(said)}), and left {left} of 1 imported takes, which is {days:.0f} days old by its number",
    )


main(case)
