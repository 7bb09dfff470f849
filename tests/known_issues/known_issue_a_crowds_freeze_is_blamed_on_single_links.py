"""In a call of 300, a freeze that every viewer has is blamed on the links of 50 of them, and not
on the audience (P347, P350).

All viewers report one freeze at the same moment, as they do when a relay stalls. With --control
the call has 90.
"""

import asyncio
import collections

from harness import bills
from harness.common import CONTROL, need

VIEWERS = 90 if CONTROL else 300


def case():
    c = bills.Cluster([1, 2, 3], bills.Etcd())
    c.await_safe()
    token = c.must("POST", "calls", {"name": "hall"})["viewer_link"].split("#token=")[1]
    camera = c.start_run(f"publish --call hall {bills.CAMERA} --fps 10 --duration-s 55")
    bills.until("the call starts", lambda: c.kinds("hall"))

    async def watch():
        viewers = await asyncio.gather(
            *(
                bills.Viewer().join(c.port(1 + number % 3), "hall", token)
                for number in range(VIEWERS)
            )
        )
        await asyncio.sleep(12)
        need(camera.poll() is None, "the viewers came too late")
        for viewer in viewers:
            viewer.say(type="freezes", count=1, ms=2000)
        await asyncio.to_thread(camera.wait)

    asyncio.run(watch())
    visit = bills.until(
        "the visit's end",
        lambda: [it for it in c.must("GET", "visits/hall")["visits"] if it["end_ms"]],
    )[0]
    page = c.must("GET", f"visits/hall/{visit['began_ms']}")
    freezes, causes = (
        sum(it["freezes"] for it in page["minutes"]),
        collections.Counter(it["cause"] for it in page["findings"]),
    )
    need(
        freezes == VIEWERS and "camera" not in causes,
        f"the minutes have {freezes} freezes, and the findings are {causes}",
    )
    return (
        "audience" not in causes,
        f"{page['stays']} viewers had {freezes} freezes in one minute, and the findings are {dict(causes)}",
    )


bills.main(case)
