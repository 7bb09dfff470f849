# A tiler's death in a stall misdates what the camera held back

**Found by.** An independent test of the connectors and cameras (lens-9). It is open.

**How it showed.** A note on what was filmed at 10 s had the time of 34 s.

**Cause.** By reading, the next take is dated by the loss of the tiler, although its first picture follows straight on from the last take's.

**Fix.** None has been tried. The front knows when that picture arrived, and could give the next tiler its date.

**Test.** None in `make test`.
