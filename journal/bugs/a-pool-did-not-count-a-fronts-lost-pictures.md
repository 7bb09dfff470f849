# The API did not count pictures that were lost at a front

**Found by.** A reading of the code, and then its test.

**How it showed.** A WHIP stream's lost last picture was in the `dropped` of its front. The API asks the tiler, which said 0.

**Cause.** The front told its tiler the words of a loss, and not its count.

**Fix.** The notice has the count too. It is sent once, so a tiler that does not answer just then misses it.

**Test.** `pictures_that_are_lost_at_a_front_are_counted_once_at_its_tiler`.
