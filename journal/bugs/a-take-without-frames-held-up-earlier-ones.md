# A live take without frames held up the saving of earlier ones

**Found by.** A test of a jump over a backlog, whose camera fell silent just then.

**How it showed.** A publisher saved nothing of its earlier takes until its live take had a frame. In the simulator, frames waited 42 s behind an encoder that was 30 s late.

**Cause.** Earlier takes go on the live take's trunks, and a trunk sends no backlog until it has measured its round trip. The base does that, or else a ping once frames have paused. A take that had never had a frame did not count as paused.

**Fix.** While earlier takes wait, the pause is counted from the take's start.

**Test.** `earlier_takes_are_saved_while_the_live_one_has_no_frame`.
