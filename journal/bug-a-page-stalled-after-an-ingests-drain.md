# A page stalled for 0.8 s after an ingest's drain

Reports: none; found by [the outside check](outside-check.md#what-the-sixteenth-round-broke). **Open; no fix has been tried.**

**How it showed.** In `npm --prefix web run audit -- ingests OUT 3956792`, one page showed no new picture and played no voice for 823 ms, about a second after its picture had returned from the drain.
That audit had a freeze on earlier code too.

**Cause.** Not found. The page's own thread stood still for as long, on a busy machine, so it may not be the player's fault.

**Test.** None yet: nobody has made it happen at will.
