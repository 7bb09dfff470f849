# A drain cut off the camera of a call that a wrong clock had numbered

**Found by.** An independent test of [an earlier fix](a-set-back-camera-was-refused.md) (fixes-46).

**How it showed.** After a camera whose clock was five minutes fast, another pushed to a pool, whose tiler was drained. The camera was told that a newer connection had taken over. In other runs it stayed, and the export lacked two pictures in silence.

**Cause.** The next tiler numbered its take by the time, below the renumbered one. If that was still live, relays called the new take the older. If not, the tiler made a take of two frames and was renumbered too. The export then preferred the stills that ended the last tiler's run, since those reached as far.

**Fix.** A tiler tells the front of a take whose number is in the future, and the next tiler begins 500 above it. A new connection begins 1,000 above, so it still outranks a stream that has moved. Carrying the clock's error instead would have lost that order. The export lets a run go before any other tiler's if its own tiler's next take goes straight on from it.

**Test.** `a_drain_moves_a_call_whose_takes_a_wrong_clock_has_numbered`, `a_tilers_short_first_take_is_not_displaced_by_the_stills_that_end_the_last_tilers`.
