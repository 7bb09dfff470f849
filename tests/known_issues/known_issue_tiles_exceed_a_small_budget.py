"""A fixed camera's base takes about 0.4 Mbit/s, and the relays have `--floor base`. The call's
`max_mbps` is set a quarter above all that a viewer of the base alone is sent. That viewer then
asks for tiles too, and what it is sent is counted for 20 s, without the headers of TCP and IP.

--control: the camera walks.

It shows only now and then.
"""

import time

from harness import access
from harness.access import Cluster, enter, main, token_of
from harness.common import CONTROL, need


def measure(viewer):
    """The Mbit/s that a viewer is sent in the next 20 s: in all, and of tiles."""
    began = time.monotonic()
    time.sleep(20)

    def mbps(sizes):
        return sum(size for at, size in sizes if began <= at < began + 20) * 8 / 20e6

    return mbps((at, size) for at, size, _ in viewer.bytes), mbps(
        (at, size) for at, track, size in viewer.tracks if track >= 2
    )


def case(folder):
    access.CAMERA = (
        f"publish --synthetic {'walk' if CONTROL else 'still'} --grid 8x4 --top-mbps 30 --fps 30"
    )
    cluster = Cluster(folder, 2, flags="--floor base")
    link = token_of(cluster.make_call()["viewer_link"])
    cluster.camera()
    viewer = enter(cluster.place(), link)
    time.sleep(5)
    budget = round(1.25 * measure(viewer)[0], 2)
    cluster.must("PATCH", "calls/hall", {"max_mbps": budget})
    viewer.decoders = 0
    time.sleep(5)
    total, tiles = measure(viewer)
    need(total - tiles < budget, f"the base alone takes {total - tiles:.2f} Mbit/s")
    return (
        total > budget,
        f"with a budget of {budget} Mbit/s the viewer was sent {total:.2f}, of which {tiles:.2f} were tiles",
    )


main(case)
