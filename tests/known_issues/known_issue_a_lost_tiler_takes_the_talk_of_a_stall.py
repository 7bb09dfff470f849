"""A camera's link stalls for 14 s, and Ann talks on under the mark Recording. 11 s into that, the
tiler is lost with its spool. Her talk must be in the MP4, or the export must say that speech is
missing. With --control no tiler is lost.

It shows only now and then.
"""

import re

from harness.common import CONTROL
from harness.pool import main, notes, recordings, runs
from harness.stories import story
from harness.talk import WORD_S


def case(lab):
    movie, ann, _ = story(lab, ["4:stall:14"] + ["15:wipe"] * (not CONTROL))
    is_named = any(re.search("speech|said|voice|talk", it) for it in notes(movie))
    whole = [it["whole"] for it in recordings(lab, "c")]
    lost_s = len(movie.lost) * WORD_S
    return (
        lost_s > 2.5 and not is_named,
        f"{lost_s:.1f} s of talk under the mark are lost (words {runs(movie.lost)}); named: {is_named}; whole: {whole}",
    )


main(case, 250)
