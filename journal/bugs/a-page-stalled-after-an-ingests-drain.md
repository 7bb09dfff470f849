# A page stalled for 0.8 s after an ingest's drain

Reports: none; found by [the outside check](../outside-check.md#what-the-sixteenth-round-broke). **Open; one fix was tried.**

**How it showed.** In `npm --prefix web run audit -- ingests OUT 3956792`, one page showed no new picture and played no voice for 823 ms, about a second after its picture had returned from the drain.
That audit had a freeze on earlier code too.

**Cause.** Not found. The page's own thread stood still for as long, on a busy machine, so it may not be the player's fault.

**What was tried.** Each new take compiled the shaders and made the meshes again, on the page's thread. They are now kept (`web/test/surface.test.ts`). That did not cure it:
in [the next round](../outside-check.md#what-the-seventeenth-round-broke) the same seed stalled the same page for 801 ms at the same place. A second run of it, on a quieter machine, passed.

**Test.** None in `make test`. The audit above shows it, but not on every seed.
