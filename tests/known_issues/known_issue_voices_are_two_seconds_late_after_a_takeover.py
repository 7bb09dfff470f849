"""The live tiler is cut off from its relays for 6 s, and its standby takes over. Ann talks for 3 s
in every 4. From 10 s after the cut on, her words must be beside their pictures again. With
--control the tiler is killed instead. It needs root.

It shows only now and then.
"""

from harness.common import CONTROL, need
from harness.pool import main
from harness.stories import story


def case(lab):
    movie, ann, _ = story(lab, ["--standby", "--pauses", "8:kill" if CONTROL else "8:cut:6"])
    late = sorted(late_s for k, late_s in movie.late_s.items() if 90 <= k < 135)
    need(len(late) > 20 and not movie.lacks(range(530)), "the talk and the pictures are there")
    return (
        late[len(late) // 2] > 1,
        f"10 to 19 s after the fault, words are {late[0]:.1f} to {late[-1]:.1f} s after their pictures",
    )


main(case, 250)
