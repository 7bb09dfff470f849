# A draining tiler gave its front up before the cut

`a_drain_keeps_the_pictures_that_come_after_a_keyframe_and_are_due_before_it` failed once on an overloaded machine, with a silence in its export. The tiler had ended before the front had moved the stream.

**Cause.** A front holds a moving stream back until it has all that belongs before the cut. After a second of that, the tiler took the front to have hung, and ended with pictures whose sound had not come.

**Fix.** A draining tiler waits for ten seconds, unless another connection of the call is waiting.

**Test.** `a_draining_tiler_waits_for_the_end_of_a_stream_that_its_front_holds_back`
