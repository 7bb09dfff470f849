"""A front crashes and is started again, and its camera connects to another 8 s later. The tiler
runs all along, and the mark Recording stands, so what Ann says meanwhile must be in the MP4.
With --control the camera is away as long, and no front crashes. With --stays-down the front
crashes and is not started again.

It shows only now and then.
"""

import os
import sys

from harness.common import CONTROL
from harness.pool import main, runs
from harness.stories import story
from harness.talk import WORD_S


def case(lab):
    os.environ["LENGTH"] = "22"
    fault = [] if CONTROL else ["6:frontgone" if "--stays-down" in sys.argv else "6:frontkill"]
    movie, ann, _ = story(lab, ["--other-front", *fault, "6:away:8"])
    lost_s = len(movie.lost) * WORD_S
    return (
        lost_s > 2.5,
        f"{lost_s:.1f} s of talk under the mark are not in the MP4 (words {runs(movie.lost)})",
    )


main(case, 250)
