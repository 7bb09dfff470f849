# A call's end erased the last second that a front had

**Found by.** An independent test of suspected losses (leads-10).

**How it showed.** A link from a front to its tiler stalled for a second, and the call was ended meanwhile. The export lacked the last 30 pictures, or only the first of them, and nothing said so.

**Cause.** There were two. The front took any rest of under 1.5 s for what the camera had sent after the end, and settled it. And a tiler whose share broke off made a last frame for sound that outlasted its pictures, and reported it as saved, so the front took the picture of that moment for saved too.

**Fix.** The margin is gone, and a front records all that it has read. So that this is not more than before, a tiler that hears of an end from relays has the camera cut off at once. A share that breaks off reports nothing beyond the pictures that have surely come.

**Test.** `so_it_is_with_full_spools_stalls_at_an_end_and_silent_cameras`.
