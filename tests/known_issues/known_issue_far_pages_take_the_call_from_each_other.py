"""A second guide goes live on a cluster that is 200 ms away, and the first page must stop. In the
control it is 20 ms away.

It shows only now and then.
"""

import time

from harness.common import CONTROL
from harness.whip import SERVER, Browsers, Cluster, Link, forward_pages, numbered, run, write_y4m


def case(world):
    link, cluster = Link(world, 0.02 if CONTROL else 0.2), Cluster(world, SERVER)
    cluster.ingest()
    forward_pages(world, link)
    call, camera = cluster.call("hall"), write_y4m(world.folder / "camera.y4m", numbered(60))
    browsers = Browsers(
        world, link, guide=call["guide_link"], flag=f"--use-file-for-fake-video-capture={camera}"
    )
    browsers("""globalThis.open = await chromium(given.flag);
                globalThis.first = await open(given.guide); await goLive(first); await first.getByText("You are live.").waitFor();
                globalThis.second = await open(given.guide); await goLive(second);""")
    time.sleep(40)
    first, second = browsers("return [await panel(first), await panel(second)]")
    taken = cluster.camera("hall").get("reconnects")
    if first["start"] == "Go live" and second["progress"] == "You are live.":
        return False, f"the first page stopped and said: {first['problem']}"
    return True, (
        f"after 40 s the pages show {first['progress'] or first['problem']!r} and {second['progress'] or second['problem']!r}, "
        f"and the call has changed its camera {taken} times"
    )


run(case)
