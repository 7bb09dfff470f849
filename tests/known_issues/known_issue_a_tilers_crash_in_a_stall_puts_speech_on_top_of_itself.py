"""A camera's link stalls for 14 s, and Ann talks on. 11 s into that, the tiler crashes, and is
later started again. All pictures come. Each of her words must be beside the picture of its
moment, and none on top of another. With --control the tiler does not crash. --no-standby leaves
the standby out.

It shows only now and then.
"""

import sys

from harness.common import CONTROL, need
from harness.pool import main, runs
from harness.stories import story


def case(lab):
    movie, ann, _ = story(
        lab,
        ["--standby"] * ("--no-standby" not in sys.argv)
        + ["4:stall:14"]
        + ["15:kill"] * (not CONTROL),
    )
    need(not movie.lacks(range(530)), "all pictures are there")
    early = [k for k, late_s in movie.late_s.items() if k >= 75 and abs(late_s) > 3]
    saw = f"words [{runs(sorted(early))}] are up to {-min(movie.late_s.values()):.1f} s before their pictures; on top of others: [{runs(movie.on_top)}]"
    return len(early) > 3 or len(movie.on_top) > 3, saw


main(case, 250)
