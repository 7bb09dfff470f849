# A standby was dismissed before its front had heard that it was warm

**Found by.** The test of takeovers, which failed once under load.

**How it showed.** The standby's status said `warm`, and its tiler was killed half a second after it had begun to stand by. The front dismissed it, and lent the stream to the same ingest anew. Viewers froze for 1.5 s.

**Cause.** A front promoted only a standby whose last word had said `warm`. That word comes a beat after the status, or later on busy cores. The log shows the dismissal, and not whether the word was late or the standby had fallen behind again.

**Fix.** A front whose tiler has gone promotes any standby that is there. The standby knows how far behind it is, and declines if it was not warm and has over 10 s to decode. A tiler that is only silent is still given up for a warm standby alone.

**Test.** `a_standby_takes_over_although_its_front_has_not_heard_that_it_is_warm`.
