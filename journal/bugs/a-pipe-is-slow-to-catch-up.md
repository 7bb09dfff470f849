# A pipe is slow to catch up after a stall

**Found by.** Measurements of [the clock](../one-clock.md).

**How it showed.** Viewers of a pipe, a device, http or HLS need half a stall's length to catch up.

**Cause.** Such an input is played at three times its speed, and never jumps.

**Fix.** None yet, and none was built. A pipe may be a file that is all there at once, so a jump to its newest picture would skip the whole of it. The others are opened by ffmpeg, which gives no second decoder a place to begin.

**Test.** `known_issue_viewers_of_a_pipe_need_half_a_stall_to_catch_up`.
