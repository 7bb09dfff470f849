# A front with a slow clock swapped the halves of an export

An independent test of the ingest found it, after a drain.

**Cause.** The first take was numbered by its tiler's clock, and the next by the front's.

**Fix.** A move is never dated before the tiler's last word, nor before the last move.

**Test.** `a_stream_moves_after_its_last_take_began_even_if_its_fronts_clock_is_slow`
