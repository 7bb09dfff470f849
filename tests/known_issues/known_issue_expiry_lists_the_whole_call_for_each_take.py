"""An archive has 3,000 recordings of one take each, all in one call, as from a camera that films
ten times a day for ten months. `recording expire` erases the oldest twenty. The script counts
the bytes that the relays read from files meanwhile.

It is right if they read no more than for listing all takes five times.

--control: each recording is in a call of its own.
"""

import pathlib
import time

from harness.common import CONTROL, need
from harness.disks import FOLDER_ARCHIVE, last_line, main, option


def bytes_read(cluster):
    return sum(
        int(pathlib.Path(f"/proc/{it.pid}/io").read_text().split()[1])
        for it in cluster.relays.values()
    )


def case(cluster):
    takes, due, step_ms = option("takes", 3000), 20, 8_640_000
    first = int(time.time() * 1000) - takes * step_ms
    cluster.found()
    cluster.flags = FOLDER_ARCHIVE
    cluster.start_all(3)
    numbers = [first + step_ms * it for it in range(takes)]
    cluster.add_past(
        "archive",
        {f"hall-{it}": [[it]] for it in numbers} if CONTROL else {"hall": [[it] for it in numbers]},
    )

    before = bytes_read(cluster)
    need(len(cluster.takes()) == takes + 1, "not all takes are listed")
    listing, before, began = bytes_read(cluster) - before, bytes_read(cluster), time.monotonic()
    status, said = cluster.run(
        f"recording expire --keep {(takes - due) * step_ms // 1000 + 4000}s", timeout=600
    )
    listings, seconds = (bytes_read(cluster) - before) / listing, time.monotonic() - began
    need(
        status == 0 and len(cluster.takes()) == takes + 1 - due,
        f"expire did not erase {due} takes: {last_line(said)}",
    )
    return (
        listings > 5,
        f"erasing {due} of {takes} takes took {seconds:.0f} s, and read as much as {listings:.1f} listings of all of them",
    )


main(case)
