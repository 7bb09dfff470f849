# A gap after a tiler's loss misdates what follows

**Found by.** An independent test of the mends (again-4).

**How it showed.** A pool's only tiler was away from 5 to 14 s. The camera's link was down from 8 to 40 s, and it dropped what it filmed meanwhile. A note made at 52 s had the time of 20 s.

**Cause.** [The mend of stalls](a-stall-without-a-tiler-misdated-frames.md) dates the next take by the log's times, which leave out a gap of over 1 s.

**It is open.** No fix was tried. The mend stays: e061883f is 26 s early here too, and the code between the two was right here only by misdating every stall that is held back.

**Test.** `known_issue_a_gap_after_a_tilers_loss_misdates_frames`.
